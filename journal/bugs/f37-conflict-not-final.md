# F37: `OUTCOME`'s `conflict` was documented as final

**Found by** a model-written test of the leads.

**How it showed.** `OUTCOME` said `conflict`. After `CANCEL` it said `cancelled`, and while any table was fenced, `in_doubt`.

**Cause.** The documents. `OUTCOME` describes an ID, and a conflict leaves its ID free for other operations, so that a client can retry with a newer version.

**Fix.** The documents say that a conflict is final for its operations: their resend gets the same `CONFLICT` after a cancellation, under a fence, and after other operations have committed.
Keeping the state at `conflict` would give a wrong answer. Such a retry may be among a fence's missing writes, and `conflict` would then deny an acknowledged write.
The present replies harm nobody: an ID that is not used again never becomes `committed`.

**Cost.** None.

**Test.** `TestConflictIsFinalForItsOperationsButNotForItsID` in the simulator has that retry behind a fence.
