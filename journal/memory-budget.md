# One memory budget

## Problem

[The value log](value-log.md) added a record index of up to 5/16 of the memory to caches that were sized without it. Its block indexes and the census's filter had no bound,
and the queues of requests summed to about 2.5 GB whatever the machine. Nodes were killed for memory at 240, 400 and once 700 MiB.

All figures here are single runs on four cores of a shared virtual machine, whose load average reached 47.

## Design

| Option | Verdict |
|---|---|
| One pool from which every consumer reserves | Not built then: it needs a reservation on each hot path, and a rule for who gives way. Large work [has one now](memory-reservation.md) |
| Only Go's memory limit | It cannot see the mapped tables, and frees nothing that is live |
| **Fixed shares of one total, and a gauge of the real use behind them** | Chosen. The shares cover what grows with the data. The gauge covers request IDs, which must be kept, and my errors in the shares |

Nothing that grows with the rows has to be complete, so data alone never causes a refusal. The record index drops its oldest slots, and the two Bloom filters get more false positives.

**Block indexes** take 0.4% of the value log. Evicting whole ones would load a megabyte for each miss, since cold reads are spread over all files. Mapping the files would turn an I/O error into a signal.
So a file beyond the bound keeps a checksum and one entry of every 128, and a lookup reads its kilobyte through the page cache. Its cost was not measured by itself.
Indexes were also loaded by the first read, so a successor at 2 TB would have read 4 GB in its first seconds. They are now kept from the write, and loaded at the start.

**The levels** are in [the runbook](../docs/operations/runbooks.md#low-memory). The refusal is an overload error, because any other logs a cancellation, whose ID takes memory.
One small replica must not stop the cluster, so it stops applying instead. It does that only at a higher level than the refusal: otherwise equal nodes would all pause, and their IDs would never expire.

## In control groups

Three data nodes and a witness.

| Limit | Load | Result |
|---|---|---|
| 320 MiB | Preload of 8.5 million rows, 3.9 GB on each disk, which is 12 times the limit. Then 10,000 writes/s for 60 s across a switchover | At most 212 MiB in the samples, and no refusal. The index had room for 4.8 million rows, and the warning came. The p99 was 389 ms |
| 320 MiB | 300 connections put values of 1 MB | **All three were killed** |
| 400 MiB | The same from 900, after the gauge also limits the node's own clients, and garbage yields before the level rises | Survived one run of two ([F434](bugs/f434-large-requests-of-closed-loops.md)) |
| 400 MiB | Then 600 connections pipeline reads of 1 MB, and read nothing | **Killed,** in each of three runs ([F435](bugs/f435-replies-behind-an-unanswered-command.md)) |
| 400 MiB | After both fixes, on a small store: those two loads, 900 incomplete commands of 1 MB, and 150,000 writes/s from 6,000 connections | Survived both runs, with at most 350 MiB in the log. The last load saturated the four cores, and none of its writes succeeded within 3 s |

I had assumed that scaling each queue's limit would bound a flood. It did not, because two queues had no limit in bytes at any size of node, and each other one needs 32 MiB for its largest request.
Hence the minimum of 400 MiB. The gauge alone is too slow: the use rose by 30 MB in 60 ms.

A build without cgo keeps Pebble's block cache on the Go heap. So the heap's limit is a fixed distance above the live heap, and no longer half of it.

Not run here: a flood beside full indexes after the last fixes, and request IDs that really fill a budget. [A later check](checks-0.5.0-store.md) ran both, and found a bug in each. The levels' effects are tested in the simulator and on one node.
The kernel's socket buffers are not measured by the gauge; version 2 of control groups charges them, and only version 1 was available.

## Is the row filter still needed?

Yes. The index cannot prove a key absent: it lacks small rows, displaced keys, and the keys that share a tag with a deleted one. `BenchmarkRestart` with 5 million rows in 480 MiB, in batches of 8:

| Read | CPU, µs | Bytes from the disk |
|---|---|---|
| Absent, with the filter | 0.4 | 32 |
| Absent, without it | 38 | 3,145 |
| Present, with the index | 22 | 4,173 |
| Present, without it | 83 | 5,819 |

Every insert reads an absent key. At 27,000 a second the filter saves a core and 20,000 disk reads, for 2 bytes a row.

## The index at 2 billion keys

`BenchmarkRecordTable -index-rows 2000000000` on four cores. Each variant was 20.0 GB resident.

| Variant | Mapping, s | Fill, s | CPU for a key, ns | Lookup, ns | Oldest keys without a slot |
|---|---|---|---|---|---|
| Small pages | 41 | 393 | 735 | 590 | 0.21% |
| **Huge pages** | 46 | 269 | 511 | 482 | 0.21% |
| Also both buckets in one page (18ddcfae, since removed), and mapped by two threads | 17 | 240 | 441 | 423 | 0.70% |

Nine tenths of the time is in the loads of the buckets. I had expected under 100 ns with huge pages; presumably the host maps this machine in small ones.
One page saves 70 ns for each access, but each lost slot costs a read 60 µs, so it gains nothing in all.

The scan of Pebble's keys took at most 1 µs for each, from 70 bytes of tables. So eight scanners, half of 16 cores, need about 5 minutes for 2 billion rows and read 140 GB. That is extrapolated.
The node serves from its start, because the scan is in the background. The time to open does not grow with the rows, but with the request IDs and the number of files; it was not measured at that size.

| For the minutes until then | Verdict |
|---|---|
| Save the table at a clean stop | Not built. It would add 20 GB of writes to each stop, not help after a crash, and make a stale file a source of wrong rows |
| **The node says that it is cold, and others lead** | Chosen. A replica makes no cold reads for the leader any more, so its fill costs the clients nothing |

After a restart of all nodes, the leader is cold too. It then needs 83 µs for a cold row and 38 for an insert, or about 5 more cores at 90,000 writes/s with half of them cold.

## Rebuild at 500 MiB/s

The limit of 200 MiB/s was the only bound on the rate. With the new default, three nodes copied 4 GB, one run each:

| Setup | MB/s | Mean p99 of the 100 ms intervals, ms: before, during, after |
|---|---|---|
| 640 MiB each, everything on four cores and one disk, 3,000 writes/s | 350 | 5, 52 to 97, 6 |
| The target on its own core and tmpfs | 306 | 5, 80 to 136, 6 |
| The source on two cores of its own with the full heap, 1,500 writes/s, and without the garbage below | 481 | 13, 22 to 29 after 54 in the first 2 s, 17 to 55 |

**The target of 1.25 times is missed, at about 1.8.** Each write needed the source here, which shared its disk with the leader, and the last run was as slow after the copy as during it.
In the first two, the source collected garbage about 25 times a second. A third of that was a loop variable in `valuelog.scanFile`, which escaped once for each record, also in scrubs and collections.
The chunks remain one byte of garbage for each byte copied, or a collection every 2 to 4 s on a full-sized source. Reusing them needs a way for the transport to return a buffer, which is the next step.
