# F237: a router kept a descriptor for each relay that had ended

**Found by** a model-written test of a chain of takeovers with TLS.

**How it showed.** After both earlier routers had exited, the last one still had two mappings of their arrival marks.

**Cause.** A successor opens each relay's [shared memory](f200-pipeline-in-a-relay.md) once, and nothing closed it. The next takeover ended that, so the leak was one descriptor and one mapping for each relay that a router had inherited.

**Fix.** The table counts its open marks, and is closed with the last one. A cleanup by the garbage collector would have been shorter, but a process that collects only at its memory limit might never run it.

**Test.** `TestArrivalTableIsClosedWithItsLastConnection` in `internal/frontend/respserver`.
