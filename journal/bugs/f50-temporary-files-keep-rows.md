# F50: a killed backup left rows' text in temporary files

**Found by** a model-written test of backups.

**Symptom.** After a resume and a `prune` of that backup, `data/.incomplete-*` still held a deleted row.

**Cause.** Listings hide temporary files, and nothing else looked for them. A killed archiver left them too.

**Fix.** A backup deletes them once it is complete. `prune` deletes them in each backup that it deletes, in each entry that it ignores, and in each directory of the archive from which it deletes.
A writer whose temporary file vanishes starts that object again, so no age limit, and no clock, has to tell a running writer from a dead one.

**Cost.** A few listings. An interrupted backup that nobody resumes keeps its complete parts; `prune` names it as ignored.

**Tests.** `TestTemporaryFilesOfAKilledBackupAreDeleted` in `internal/node`, and `TestPruneDeletesTheTemporaryFileOfAKilledArchiver` in `internal/storage/archive`.
