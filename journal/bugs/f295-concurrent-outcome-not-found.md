# F295: the oracle rejects `not_found` for a write that is lost later

**Open.** No fix was tried.

**Found by** simulator seed 93463926, checker `outcome`.

**How it shows.** An `OUTCOME` is sent just after its write, and answers `not_found` 2 ms before that write's receipt. The write is lost and listed later, and the oracle rejects the reply.

**Suspected cause.** The oracle, since the two calls overlap. That was not verified, so the check is unchanged.

**Test.** The expected failure `TestKnownBugF295…` runs the seed.
