# F1080: a short loss of the majority ended `FollowChanges` for a named consumer

**Found by** a model-written test of the feed under random faults, and isolated with slow disks on both replicas of a leader.

**How it showed.** `FollowChanges` returned `REFUSED the floor MAJORITY CLUSTER is unreachable` at once, although the fault ended a second later. A failover of the same length does not end it.

**Cause.** Saving the cursor is a majority write. The Go client repeats only the refusals that another node may not give, and leaves this one to the caller of a write. But a consumer has chosen no rule, and its command is idempotent.

**Fix.** The Go client repeats a named consumer's command after such a refusal, on the same node, until `RetryTimeout`. A router already did so for 4.5 s. An overload is still returned at once.

| Rejected option | Against |
|---|---|
| Give the refusal the reason `no_leader` | Every client would also move all its connections to another node, at each attempt |
| Serve the page without saving the cursor | The reply would seem to acknowledge the earlier pages |

**Test.** `TestNamedConsumerOutlastsAnUnreachableFloor` in `tests/feed`.
