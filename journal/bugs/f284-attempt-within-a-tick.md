# F284: an attempt committed after a resend was refused that followed it within two kernel ticks

**Found by** a model-written history checker, in 2 of 21,664 requests that clients sent through several gateways at once.

**How it showed.** With no fault, a write was in a replica's socket. Its resend to the leader got `REFUSED`, and the first attempt then committed.

**Cause.** `TCP_INFO` counts the age of input in kernel ticks. [F25's second fix](f25-held-attempt.md) rounded an age under 20 ms down, so that a prompt retry would not seem to precede its failure. That dated an arrival up to two ticks too late.

**Fix.** Every age is rounded up, also by the delay of a late timer interrupt, which the coarse clock shows. An arrival is then up to three ticks too early.
So a node or router delays the reply by three ticks if a write under a client's ID has been sent to a leader and has failed, except with a conflict. A retry that follows the reply is still dated after the failure.

| Option | Why not |
|---|---|
| Only round up | A prompt retry on another connection would get `UNKNOWN` |
| Date the failure later, and delay its reply on the leader | The same delay, but as a change of the commit protocol |
| `SO_TIMESTAMPNS` | It needs no delay, but `recvmsg` for every read, and it uses the wall clock. It does not date a pipeline in the accept backlog. Not tried |

**Measured** on three nodes and a router at 250 Hz, on a loaded machine. The last four rows sum RESP and HTTP, with and without TLS.

| | Before | After |
|---|---|---|
| The finder's script: refused requests that took effect, with a pause of the replica | 97 of 100 | 0 of 100 |
| The same with no fault | 118 of 657 | 0 of 699 |
| Held in a paused replica or router | 354 of 358 | 0 of 356 |
| The same with no fault | 147 of 818 | 0 of 872 |
| Immediate retries after `REFUSED` that failed, on the same, an idle or a new connection | 0 of 2,200 | 0 of 2,200 |
| The same after `ABORTED` | 0 of 330 | 0 of 330 |

**Cost.** Such a reply, and those behind it on its connection, take three ticks longer: the median of a refusal rose from 1.3 to 13.8 ms. Receipts, conflicts and writes without an ID are not delayed.
Each use of `TCP_INFO` takes two more system calls for the clocks; not measured.
A refusal covers the attempts that had arrived when the leader decided it. One that arrives during the delay may commit, like one that arrives while the reply is in the network ([F93](f93-late-attempt.md)).
A retry within 30 ms can get `UNKNOWN` once if it goes to a machine with a longer tick than the one that replied, or if that reply came from a router of 0.3.0.

**Tests.** `TestInputIsNeverDatedAfterItsArrival` in `internal/frontend/arrival`, `TestReplyToAFailedAttemptFollowsItByTheMaxErrorOfAnArrival` in `internal/frontend/respserver`, and `TestAttemptDirectlyBeforeItsRefusedResendHasNoEffect` in `tests/protocol`.
