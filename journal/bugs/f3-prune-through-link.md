# F3: `backup prune` deleted the backup that it kept

**Found by** model-written tests of backups, and a model-written review.

**Symptom.** With `latest -> tuesday` beside the backups, `prune` printed `delete latest` and `keep tuesday`, exited with 0, and left no file.

**Cause.** A backup was identified by its name. The link was a second backup of the same time, so one name was the verified anchor and the other obsolete.

**Fix.** `prune` keeps *states*, identified by cluster ID and position, so every name of a kept state stays: a link, a bind mount or a copy. It deletes nothing through a link,
whose target may lie in another directory with another retention. Ignoring links altogether was rejected: a linked increment must still protect its base.

**Cost.** An old backup behind a link must be deleted where it lies.

**Test.** `TestPruneDeletesNothingThroughALink` in `internal/node`.
