# F173: a rollback of a single data node left no record although its router survived

**Found by** a model-written test of clients' histories, on real processes.

**How it showed.** One data node, a witness and a router. The node returned as an image from just before an acknowledged write. The write was gone, and `LOSSES` was empty.

**Cause.** The leader took the majority of one node for redundant, so it recorded no gateway, and none retained the write.

**Fix.** With one data node and a witness, a gateway retains a write until the witness has the stamp that covers it (`Grants.GetReleasedIndex`). An older image fails the disk check, and a later one meets the [loss check](f11-silent-rollback.md).

**Cost.** In that topology each gateway encodes and retains its writes for about one stamp interval, and its first receipt after 10 s waits for a control command. This was not measured. A crash of the node and a router together leaves a `possible` record.

**What remains.** A cluster of one member has nobody to refute an image of any age, so a router would have to retain every write for ever.

**Test.** `TestGatewayOfASingleDataNodeIsRecorded`. On real processes the record was missing in 3 of 3 runs before; the one run after had it, and `OUTCOME` said `lost`.
