# F39: a replayed receipt named a new member as the leader of an old write

**Found by** a model-written review of the journal. After a1's removal and 60 additions, a1's write had the leader `new59`, which had never started.

**Cause.** A receipt names its leader by one of 64 slots, and the gateway resolves that in the present membership. By the code, a cluster that is restored onto
other nodes had the same fault at once.

**Fix.** When an addition or a restore gives a slot another name, the control state records the former one for each epoch that this slot led. Nodes and routers look a
receipt's epoch up there first. A name in every epoch's record would be simpler, but would miss the epochs before the upgrade, and every router would need them all.

**Cost.** It needs cluster version 4, and does not know a slot that was reused earlier.

**Test.** `TestReceiptNamesItsLeaderAfterTheSlotIsReused` in `internal/metadata`.
