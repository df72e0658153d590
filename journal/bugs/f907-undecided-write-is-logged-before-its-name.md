# F907: a write below its floor committed unnamed if the merging leader failed

**Found by** a model-written test on real processes. It was the stated rest of [F92](f92-undecided-writes-unnamed.md).

**How it showed.** After `declare-lost`, the leader logged an undecided write and was killed. The row existed, and neither `LOSSES` nor `declare-lost` named it.

**Cause.** The copy was logged before the control command with its name had committed. The copy replaces the intent, so the next leader found nothing to name. An orphan had the same fault if its holder failed too.

**Fix.** The job keeps such a copy and those that follow it in memory until the fence has the name. That is at most one reply of a holder, or the intents.
A further pass over the orphan log would have needed one command for the whole merge, but reads every orphan once more.

The new order allows the opposite error, a name without a copy. So the lift looks up the copy of each named write, and withdraws the others. That needs cluster version 6.

**Cost.** One control commit for each 4 MiB of orphans that include an undecided write.

**Tests.** `TestUndecidedWriteIsLoggedOnlyOnceTheFenceNamesIt`, and `TestUndecidedWriteIsNamedAlthoughTheMergingLeaderFails` in the simulator.
