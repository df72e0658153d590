# F113: an unreadable last log record was taken for the log's end

**Found by** a model-written test of the fix of [F61](f61-bad-sector-stops-node.md), which had caused it. No release had it.

**How it showed.** After a power loss, the sector of the leader's last record was unreadable. The node started without that acknowledged write, and `LOSSES` was empty.
If the error passed after 1.5 s, the intact record was given up too.

**Cause.** The sector was replaced with garbage that shows no trace of a record, although the read error itself is one.

**Fix.** An unreadable block at the log's end sets the torn epoch. If the block is intact at the second reading, the start fails, and the next one keeps the record.

**Cost.** A bad sector just after the last record can give a loss record without a loss, as a torn write can.

**Test.** `TestUnreadableLastRecordIsNotTakenForTheEnd` (`internal/storage/wal`).
