# F25: a held attempt committed after its resend was aborted

**Found by** a model-written test of the known issues.

**How it showed.** A write waited in a paused router's socket. The client closed that connection and resent the write to a node, which answered `ABORTED`. The router resumed, and the write committed.

**Cause.** The leader [defers](delayed-attempts.md) a write if it has seen another attempt since the gateway's last reply. But a batch told what the gateway knew when it was sent, not when the
write arrived, and the gateway renewed every deferred write.

**Fix.** A gateway samples its knowledge of the leader every 200 ms. A write under a client's ID carries the third last sample before its arrival. A pause yields no samples, so a write that is read
just after one carries a sample from before it, even if the clocks stopped. If the leader defers the write, the gateway renews it only if that sample is under 1.5 s old and the kernel has seen no end of the
client's input. Otherwise the attempt is refused. A closed connection's write is also refused if the epoch has changed since, because a successor does not know its predecessor's refusals.
That bounds the renewals too. No message changed, so a leader of 0.3.0 defers in the same way.

Older samples make the leader's table of attempts collide more often. So a slot now keeps its last ID's hash, and only a third ID costs a deferral.

| Option | Why not |
|---|---|
| Make `ABORTED` final for the ID | A retry under the same ID is a documented service, and `REFUSED` cannot be logged |
| Refuse every write that has waited through a pause | Each stall would fail writes that had no other attempt |
| Drop a write if the reader has seen the connection end | The reader sees that only after it has passed the write on, and a client may close only its sending half |
| The kernel's arrival time | A system call for each read, and it describes only the last bytes |

**What remains.** Three cases look like a retry, and only `CANCEL` excludes them. The client keeps its connection open in the first two, and gets the receipt there.

- The attempt was held for under about a second, or the clocks stopped and hid the hold.
- It was held across a failover, and the resend was `REFUSED` by the former leader. Or it had been sent before the hold, and the gateway resends it.
- It reached the process only later: a proxy or the network held it, or it was read over 400 ms after a pause.

**Cost.** A retry within 750 ms of a refusal takes one more round trip. It gets `UNKNOWN` with `reason=behind` if it also waited for about a second, as in a long failover, or if its client has closed its sending half.
Such a half-closed client's write under an ID gets the same around a failover. The table takes 1.5 MiB instead of 0.5.

**Tests.** `internal/verify/sim/cases_held_attempt_test.go`, and `TestAttemptInAPausedRouterHasNoEffectAfterItsResendWasRefused` in `tests/protocol`.

**Still open.** The three cases above; the table has the options that were considered. The expected failures are `TestKnownBugF25…` and `TestKnownBugF93LateAttempt…` in the simulator.
