# F474: a demoted node stored a frame that had not committed

**Found by** simulator seed 200,002,189, before any release.

**Cause.** A relayed shard belongs to no session. One that was delayed until after the demotion reached the node's next incarnation, which appended it. Nothing was applied early, but a read replica's log must need no truncation.

**Fix.** A read replica ignores shards.

**Test.** `TestDemotedNodeIgnoresRelayedFrames`.
