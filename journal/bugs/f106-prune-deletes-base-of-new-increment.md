# F106: `backup prune` deleted the base of a backup that ended meanwhile

**Found by** a model-written review of everything that `prune` deletes.

**Symptom.** An increment of an old backup ended while `prune` verified its anchors, which can take hours. Both commands succeeded, and the increment had no base.

**Cause.** `prune` decided from one listing, in which the running backup was incomplete and so ignored.

**First fix.** It listed the directory again before each deletion. An increment that had checked its base, and saved its manifest just after that listing, still lost the base.

**Fix.** Each side publishes, and then checks. `prune` creates an empty object `deleting-ID` in every obsolete backup, lists the directory again, and deletes only if no other backup needs one of them.
An increment saves its manifest, and then checks that no base has such a marker or lacks a part. Otherwise it deletes its own `SHA256SUMS` and fails. At least one sees the other.

| Rejected option | Against |
|---|---|
| A lock | A killed holder needs a timeout, and a paused one outlives it |
| Deleting the base's `SHA256SUMS` as the marker | A `prune` that is killed before it restores the file damages the base of a successful increment |
| One marker name for all runs | One `prune` that withdraws it would expose the deletion of another |

**Cost.** Both commands can fail. `prune` needs the right to create objects; [F189](f189-prune-on-full-file-system.md) covers a full file system. A backup that a killed `prune` has marked restores as before, but cannot be a base until [the next `prune`](f195-marker-on-kept-base.md).
A `prune` or `backup` of 0.3.0 takes no part in this.

**Tests.** `TestIncrementThatSucceedsBesidePruneCanBeRestored` in `internal/node` runs each command whole before each file operation of the other.
`TestPruneKeepsTheBaseOfABackupThatEndsMeanwhile` has the first case.
