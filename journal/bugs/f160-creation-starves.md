# F160: `table.create` starved behind the drops of other tables

**Found by** a model-written test of the [fix of F140](f140-creation-refused.md). No release had it.

**How it showed.** Three clients each created and dropped a table of their own. Through a node with 100 ms of delay, a creation took up to 12.5 s. In one run, 7 of 1,066 creations got `REFUSED`.

**Cause.** The control group compared the count of all drops, so a creation succeeded only if no table at all was dropped while it ran.

**Fix.** The control state keeps the names of the last 256 drops. A creation is refused only if its name is among those that its node has missed, or if it has missed more.
Ordering `DroppedTables` by the last drop was rejected: repeated drops of a few names would still conflict.

With the same clients, none of 1,054 creations was refused, and the slowest command took 0.65 s.

**Cost.** Up to 256 names in the control state, from cluster version 4.

**Test.** `TestCreationIsRefusedOnlyAfterAMissedDropOfItsName` in `internal/metadata`.
