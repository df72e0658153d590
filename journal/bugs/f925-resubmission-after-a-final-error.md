# F925: `--resubmit` committed a write whose client had got a final error

**Found by** a model-written test on real processes, in two ways.

**Without an ID.** A mirror had listed a write whose receipt was still delayed when the leader died. Its gateway resent it after the lift, and passed `CONFLICT` or `ABORTED` to the client.
The leader logs no error of a generated ID, because "its attempts are all its gateway's". The mirror had made that untrue.

| Option | Verdict |
|---|---|
| Log the errors of generated IDs that have crossed a failover | Rejected: every failover would add a burst of entries, for a case that needs a loss |
| **After a gateway has sent a write to the mirror, every error of a generated ID is `UNKNOWN`** | Chosen. It needs no format, and works beside 0.5.0 |

**With an ID, on two data nodes.** The resend got `ABORTED` during a fence that did not cover its table. The later report flagged the ID as unused, so the cancellation counted as that of another request. The fix of [F902](f902-resubmission-repeats-a-committed-request.md) ends that.

**Cost.** Such a write without an ID gets `UNKNOWN`, with the cause in its message.

**Tests.** `TestMirroredWriteUnderAGeneratedIDGetsNoFinalError` in the simulator, and `TestFenceFlagsOnlyTheIDsWhoseResendsItRefuses`.
