# F134: after `upgrade finalize`, an archiver of 0.3.0 stalled and stored catalogs without their sequence

**Found by** a model-written test of the fixes to the operator's tools. It is a regression of the fix of F5.

**Symptom.** After the documented upgrade, which named no archivers, the old archiver could not decode frame format 4 and archived no write.
It still stored catalogs from batches without frames. A restore then had 14 or 15 later scopes and a later minimum rule, without a warning.
`quorate backup` of 0.3.0 also succeeded, and its manifest lacked the fields of cluster version 4.

**Cause.** Both commands decode the control state and encode it again, which drops unknown fields. A node served them whatever their release, and `finalize` checked only nodes and routers.

**Fix.** `archive.read` and `backup.begin` carry the command's release, and a node refuses one that does not support the cluster version of the state that it would return.
It still retains the log for a refused archiver, so the replacement continues without a gap. An old archiver that has read in the last 10 s blocks `finalize`, as an old router does.
That blocker only prevents the stall: an archiver that is paused, or one that `--yes` overrides, is stopped by the refusal.

| Rejected option | Against |
|---|---|
| Only the blocker | It misses a stopped archiver and a scheduled backup |
| Store the state's bytes as received | The released commands cannot be changed |
| Report a trimmed log, the only error on which the old archiver exits | It would tell the operator to abandon an intact archive |

**Cost.** A node of 0.3.0 rejects the new field, so a new command repeats each such request without it: one more round trip per batch until that node is upgraded.
`finalize` needs `--yes` for 10 s after an old archiver has stopped. A refused old archiver logs the reason, but does not exit.

**Tests.** `TestEarlierArchiverGetsNoCatalogAfterFinalization` and `TestArchiverReadsFromNodesThatRejectItsRelease` in `internal/storage/archive`;
`TestEarlierBackupCommandIsRefusedAfterFinalization` and `TestFinalizationNeedsEveryNodeAndRouterUpgraded` in `internal/node/admin`.
