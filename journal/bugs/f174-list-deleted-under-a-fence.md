# F174: acknowledging one record deleted the list of a standing fence

**Found by** a model-written test of the fix for [F91](f91-every-holder-fails.md), on real processes.

**How it showed.** After a power loss in which the leader's disk died, its epoch had a `possible` record and a fence. `losses --acknowledge --delete-writes` succeeded. After `declare-lost`, the new record listed none of the five lost writes.

**Cause.** An epoch has one lost-write table, and the command dropped it for any record of that epoch. That fix made a record beside a fence common. The router had already reported, and does so once.

**Fix.** The command is refused while the epoch has a fence, or a loss check that awaits a gateway. Acknowledging alone still works. The list's gap now names this cause of an unlisted record too. It needs cluster version 4.

**Test.** `TestPendingLossOmitsAMergedWrite`.
