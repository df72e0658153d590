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
  fenced grants, fitness, being the named successor, [floors and group](leader-placement.md), longest log, smallest apply backlog, lowest ID.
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

## A lease that follows the stalls

The target became a median gap of 250 ms at 90,000 writes/s. Four failovers on a busy machine, at 60,000 and 90,000/s, took 398 to 547 ms:

| Stage | ms |
|---|---|
| The rest of the lease (computed) | 300 to 350 |
| From the begun epoch to the elected leader | 3 to 7; 15 to 25 on separate machines |
| Until it accepts writes | 6 to 13, and once 55 |
| Until the first receipt (the remainder) | 60 to 200 |

| Option | Result |
|---|---|
| **A lease of 200 to 350 ms, chosen by the leader** | Virtual time, 100 seeds: median 193 ms instead of 343, maximum 219 instead of 369. With the witness lost too, 321 instead of 350: Raft's own timer is 300 ms |
| **Replicas repeat their first confirmation** | Removes the 55 ms above: a replica that learned of the epoch first was ignored until its next heartbeat |
| **A late member postpones by its lateness,** not by half a lease | A wake-up 25 ms late in the silence used to add up to 175 ms. That fits the one gap of 639 ms in the fault suite, which was not reproduced: the same seed now gave 250 ms after a freeze |
| **The gateways' backlog starts with a 64 KiB window** that grows fourfold | Rough, on a machine at a load of 40 to 70: gaps of 186, 200, 205 and 292 ms against 184, 228, 247 and 283. That is within the noise. The first receipts no longer wait for the whole backlog, and nothing was slower |
| A shorter heartbeat | Not built. The mean wait equals the mean stall that is tolerated, whatever the interval, so it only narrows the spread |
| Overlapping the election with the lease | Not built. The seal already does, and starting earlier is the same as a shorter timeout |
| A closed connection as evidence of death | Not built. A proxy or a firewall can fake it, so the promise must still run out. It would gain the 15 ms of the first step, and nothing for a freeze |

The members promise the length that each heartbeat asks for, and never more than `lease`, which a restart waits out. The length falls by at most
half of the time between two heartbeats, so a majority may mix promises for different heartbeats. A new leader asks for the full length for 2 s.

With all of these, a kill and a pause on one busy machine at 90,000/s gave gaps of 219 and 164 ms, and no error.

On nine separate machines at 90,000/s, six single failovers gave gaps of 144 to 232 ms. Their generators' clocks differed by up to 90 ms, which can shorten a merged
gap by that much. In five of them the cluster, which barely carries that rate, then fell behind for seconds and refused 4 to 35% of the run.
A seventh had a gap of 1 s after the paused leader resumed. Two that followed such a backlog within 30 s, with a lease that it had lengthened, took 425 and 473 ms.

A cluster at 1,000 writes/s ran for 30 minutes on a machine at a load of 55 to 145 on 32 cores. Renewals of 121, 152, 299 and 305 ms lengthened the
lease, and no election followed from silence. The leader did [hand over](leader-placement.md) three times. Under the same load, 51 failovers in three minutes of the fault suite had a median gap of 370 ms: each
leader was young or had seen such stalls.

One of six failovers at 60,000 connections on one machine refused one request. With 2,000 connections, the one refusal that was inspected was a pipelined command
whose resend would have followed a later one of its connection. That remains.
