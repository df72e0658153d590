# F180: one restarted node hid a dictionary that the running nodes had

**Found by** a model-written test of the fix of [F5](f5-catalog-of-a-restore-point.md), of which it is a regression.

**How it showed.** While the archiver was down, the leader changed eight times, a table with a content dictionary was filled and dropped, and one of three nodes restarted. The table could not be restored or exported afterwards.

**Cause.** The archiver merged replies of at most 16 catalogs. A node's memory has one for each change of the control state, and its files only one for each sequence, so the restarted node's reply reached further.
The archiver stored those files, which lack content dictionaries, and continued after them.

Reading the code showed a second cause. A new dictionary does not change the sequence, so an archiver that had every sequence asked no other node for it.

**Fix.** A round stores nothing beyond the shortest full reply. The archiver also asks the other nodes if the next catalog lacks a dictionary that was added after the last stored one.

**Cost.** More rounds of requests while an archiver catches up.

**Test.** `TestRestartedNodeDoesNotHideTheDictionaryOfARunningNode` in `internal/storage/archive`.
