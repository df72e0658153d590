# Lease length, failure detection and the choice of leader

## Problem

Clients must see a gap under 600 ms when the leader is killed or paused, and under 300 ms at a switchover. A busy machine
must not cause a failover. The lease sets both limits.

## Measurements

Time from the fault to the new leader's lease, in virtual time with a 2 ms round trip and a 2 ms fsync, over 200 seeds
(`go test ./internal/control -run FailoverTime -v -seeds 200`). The epoch-start entry and the close of the earlier grants
come on top.

| Fault, 350 ms lease | Median | Maximum |
|---|---|---|
| Leader killed, paused or unable to send | 343 ms | 369 ms |
| Leader killed, no witness, so it may be the controller too | 345 ms | 463 ms |
| Leader's group and the witness lost | 350 ms | 578 ms |
| Leader can send but not receive | 784 ms | 808 ms |
| Leader restarted | 69 ms | 119 ms |
| Leader resigned | 17 ms | 18 ms |

| Lease | Killed: median, maximum | Longest stall that never interrupts writes |
|---|---|---|
| 300 ms | 293 ms, 318 ms | 190 ms |
| **350 ms** | 343 ms, 369 ms | 230 ms |
| 400 ms | 393 ms, 419 ms | 270 ms |

The last column is computed: the leader uses 80% of a promise, less one heartbeat interval. About ten fsyncs are in series
between the suspicion and the first new write, so 350 ms leaves roughly 23 ms for each within 600 ms. 400 ms would leave 18.

On ten real processes at 5,000 writes/s (`quorate bench --workload put`, one shared machine), clients' longest gap was 355 ms
and 417 ms in two runs with the leader killed, 335 ms with it paused, and 373 ms with it partitioned (one run each).

Planned handovers were measured on ten processes with the `booking` workload at 20,000 writes/s and 6,000 connections, on a
shared 32-core machine at 57% CPU pressure. In one run with all of the following, no request failed and all answer checks passed.

| Event | Longest time without a receipt, ms |
|---|---|
| Five switchovers | 32, 85, 91, 117, 132 |
| SIGTERM and restart of the leader, four times | 44, 102, 112, 124 |
| The same of eight replicas and the witness, in turn | 8 to 34 |

A run at 10,000 writes/s had gaps of up to 145 ms and no error. An earlier run at 20,000, with a load average of 120, had a gap of
226 ms and refused 0.65% of requests as overload. Its generator was itself up to 0.8 s late, so the cause was not separated from
the machine's load.

## Decisions

- **Seal first, wait afterwards.** The first plan was to wait out the promise and then write a seal. Refusing an old epoch's
  entries early is always safe; only the report lets a new leader start. So the durable `BeginEpoch` is the seal, and the
  report is withheld until the promise ends. That removes one record and one fsync.
- **A pause is not evidence.** A member that wakes late postpones its timers by half a lease, once. Without this, pausing the
  whole machine for a second deposes the leader (`TestPauseOfAllNodesCausesNoFailover`).
- **A leader that cannot receive** would collect promises for ever. After two unanswered heartbeats it clears a flag, and
  members stop counting its heartbeats as signs of life. They still promise, so this failover takes two leases. Dropping the
  promise too would save one, but then any 100 ms delay spike would stop renewals for an extra round trip. That variant was
  not built.
- **Split Raft votes.** A failed candidacy first waited a full election timeout. The maxima without the witness were then
  653 ms and 694 ms (100 seeds). Retrying after one tick, doubling each time, gives the 463 ms and 578 ms above.
- **No copy before leading.** To elect a node that lacks the best log, the longer reports are ignored as if they had not
  arrived. Coverage of the remaining reports keeps that safe. Candidates are ranked by: direct links to a majority, fewest
  fenced grants, fitness, being the named successor, longest log, smallest apply backlog, lowest ID.
- **Links come first in that ranking** because a node that reaches the controller but no majority would win on its ID, fail to
  get a lease, and could win again. Each data node probes its peers while its seal is being written.
- **The grace period (100 ms) applies only if it can help:** a grant is uncovered, the best candidate is unfit or poorly
  connected, or the successor has not reported. It never waits for the silent leader.
- **Membership.** A lease majority and a seal majority must intersect, so they may differ by one member at most. The next
  change waits until the leader confirms the last, which it does after its lease from the old members has ended. An added
  member joins the majorities only once it votes, so adding a node that never starts costs no availability.

## What the tests missed at first

Removing safeguards one at a time showed that the default random-fault seeds did not notice a missing wait for the promise,
or a missing wait after a restart: suspicion itself takes one lease, so the promises had already ended. Both matter only when
a `BeginEpoch` commits late. `TestFailoverWaitsForPromises` now forces that order.
