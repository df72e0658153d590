# F192: the link probe handed over between equal links

**Found by** a model-written test of the second fix of [F59](f59-saturated-leader.md), which caused it. No release has it.

**How it showed.** On equal links of 2 MB/s, two short bursts caused a handover in about 1 of 20 trials. Writes were refused for up to about 1 s, and a fit node avoided leading for 10 minutes.

**Cause.** The probe took the log's delivery rate for the capacity of the leader's link. That is only a lower bound. At the start of a burst, its sample was still mostly the idle rate: 0.28 MB/s.
The leader's control transfer gets one share of a busy link, so it fails on any full one.

| Option | Result |
|---|---|
| Probe only after 2 s of uninterrupted saturation, so that the sample is current | Built, and not enough. In the simulator, 16 to 32 connections that stand for replies to routers filled one of three equal links. The leader handed over in 7 of 12 settings, against 9 of 12 without the change. Such traffic follows the leader |
| Count everything that the leader's machine sends | Not built: the engine sees neither clients' connections nor other processes, and a leader without spare CPU would still look like a slow link |
| **Undo the automatic handover** | Chosen. The status, and the switchover that serves reads, stay |

**Cost.** Until [its later fix](../stalled-leader.md), F59 was open again: a leader with a slow link led until an operator ran `switchover`. The probe's messages are gone.

**Tests.** `TestRepliesOnEqualLinksCauseNoHandover` in the simulator fails with the probe. The two bursts did not reproduce there, in 40 settings.
`TestLeaderStaysUnlessItsOwnLinkIsTheLimit` failed on 7 of 32 seeds without any handover: its slow replicas included the gateway, whose uplink lowered the write rate, so no probe started. It now limits only what they receive.
