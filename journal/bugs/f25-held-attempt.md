# F25: a held attempt committed after its resend was aborted

**Found by** a model-written test of the known issues.

**How it showed.** A write waited in a paused router's socket. The client resent it to a node, which answered `ABORTED`. The router resumed, and the write committed.

**Cause.** A retry after `REFUSED` or `ABORTED` has the same bytes and may commit. Nothing told the leader that this attempt had arrived before the other one failed.

## First fix: the gateway's knowledge

A write under a client's ID carries what its gateway had heard from the leader 400 to 750 ms before it arrived. The leader [defers](../delayed-attempts.md) it if it has seen another attempt since.
The gateway renews it unless the client has closed the connection or that sample is 1.5 s old. That missed a hold under a second, and a refusal by a former leader. Its timeout also failed
first attempts ([F152](f152-pipeline-of-conflicts.md), [F156](f156-retries-fail-in-turn.md), [F164](f164-late-connection-of-a-takeover.md)). It changes no message, so it remains the only check before `upgrade finalize`.

## Second fix: the arrival on the leader's clock

From cluster version 4 on, the write states when it arrived, and the leader logs it only if no other attempt of its request has failed since. The renewal then has no timeout.

| Question | Answer |
|---|---|
| When did it arrive? | For a connection's last bytes, `TCP_INFO` says so, also across a pause. Earlier bytes followed the last time at which the socket was [known to be empty](f219-throttled-router.md) |
| What is that on the leader's clock? | Replies carry that clock, which gives a lower bound on the offset. The gateway uses readings from 400 ms before the arrival, so a stop of its own clock only makes the write look older |
| Does a prompt retry pass? | The refusal's way through the client to any gateway is no shorter than the leader's direct way. An attempt on the connection of the failed one is exempt, since the two are in order |
| What did earlier leaders refuse? | A failure is answered only after a majority has answered a flagged epoch query. Each promise lists the last 64 such requests, and says how long ago its sender dropped one, or started |

A write that aborts only as a dependent while a resend waits for it is no failure, because either gateway may repeat it. One that cannot answers `UNKNOWN`, where it used to answer `ABORTED`.

| Option | Why not |
|---|---|
| Make `ABORTED` final for the ID | A retry under the same ID is a documented service |
| Log each refusal | A full disk is a reason to refuse, and each retry would add a record to the ID's lookups |
| Never renew a deferred write | Every retry through another node within 750 ms would fail |
| Send no held write to a successor | Each failover would fail the writes in flight |
| Take an aborted record of an earlier epoch for a failure | It does not say whether anyone got `ABORTED`, so a client's resends after a crash would fail |
| Tell a successor all refused IDs | Up to 200,000 of them for each 5 s, in the lease's messages |
| Tell it only the time of the last refusal | Built first; it failed unrelated writes ([F187](f187-handover-fails-unrelated-writes.md)) |
| Round the kernel's time down throughout | Two real-process tests, which resend within a tick, failed. Every wait is rounded up since [F284](f284-attempt-within-a-tick.md) |

**Cost.** None of these was measured.

- Up to two system calls for each read of a socket that ends in a write with an ID, one for each connection, and a few bytes in each such request.
- `ABORTED` under an ID takes one more round trip to a majority. `REFUSED` and `ERR` take theirs also with `trust_clocks`.
- If over 64 writes with IDs have failed shortly before a failover, or most members have restarted, the older uncommitted writes with IDs get `UNKNOWN` instead of being resent.
- A retry can get `UNKNOWN` once if it arrives on another open connection within 50 ms, with further commands behind it.

**Tests.** `internal/verify/sim/cases_held_attempt_test.go`, and `tests/protocol/held_attempt_test.go`. 4,000 seeds from 31,000,000 on passed.

## Third fix: the arrival on a former leader's clock

If a gateway's clocks stopped across a failover, it dated a held write shortly before its first reply from the new leader, and so after the former leader's refusal. No duration that it has measured can be trusted then, but an order can.

A write that arrived before its gateway heard the present leader now also states its arrival as an epoch and a time on that epoch's leader's clock. Members keep each refusal in the same terms, and the leader refuses the write if either comparison says so.
A member that has restarted bounds what it has forgotten by its third heartbeat from a leader that a majority answers.

| Option | Why not |
|---|---|
| Fail every write that is held across a failover | Each failover would fail first attempts |
| Apply every listed refusal, whatever its time | A prompt retry would fail in a failover, and a refusal is listed for only 10 s |
| Detect the stop by the cluster time | It rests on wall clocks, which bound nothing |
| Relate the two leaders' clocks on the successor | Its clock may have stopped too |

**Cost.** A few bytes in each reply batch, promise and write with an ID; not measured. If most members restart together, a write with an ID that waits in a router gets `UNKNOWN` if it arrived before the router heard the new leader. That used to end at the members' start.

**Tests.** `TestHeldAttemptHasNoEffectAfterAStopOfItsClocksAcrossAFailover` in the simulator. 2,000 seeds from 36,200,000 on passed.

## What those fixes left open

A gateway that has heard no leader yet has no reading from before a stop of its clocks. So an attempt can pass a refusal if the clocks stop between a node's start, or a user's first login at a router, and the leader's first reply; a simulator test showed it.
That gateway sees the same as one that gets a retry after the refusal. Only failing both would exclude it, and so every retry through a router that is new to the user.
A former leader's refusals do not apply to a wait in a [relay of release 0.3.0](f200-pipeline-in-a-relay.md). Its bound is the takeover, which would fail first attempts after the restarts of every upgrade. A test with real routers showed it.
The fix of [F219](f219-throttled-router.md) closed two other cases: an HTTP pipeline, and a router's first login across a failover.
An attempt that reaches the machine after the refusal is [F93](f93-late-attempt.md).

## Last fix: final errors

From cluster version 5 on, [the leader cancels the ID](../final-errors.md) before it answers `REFUSED` or `ABORTED`. That excludes every attempt, so the three fixes above are deleted, with their tests.

**Tests.** `internal/verify/sim/cases_final_errors_test.go`, `tests/protocol/held_attempt_test.go` and `tests/cli/takeover_attempts_linux_test.go`.
