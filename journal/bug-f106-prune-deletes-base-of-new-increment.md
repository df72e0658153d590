# F106: `backup prune` deleted the base of a backup that ended meanwhile

**Found by** a model-written review of everything that `prune` deletes.

**Symptom.** An increment of an old backup ended while `prune` verified its anchors, which can take hours. Both commands succeeded, and the increment had no base.

**Cause.** `prune` decided from one listing, in which the running backup was incomplete and so ignored.

**Fix.** It lists the directory again before each deletion, and stops if a new backup needs the next one. There is no lock, so an increment can still end during the deletion of its own base;
`backup verify` reports that.

**Cost.** One listing for each deleted backup.

**Tests.** `TestPruneKeepsTheBaseOfABackupThatEndsMeanwhile` in `internal/node`.

**Still open.** An increment checks its base just before it saves its manifest. If `prune` lists the directory between the two, both succeed. A lock was not tried.
The expected failure is `TestKnownBugF106…` in `internal/node`, which sets that order up by withholding the increment's last file.
