# F403: a mirror's answers to one gateway hid that it was late for another

**Found by** a model-written review of the fix for [F387](f387-mirror-on-slow-links.md), and shown in the simulator. That fix had introduced it, so no release had it.

**How it showed.** Two gateways ran on the leader's machine, and the other nodes' links carried 400 kB/s. One gateway sent a small `ASYNC` write every 20 ms. The other's `ASYNC` write of 1 MB failed after 2 s, as in F387.
A router on the leader's machine has a gateway for each user, so that needs no second node there.

**Cause.** The leader kept one timestamp for each mirror, which any answer cleared. That was right while one connection carried all messages in order. Since F387 small messages pass a large one,
so the mirror never counted as late, and each resend carried the whole value again. The tests of F387 had a single gateway that needed a mirror.

**Fix.** Each stream has its own timestamp. The penalty still applies to all streams. It counts from the timeout, so a stream that was idle since a lost message penalizes nobody an hour later.

| Rejected option | Against |
|---|---|
| A timestamp for each mirror and connection | An answer does not name the connection, so the message would need another field |
| Penalize at each resend | A write that a majority stores within 250 ms is never resent, so a mirror that had stopped answering would stay selected |

**Test.** `TestMirrorsAnswersToAnotherGatewayDoNotHideALateOne`, and the mutation `late_mirror_counts_per_stream`.
