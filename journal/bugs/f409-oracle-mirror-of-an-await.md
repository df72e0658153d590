# F409: the oracle required a write's operations from the mirror of its AWAIT

A false alarm of the simulator, **found by** one of 6,500 seeds in [a model-written check](../checks-0.5.0-request-path.md). The product was right.

A write of the leader's own client was mirrored to one node, and the receipt of a later `AWAIT` for it to another. The leader and the first mirror then failed.
The list had the position without operations, and named its gap. The oracle failed the run, because it recorded mirrors by position, and the second one had survived.

An earlier correction ignored a position's mirrors unless some gateway had delayed the write's own receipt. That covered an `AWAIT` through another gateway, but not two mirrors.
The oracle now reads each mirrored record, and counts a process as a retainer of a write only if it was given the operations. That replaces the earlier condition.

A message that wrongly lacked the operations would still fail the run: the write would then have no retainer that its loss record names.

**Test.** `TestMirrorOfAnAwaitListsOnlyThePosition` fails with the earlier oracle.
