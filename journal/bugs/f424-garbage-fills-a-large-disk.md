# F424: the value log's garbage could fill a large disk

**Found by** a model-written review of the collector's limits at the scale of 2 billion rows. No release had this bug.

**Cause.** The garbage was bounded only by the live bytes, at 58% of them, until less than 2 GiB was free. A census of 2 billion keys takes a quarter of an hour,
in which 90,000 writes/s append over 20 GB. So a disk with less than about 1.6 times the live bytes would have filled before each collection.
Nothing slowed the writes, because the admission pressure counted only Pebble's garbage.

**Fix.** Both limits follow the spare space, and the value log's garbage counts toward the admission pressure. [The steady state](../value-log-steady-state.md) has a run on a tight disk.

**Test.** `TestGarbageLimitsLeaveRoomForTheWritesDuringACollection` in `kvstore`.
