# F172: a fence ignored a dropped table's timeout beside an existing table's

**Found by** a model-written review of the fixes of F131 and F142. Release 0.3.0 has the same rule.

**How it showed.** `events` had `declare_lost_after` of 2 s, and `orders` had none. Both got `ASYNC` writes, `orders` was dropped, and the leader was killed. The fence expired, and `LOSSES` listed both tables as `lost`.
So it gave up the request IDs of writes whose table had never allowed that. A longer timeout of the dropped table was ignored too.

**Cause.** `GetFenceTimeout` consulted the dropped tables only if the fence listed no other. That was deliberate, because nobody can alter a dropped table, but it contradicted the rule that each table needs the setting.

**Fix.** A dropped table counts like any other, with the setting that it had at the drop. Before cluster version 4 no drop records that setting, and `TimeFence` keeps the effect that it has in 0.3.0.

**Cost.** If the leader fails within about 2 s of the last `ASYNC` write to a table without the setting, and that table has been dropped, the fence awaits the node or `declare-lost`.

**Test.** `TestDroppedTableCountsBesideAnExistingOne` (`internal/metadata`).
