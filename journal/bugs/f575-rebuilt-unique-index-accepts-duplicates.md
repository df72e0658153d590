# F575: a unique index accepted duplicates while a failover built it again

**Found by** modelling a unique conflict for the fault suite, before any release.

**Cause.** A failover that may have lost writes of a majority replaces the indexes of its fenced tables with empty ones. Uniqueness is a read of an entry, so until the build had reached a row, a write could take that row's value and get a receipt.
The build then met the duplicate and failed, which removed the index and its constraint for good. A first build has the same window, but its creator waits for the result and has been promised nothing.

**Options.** Keeping the old entries as the constraint would reject values that no row has and miss some that one has, which is why they are replaced. Refusing every write until the build ends would cost more than the constraint needs.

**Fix.** Such an index has `IsRebuilt`. Until it is ready, a write that adds one of its unique entries is `REFUSED` with `index_not_ready`. The write reads the progress row together with the owners of its entries, so the rule needs no state in the leader.

[A later change](../unique-index-rebuild.md) narrowed the refusal to the values that the table had at the failover.

**Test.** `TestRebuiltUniqueIndexRefusesNewValuesUntilItIsReady` committed the duplicate before the fix.
