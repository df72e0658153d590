# F974: a read replica that was promoted while its clock stood still never confirmed

**Found by** a model-written test: simulator seed 1427027754.

**How it showed.** `ALL CLUSTER` stayed refused after the promotion, also once the clock ran again.

**Cause.** A follower numbered its sessions from the clock's reading. The promotion created a second follower in the same epoch with the same reading, after the first had counted one higher. The leader discarded its confirmations as outdated.

**Fix.** The log keeps the last number, and a new follower starts above it. A search found no other counter in the engine that starts from a clock.

**Test.** `TestLaterFollowerHasANewerSessionAlthoughTheClockHasStopped`.
