# F281: an export hid the refused renewal that let its snapshot expire

**Found by** a model's reading of the command line, and reproduced on real processes.

**How it showed.** A user held 128 long snapshots. A slow `export` then ended after 95 s with `LOST the snapshot has expired, was lost in a restart,
or belongs to another cluster: take a new SNAPSHOT`. A new snapshot would have expired in the same way. No incomplete output was reported as complete.

**Cause.** The export discarded the errors of its renewals.

**Fix.** `LOST` is followed by the last failure since the last successful renewal, such as the user's limit or the age of 24 hours.
A refusal does not end the export at once, since it may finish in time, or a later renewal may succeed.

**Cost.** None. The export still fails at that documented limit.

**Test.** `TestExportNamesTheRefusedRenewalOfItsExpiredSnapshot` in `tests/cli`.
