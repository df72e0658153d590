# F278: a request waited for nodes that had been removed

**Found by** the simulator, in seed 90035121 at 8182a0ff: a healed cluster did not end its reports of lost writes within 30 s.

**Cause.** A request keeps the rules that its scope had when it arrived. The reports had arrived under a majority of four data nodes, of which two
were then removed. Nothing could meet that rule any more, yet the reports waited for their timeout of 60 s, and the list of lost writes lacked them meanwhile.
A client's write, resend or `AWAIT` waited likewise, and so did every request that had read such a write.

**Fix.** Once the remaining data nodes can meet no step of a scope, the leader ends its requests as their timeout would: a pending write is aborted, and a request for a receipt gets `UNKNOWN`.
A retry gets the rules of the current members. Evaluating a waiting write under those was rejected: its log entry names the rules and the proof that it was admitted with.

**Cost.** Such a write no longer commits if a new node takes the removed node's ID and catches up within the timeout.

**Tests.** `TestLostWritesAreListedOnceTheUnavailableHalfIsRemoved` and `TestRemovalEndsOnlyTheRequestsThatNeedTheRemovedNode` script it in the simulator.
