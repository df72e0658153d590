# F1122: the simulator did not check the failure of a unique index's rebuild

It was an error of the simulator, and not of the product.

**Found by** a model-written review of [F935](f935-failed-rebuild-constrains-nothing.md)'s fix.

**Cause.** That fix moved such a failure from `Table.FailedIndexes` to `Index.Failure`. The final queries skip that index, but the oracle read only the former field. So a rebuild could fail without a duplicate, and pass.

**Fix.** The oracle reads both. As before, it does not judge a failure in a run that has lost a write.

**Test.** `TestUniqueIndexWhoseRebuildHasFailedAcceptsNoFurtherDuplicate`.
