# F110: an ID ran twice if its table was dropped before a failover

**Found by** a model-written test of the core.

**How it showed.** An `ASYNC` write was acknowledged, its table was dropped, and the leader crashed. The resend got `ERR unknown table`, and after `table create` a second receipt. The merge then confirmed the first one too.

**Cause.** The leader took a request for a possible orphan only if it named a fenced table. The fence listed the dropped table, which no name resolved to.

**Fix.** While a fence lists a dropped table, a request that may have been sent in its epoch counts as a possible orphan if it names an unknown table, or a later table that has reused a name.
It gets `UNKNOWN` until the fence lifts. Treating every later table so would have refused the IDs of unrelated tables.

**Cost.** The names are recorded from cluster version 4 on. After an earlier drop, only the unknown table is covered.

**Test.** `TestResendOfAnOrphanDoesNotRunOnTheNamesakeOfItsDroppedTable` in the simulator.
