# `REFUSED` and `ABORTED` are final for their ID

**Problem.** Until 0.4.0, a client could retry under the same ID after `REFUSED` or `ABORTED`. A first attempt that arrived after that reply had the bytes of such a retry,
and committed ([F25](bugs/f25-held-attempt.md), [F93](bugs/f93-late-attempt.md)). go-redis, ioredis and redis-py resend without telling their caller, so an application could not know that it needed `CANCEL`.

Release 0.4.0 excluded the attempts that a node or router already had, by the time of their arrival. That took kernel timestamps, shared memory between routers, a model of
the leaders' clocks, lists of refusals in the lease's messages, and a delay of 12 ms for each error. About twenty bugs were found in it, it still had holes,
and [a proxy defeats any such mechanism](delayed-attempts.md#no-implementation-can-exclude-the-last-row). That proof rests on the retry under the same ID, so the contract changed instead.

**Decision.** From cluster version 5 on, the leader logs a cancellation of a client's ID before it answers either error, and answers once that is safe. It is the record that `CANCEL`
logs, so no stored format changed. Whatever cannot be made final is `UNKNOWN`, which the front end already made of every refusal that the leader had not marked. So gateways, routers, admission and HTTP
needed no change, and a new source of refusals is safe by default.

**Cost.** A retry needs a new ID, which breaks programs that derive an ID from a key. Each final error takes one entry, one round to a majority, and one record of `request_id_memory`.

## Who cancels after an abort

| Option | |
|---|---|
| The leader, in the frame of the abort record | The first design. It cancels IDs whose clients never get `ABORTED`: a dependent write that its gateway repeats, and every timeout without a majority, whose client gets `UNKNOWN` and resends. The leader cannot know which dependents a gateway repeats |
| The leader, once the abort record is safe | It spares the timeouts, but not the dependents. It also needs a second lookup of the ID inside the commit tracker |
| The gateway sends `CANCEL` | That is `UNKNOWN` during any fence, and aborts another attempt that is pending |
| **The gateway sends the write again, flagged `CancelsID`** | Chosen. The leader refuses it, so one function produces every final error, after an ordinary lookup |

The leader's abort travels as an unmarked refusal with the reason `provisional_abort`. A gateway that does not know that reason therefore answers `UNKNOWN`, and never a false `ABORTED`.
The cost is that an aborted write crosses the network twice, and that its error takes one more round trip and one more round to a majority.

If another attempt is logged between the abort and the cancellation, the flagged write finds it, and both calls get its outcome. The flagged write belongs to no session: the leader discards a session's
requests behind a deferred read, and the gateway resends only those that were submitted after that read.

## When nothing is logged

A refusal is how the leader sheds load, so its cancellation must not add to that load. The leader logs one only if it would admit a write that commits at the safe index:
not for overload, not with a full disk, and not while the monitor finds the scope `majority` unreachable. A repeat under the same ID logs nothing either.
Nor does a refusal whose floor waits for a replica that runs but lags: that omission was [F358](bugs/f358-cancellations-starve-a-slow-replica.md).
A congestion window limits the cancellations that no majority has confirmed, which fixed [F405](bugs/f405-cancellations-fill-another-replicas-link.md).

| Option | Why not |
|---|---|
| Log until an outcome record is overdue, as conflicts do | For 2 s every refusal would be logged, and would wait 2 s for an error without its cause |
| A fixed rate of cancellations | With one replica down, all writes under `all` are refused at their full rate, and each should say so. The guess that admission's credits bound the rate enough was wrong (F405) |
| Only the scope `majority` decides | A wrong guess. `TestImageFromBeforeAnAnsweredOutcomeIsRejected` showed that one of two data nodes, serving alone, then never answers `ABORTED`. A second log grant now counts too |

## Fences and lost writes

`CANCEL` logs nothing during a fence, because the ID may be a missing write's. A refusal of a write to other tables must be final all the same. Its request cannot be the missing write, but its client may have reused the ID.

| Option | |
|---|---|
| No final errors during a fence | One fenced table would turn every refusal of the cluster into `UNKNOWN` |
| A fingerprint in the cancellation | It changes two stored formats, and a lookup returns only the newest of several such records |
| **Compare epochs** | Chosen. A cancellation from a later epoch than a standing fence is such a refusal's. It decides nothing for a write to the fenced tables, for `CANCEL`, or for an ID that a list of lost writes flags as unused |

The merge ignores cancellations, and a committed write outranks one in the lookup. What remains belongs to F93's reused ID: until the merge, `OUTCOME` says `cancelled` of the second request if no gateway has listed the first.

A failure under the ID of a listed lost write cancels nothing, and is `UNKNOWN`. Otherwise one refused resend would keep the operator from resubmitting an acknowledged write.
A resubmission has no `Origin`, like a write under a generated ID, so it never cancels.

`ERR` cancels nothing. A client that creates the missing table expects its write to work then, and a syntax error has no ID to cancel.

## Release 0.4.0 beside this one

| Message | What keeps it working |
|---|---|
| A request batch | Its two fields of knowledge hold the highest value, with which a 0.4.0 leader defers no write. With zeros it would defer a retry forever |
| The flag that asked for the leader's time | It stays set. Removing it was a wrong guess: a 0.4.0 leader also takes it as permission to send the members' names |
| Arrival times | A 0.5.0 leader sends no time, so it gets none. But a 0.5.0 node decodes the batches of a 0.4.0 router for a 0.4.0 leader, so the decoder skips them |
| The flagged epoch query, and the list in a promise | A member echoes the flag, or a 0.4.0 leader would hold its errors forever. A promise without a list means that there was no refusal |

Before `upgrade finalize`, no attempt is excluded by its arrival any more. The Go client therefore confirms with `OUTCOME` that an error was final before it lets that error speak for an unanswered attempt of the same call.
Its Bloom filter of the IDs of earlier unanswered calls is gone.

## Evidence

The change removed 2,519 lines of Go outside tests, and added 563.

**The simulator.** Its oracle demands finality of every call whose gateway knew of cluster version 5. 3,000 seeds from 343,000,000 on passed, with 20,581 final errors and 5,925 cancellations after an abort.
So did 5,000 from 344,000,000 and 4,000 from 345,000,000. Each row below is the code without one safeguard, on seeds 1 to 500 and the directed tests of refusals and final errors.

| Mutation | First failing seed | Failing directed tests |
|---|---|---|
| `final_error_is_logged` | 2 | 10 |
| `final_error_is_safe` | 8 | 1 |
| `refusal_spares_orphan` | 13 | 1 |
| `abort_is_provisional` | 25 | 5 |
| `cancellation_executes_nothing` | 25 | 1 |
| `abort_awaits_cancellation` | 234 | 1 |
| `final_error_spares_lost_write`, `_missing_write` and `_listed_write` | None | 1 each |
| `overload_logs_no_cancellation`, `refusal_awaits_epoch` | None | 1 each |

The oracle has one new exemption: a cancellation that speaks of a second request under the ID of a write that was not merged yet. 3 of the first 3,000 seeds used it.

**The fault suite** checked 13,263 final errors in 150 s of faults on five data nodes (seed 343), without a violation.

**A flood of refusals.** Three nodes on four shared cores got 10,000 writes/s with IDs under `all` for 14 s, while one replica's link was limited. The releases alternated, three runs each.

| Limit | Release | Receipts/s | Last failure at | Median delay of a failure |
|---|---|---|---|---|
| 1 MB/s from 2 s to 7 s | 0.4.0 | 6,719 to 6,763 | 7.0 s | 549 to 590 ms |
| | This change | 6,747 to 6,770 | 7.0 s | 492 to 508 ms |
| 2 MB/s throughout | 0.4.0 | 2,780 to 2,791 | | 291 to 324 ms |
| | This change | 2,747 to 2,815 | | 6 to 11 ms |

So 45,000 and 100,000 cancellations neither prolonged the refusals nor took a measurable share of the slow link. A replica that is limited by its CPU was not measured, and neither was the gain of the deleted system calls.

**Mixed releases.** Real processes of 0.4.0 and 0.5.0 ran together: each release as the leader, and each router through a node of each release. Every path gave `REFUSED`, committed the retry under the same ID, and then 50 of 50 other writes.
10 of 12 writes beside a paused replica got `ABORTED`, and their retries committed. The other two committed at once, probably before the signal had stopped that replica.
After `upgrade finalize --yes`, the nodes refused the 0.4.0 routers, whose clients got `UNKNOWN` with `reason=no_leader`.
