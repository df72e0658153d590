# F101: an unmounted archive expired a valid cursor

**Found by** a model-written test of the clients.

**Symptom.** While the feed's archive directory was empty, as after a failed mount, `CHANGES` answered with the final `cursor_expired`.

**Cause.** A missing directory lists as empty, which counted as a gap.

**Fix.** A gap counts only if the location has the `cluster` object. Otherwise the reply is `REFUSED`.

**Cost.** A cluster whose configured archive has never been started refuses a trimmed cursor instead of expiring it.

**Tests.** `TestUnmountedArchiveGetsNoGapAndReportsNone` in `internal/storage/archive`.
