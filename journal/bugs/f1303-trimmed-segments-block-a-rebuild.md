# F1303: a rebuild waited for the space of its own trimmed log

**Fixed.** The replica did not catch up. It was in no release.

**Found by** a model-written review of the fix of [F963](f963-rebuild-does-not-check-its-space.md), and shown on real processes.

**How it showed.** A node waited for 275 MB, while its log's directory held eight trimmed segments of 64 MiB.

**Cause.** The log keeps that many for reuse while the disk is above its reserve, and a waiting copy never takes it below.

**Fix.** While a rebuild lacks space, the log has no usable bytes, so it deletes them.

**Cost.** The node allocates new segments afterwards.

**Tests.** `TestLogHasNoUsableBytesWhileARebuildLacksSpace`, with the log's `TestLowSpaceDeletesRecycledFiles`.
