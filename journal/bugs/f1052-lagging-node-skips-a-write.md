# F1052: a resubmission through a lagging node skipped a write for good

**Found by** a model-written review of [F904](f904-resubmission-reorders-a-unique-value.md).

**How it shows.** A node is over a second behind the leader, so its tombstones fail ten guards in a row. The write was skipped, and the run went on. Once a later write had changed one of its keys, no repeat could commit it.

**Cause.** The run could not tell its own conflicts from the recorded conflict of a client's resend, so it had to skip in the end.

**Fix.** The leader answers a resubmission whose request has a recorded conflict with a reason of its own. Ten conflicts now stop the run with `REFUSED` and `reason=behind`. So does a read of a fenced table.

**Cost.** Under a leader of 0.5.0, a recorded conflict stops the run until that ID is forgotten or the leader is upgraded.

**Tests.** `TestResubmissionStopsOnANodeThatStaysBehind` and `TestResubmissionOfAWriteWhoseResendHasConflictedIsSkipped`.
