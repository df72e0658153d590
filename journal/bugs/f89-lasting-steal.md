# F89: a leader with lasting CPU steal no longer handed over

**Found by** a model-written review of the tests' history.

**How it showed.** The test's input had been raised from 25% to 75% of steal. With the earlier input the leader stayed. [Earlier runs](../leader-placement.md) had a p50 of 37 to 40 ms under such steal, against 13 to 27.

**Cause.** Steal had counted eightfold, over a probe of 2 s. That caused handovers between machines that were all noisy, so the weight was removed.

**Fix.** The two cases differ in duration. A leader whose steal has been a quarter of its machine's busy time in each of nine periods of 10 s starts a probe, and hands over if half of the nodes report a third of that or less.
They report their steal separately, from cluster version 4 on. Their combined wait would not do: a replica's wait for a CPU alone can exceed the leader's steal.

**Cost.** The handover comes after about 95 s, where the first rule took 3 s. It was tested in simulation only.

**Tests.** `TestLeaderWithLastingStealHandsOverOnlyToAMachineWithout` has the earlier input. `TestStealThatMovesBetweenMachinesCausesNoHandover` is unchanged.
