# A model-written check of the store and the memory budget

The model that ran this check wrote neither [the value log](value-log.md) as the only layout nor [the memory budget](memory-budget.md).
All runs had four cores of a shared machine, with a load average of 100 to 170 and up to 47% steal. So only counts and outcomes mean anything.

## Found

No run and no review found a lost write or a wrong row.

| Bug | Effect |
|---|---|
| [F564](bugs/f564-paused-replica-never-resumed.md) | A replica that had stopped applying for lack of memory never resumed |
| [F566](bugs/f566-read-buffers-outside-the-budget.md) | A flood beside full indexes killed a leader of 400 MiB |
| [F565](bugs/f565-digest-progress-test-on-small-files.md) | A test failed at random |

## The store

**Review.** I followed each way to hold a pointer against the census of the flushed state: a crash, a drain that a snapshot divides, a snapshot whose contents a drain replaces,
a checkpoint, and the converter. Each is either marked, awaited, or at or beyond the census's end. The scan cache cannot be stale, because a file's first ID and generation never repeat,
and a hit still compares the record's ID and key. The fixes of F397, F399 and F400 do what their files say. F426's repeated compaction agrees with Pebble's source, where `Compact` fixes its last level at its start; I did not reproduce its cause either.

**`TestConcurrentReadsMatchTheHistory`** is new. It overlaps the conversion, censuses, drops, expiry times, snapshots, checkpoints and power losses, with indexes of 1 KiB to 4 MiB, and compares each concurrent read with the log.
It passed 30 seeds, and fails if the census omits the snapshots or the converter overwrites a changed row. A census of the unflushed state passes it, and fails `TestCollectionWaitsForTheFlushThatItDependsOn`.
A variant of `TestStoreMatchesModel` that finalizes at a random point, and so converts beside merges and fences, passed 60 seeds.

**Release 0.4.0 to this one,** on three nodes in control groups of 450 MiB, with 700,000 rows and 1.2 GB on each disk. A client kept an exact model of the rows throughout:

1. A leader of 0.4.0 ran with two replicas of this release, which answer no hints. Its requests for them became overdue, and no write failed.
2. A wiped replica of each release was rebuilt while the other release led (I did not record which node was the source), and a killed node returned to 0.4.0. No value file existed.
3. After `upgrade finalize`, nodes were killed seven times during the conversion. One was wiped and rebuilt from a partly converted source, and one was started from an image of before `finalize`.
4. A backup by 0.4.0 was extended by one increment during the conversion and one after it.

All 640,216 reads matched the model, beside as many puts and deletes. `verify` passed before, during and after the conversion. An export of the cluster, and one of the three backups, had exactly the model's 651,445 rows.

**A disk of 700 MiB,** with 362 MiB of rows that 0.4.0 had written and 141 MiB free. The conversion ended within 30 s beside 7,000 overwrites a second, none of which was refused.
Inserts were then refused at 572 MiB of rows. The node was killed and restarted there, and every row was right. Deletes are refused on such a disk too, as the runbook says of all writes. Dropping the table freed it within 12 s.

## The memory budget

**Request IDs.** A build whose filters take 384 times the memory for each ID, in the same steps of 26 MiB, filled 400 MiB within a minute. The IDs were kept for 128 s, and one write was sent every half second after the load.

| Nodes | Before F564's fix | After it |
|---|---|---|
| Three of 400 MiB | Writes were refused at 87%, and resumed when the first IDs expired. No replica paused | The same |
| One of 400 MiB and two of 1,500 | The small one paused, and was still paused 70 s after the others had forgotten nearly all IDs | It resumed when its first IDs expired, and ended at 97 MiB |

In the simulator, 150 seeds passed with a build in which each replica pauses for a third of the time.

**A flood** of 150,000 puts/s of 1 KB from 6,000 connections, with full indexes. After F566's fix, no node exceeded 349 MiB of 400 in two runs.
Writes were acknowledged in every interval of 2 s, at 3,000 to 24,000 a second, but after the first 6 s none within 3 s. With 3,000 MiB, about 50,000 a second were, and 43% of them within 3 s.
Both had elections. A profiled node got 0.4 cores, and spent 60% of that on reading and refusing requests. So admitted work does not stop, but its latency needs a quiet machine.

## Changed tests

| Change | Verdict |
|---|---|
| `TestStoreChangesItsLayoutInBothDirections` was deleted | It alone covered a store with pointers whose node has yet to learn the cluster's version. `TestStoreWithPointersNeverReturnsToTheOldFormat` now does |
| `TestNoPointerPrecedesItsFormatVersion` pauses the converter | As strict: the converter starts only after the format version has risen |
| The test of scarce space also counts the value log | Stricter |
| `TestScrubberRepairsARunningNode` damages a value file instead of a blob file | No test now repairs a blob file on a running node. The store's tests still detect that damage in the old format |
| `TestDefaultSizesFitASmallMachine` became `TestSharesLeaveAQuarterOfEveryBudget` | The bound rose from a quarter to three quarters, but now includes the heap and the indexes. It checks only arithmetic, which is how F566 passed |

The tests of `kvstore` took 2 min 3 s, or 90 s of CPU time. With `-race -short` they passed in 11 min 20 s, or 21 min of CPU time, of which the new test ran for 4 min beside others.
That is after the slow tests that select their own format stopped running a second time with the old one.

## Left

- A replica at 93% of 400 MiB maps its next filter of 26 MiB at once, and reached 406 MiB before it paused. A control group of that size would have killed it. From about 1 GiB on, the step fits by calculation. [It has since been bounded](dense-indexes.md#allocations-that-passed-the-limit), and a smaller control group gets a warning.
- An expired filter is unmapped by the next garbage collection, which takes up to two minutes on an idle node.
- Only the setting `memory` has the minimum of 400 MiB; a smaller control group is accepted without a warning. The smallest size in the documents of 0.4.0 is 900 MiB.
- Not tried: power losses on real processes, intents during a conversion, and any store above 1.6 GB.
