# F95: `recover` dropped a table, and the next `table create` inherited its rows

**Found by** a model-written test of the operator's tools.

**Symptom.** A replica's control connections stalled while its log went on. A table was created and written under `ALL CLUSTER`. After `recover` from that replica the table was gone, without a loss record,
and its rows appeared in the next new table.

**Cause.** `recover` took the tables and the next table ID from the control state alone, which can be behind the log.

**Fix.** The log's last catalog entry decides which tables exist. One that the log has dropped is removed, with its rights. One that no survivor defines keeps its rows as `recovered-ID`,
with default settings and no user's own right, and the command says so. IDs continue above the log's.

Making each catalog change a prerequisite of a frame was rejected. A stalled control disk would then stop a replica's confirmations more often, and existing disks would still need the above.

**Cost.** The table's name and settings are lost, as are other changes that no survivor's control state has.

**Test.** `TestRecoveryKeepsATableThatOnlyTheLogKnows` in `internal/node/backup`.
