# F257: a former controller never used a relay again

**Found by** a model-written test of the fix for [F233](f233-nearly-dead-link-from-controller.md), of which it is a regression.

**How it showed.** The controller's links became slow, and it was cut off and replaced. Long after every link had healed, only its link to the new controller was blocked. Its clients then got no write through for 25 s, when the run ended.

**Cause.** Only the echo of a node's own Raft heartbeat clears its mark on a slow link, and a former controller sends none. It avoided every marked peer as a relay.

**Fix.** A mark counts only while the node sends those heartbeats.

**Cost.** None.

**Test.** `TestFormerControllerForgetsItsSlowLinks` in `internal/control`.
