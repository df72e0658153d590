# An attempt that arrives after its resend was refused

Release 0.5.0 replaced this mechanism with [final errors](final-errors.md).

**Problem.** `REFUSED` and `ABORTED` are not outcomes: release 0.2.0 lets a client retry with the same bytes. So a first attempt that arrived
after such a reply committed as a retry. In the simulator, a gateway that was cut off answered `UNKNOWN`, the resend through another node got
`REFUSED` or `ABORTED`, the link healed, and the write took effect (`TestAnsweredAttemptHasNoEffectAfterItsResendFailed`).

| The first attempt | What excludes it |
|---|---|
| Was resent by a gateway | The leader discards the older stream |
| Got any reply, `UNKNOWN` included, before the resend was sent | New: the leader defers it, and its gateway no longer has it |
| Got no reply, within one call of the Go client or the command line | `CANCEL` for a generated ID; otherwise the call ends with `UNKNOWN` |
| Got no reply, in an earlier call of the same Go client | New: the client reports their refusals as `UNKNOWN`. A map forgot them after 65,536 to 131,072 IDs; a Bloom filter of 2 MiB forgets none, and errs only toward `UNKNOWN` |
| Got no reply, and another process or a Redis library resends it | Only the caller's `CANCEL` |

## The deferral

A batch repeats the log's end and a count of unlogged attempts from the leader's last reply. If the leader has seen another attempt under the ID since, it
returns the write to its gateway, which sends it again only while its client waits. That costs a prompt retry through another gateway one round trip.

| Option | Why not |
|---|---|
| Refuse an attempt whose contact is older than the refusal | A contact is up to 250 ms old, and stands still in an idle log, so real retries would be refused |
| Log each refusal | An unreachable floor or a full disk is the reason not to log |
| A map of refused IDs | It needs an expiry and a limit for each user. In a fixed table, a collision costs only a round trip |

[F152](bugs/f152-pipeline-of-conflicts.md) replaced that table with a bounded map, because collisions failed first attempts.

## No implementation can exclude the last row

Let a proxy deliver each connection in order, after any delay. Take two executions, with the same command `W` and a floor that is unreachable
until time 3.

| Time | Execution 1 | Execution 2 |
|---|---|---|
| 1 | The client sends `W` on connection A, which the proxy holds, and times out | |
| 2 | It sends `W` on connection B, and gets `REFUSED` | The same |
| 4 | The proxy opens A to a node, and delivers `W` | The client retries `W` on connection A, and the proxy delivers it |

Every node and router receives the same bytes at the same times in both, so each acts alike in both. `SINCE` does not differ either: the contract gives all attempts the same one.
In execution 2 the released contract requires `REFUSED` at time 2, and a new attempt at time 4, which commits. So it commits in execution 1.
Only the sender can tell the two apart. It knows that an attempt had no reply, and `CANCEL` then gives it a final answer.
