# F302: data nodes kept former password hashes

**Found by** a model-written review of the documents against the code.

**Symptom.** Since the fix of [F5](f5-catalog-of-a-restore-point.md), each data node kept its last 1,024 catalogs in `current/catalogs`, even in a cluster without an archiver. Each has the password hashes of its time.
Catalogs change rarely, so a replaced or dropped password's hash stayed for years. The table "Deleted data" did not say so. The node's memory kept them too, and gave them to a new archive.

**Cause.** The catalogs were bounded by their number, and not by their use. An archiver needs one only beside the frames that name it.

**Fix.** Once a second, a node compares its log's base with the one that it saw last. If that has moved, it reads the first frame's catalog sequence, and deletes every earlier catalog from its files and its memory.
Files that 0.4.0 wrote expire in the same way.

| Rejected option | Against |
|---|---|
| Compare the log's base with the index at which the node learned of the next catalog | A lagging node learns of a change at a low index, and would delete a catalog whose frames it receives later |
| Omit the hashes from the files | A restore to that point would have users without passwords |
| Expire by age | An idle cluster keeps its log for any time, and the archiver could still copy it |

**Cost.** A node's catalogs now end with its own log. Suppose that the archiver's node has missed a catalog, and that the archiver is so far behind that every other node has already trimmed those frames.
Then the archive gets the frames without their catalog, and a restore into that span warns. A little more delay would have ended that archive with a gap.

An idle cluster trims no log, so it keeps the hashes, as it keeps deleted rows.

**Tests.** `TestFormerPasswordHashExpiresWithTheLog` in `internal/node`, and `TestCatalogsExpireWithTheLastFrameThatNamesThem` in `internal/storage/archive`.
