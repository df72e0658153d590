# F940: the expiry of rows with indexed arrays killed leader after leader

**Found by** a model-written test.

**How it showed.** 600 rows of 4 KB, each with an array of 1,000 elements under 8 indexes, expired together with rows of 1 MB. Nodes of 400 MiB were killed 8 or 9 times in 50 s, without any client.

**Cause.** A scan was sized by the bytes of its rows. One large row raised its limit to 2 MiB, and the next scan then derived 4 million entries at once. Each new leader resumed it.

**Fix.** A scan only proposes rows. Workers with a [reservation](../evaluation-memory.md) read them and derive their entries until the deletes, with their entries, fill a batch. The other rows stay proposed for the next round.
The size that paces the links includes the entries too, and expiry leaves the clients their part of the overlay. An index build had a fixed bound on each slice's entries, and now reserves its slices.

Two options were rejected on paper. An upper bound from a row's size counts 500 entries for a booking with 5, so usual scans would be a hundred times too short.
Finishing one scan in several rounds ends each scan with a short batch, and the pacer, which doubles the last batch, would shrink to its minimum.

**Cost.** A round has up to 4 workers, where its rows were spread over all read workers. That was no slower: 150,000 rows of 1 KB with three indexes expired in 2.6 and 3.3 s, against 4.1 and 3.7 s.

**Tests.** `TestExpiryOfIndexedArraysStaysWithinItsReservation`, `TestIndexBuildStaysWithinItsReservation`, `TestEndOfEpochReleasesTheMemoryOfExpiryAndBuilds`.
