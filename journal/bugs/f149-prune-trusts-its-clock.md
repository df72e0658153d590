# F149: `backup prune` trusted its own clock

**Found by** a model-written review of `prune`, and shown by a Go test that passes the time.

**Symptom.** With a clock one year ahead, `--keep 1h` deleted a backup that was a second old. A negative `--keep` had the same effect.

**Cause.** The cutoff was the machine's time minus `--keep`.

**Fix.** `--keep` counts from the latest log time of a backup in the directory, or of the archive, if that precedes the clock. A negative value is refused.

**Cost.** Once backups and the archive stop, `prune` stops deleting. Without `--archive` it can keep older backups for one more interval between backups.

**Test.** `TestPruneWithAFastClockKeepsRecentBackups` in `internal/node`.
