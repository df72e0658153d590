# F3: `backup prune` deleted the backup that it kept

**Found by** model-written tests of backups, and a model-written review.

**Symptom.** With `latest -> tuesday` beside the backups, `prune` printed `delete latest` and `keep tuesday`, exited with 0, and left no file.

**Cause.** A backup was identified by its name. The link was a second backup of the same time, so one name was the verified anchor and the other obsolete.

**Fix.** `prune` keeps *states*, identified by cluster ID and position, so every name of a kept state stays: a link, a bind mount or a copy. It deletes nothing through a link,
whose target may lie in another directory with another retention. Ignoring links altogether was rejected: a linked increment must still protect its base.

The same review found a second way to lose a base. An increment of an old backup could end while `prune` verified its anchors, which can take hours, and `prune` then deleted that base.
It now lists the directory again before each deletion, and stops if a new backup needs the next one. There is no lock, so an increment that ends during the deletion of its own base
is still possible; `backup verify` reports it.

**Cost.** One listing for each deleted backup. An old backup behind a link must be deleted where it lies.

**Tests.** `TestPruneDeletesNothingThroughALink` and `TestPruneKeepsTheBaseOfABackupThatEndsMeanwhile` in `internal/node`.
