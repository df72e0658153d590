# F179: a damaged log could be deleted before its loss was recorded

**Found by** a model's reading of the repair, and not shown on real processes. No release has it.

**Cause.** A set-aside log with lost records stays for the operator if its epoch has a loss record. A loss check ([F11](f11-silent-rollback.md)) can add that record after the fence has lifted, when the log was already released.

**Fix.** An open loss check keeps the log too. **Cost.** It stays for as long as such a check awaits a router or a node.

**Test.** `TestFilesOutliveALossCheckOfTheirEpoch`.
