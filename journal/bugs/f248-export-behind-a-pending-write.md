# F248: an export failed behind a write that waited for long

**Found by** a model's reading of the code, and reproduced on real processes.

**How it showed.** One node was paused, and a write under `ALL CLUSTER ABORT ON (timeout=25s)` waited. An export of its table failed after 18 s with `i/o timeout`.

**Cause.** A read at a snapshot waits for the outcome of a pending write. The client's timeouts are shorter than a scope's may be, and the command has no flag for them.

**Fix.** After a timeout, the export renews its snapshot, and reads the page again if that succeeds. Every write ends by its scope's timeouts. In the same case, the export now finished as soon as the write had aborted.

**Cost.** On a cluster that does not answer, the failure takes one more call's timeout.

**Test.** `TestPageIsReadAgainAfterATimeoutWhileTheClusterWorks`.
