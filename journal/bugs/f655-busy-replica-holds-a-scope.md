# F655: noisy machines kept a scope degraded

**Found by** the main job on separate machines with 0.2 to 2.6 cores of steal each.

**How it showed.** `strict` was degraded for the whole run of 90 s, and 3% of its receipts were strict. With `monitor_policy = "timeout"`, 39% were.

**Cause.** The last replica confirmed after 17 ms at the median, so one replica or another was often late for over a third of some seconds, in periods of under 0.1 s. That was a fault, and the faults renewed a hold of 13 s.

**Fix.** Lateness is a fault only above 60% of the time, and earns no hold while the other replicas are noisy as well. [The second design](../scope-holds.md#the-second-design-a-hold-for-each-replica) has the replays.

**Tests.** `TestRecordedBusyReplicaCausesNoHold` and `TestRecordedNoisyMachinesCostUnderTwoPoints` (`internal/engine/monitor`) replay two traces of those machines.
