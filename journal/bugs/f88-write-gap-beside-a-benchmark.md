# F88: the fault suite exceeded its write gap

**Open.** Found by a model-written review of the tests.

**How it showed.** With seed 2723479169, two write gaps were 602 and 618 ms against a limit of 600, while a benchmark on the same machine was starved too.
[A second run](../measurement-log.md) on a quieter machine passed. CI runs the suite with `--no-limits`.

**Cause.** Not established. The suspect is a shortage of CPU time, since each step of a failover waits for a control loop.

**What was tried.** A model of that in the simulator, where the surviving control loops run for 1 ms after each pause. The real run was not repeated: no quiet machine was available to compare with.

| Pause, ms | 0 | 20 | 30 | 100 |
|---|---|---|---|---|
| Write gap after the leader's crash, ms | 339 | 441 | 496 | 1,010 |

So starvation suffices, which does not prove that it caused those two gaps.

**Test.** The expected failure is `TestKnownBugF88…` in the simulator.
