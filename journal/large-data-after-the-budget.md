# Large data after the memory budget

**Question.** Does the main job hold on ten times the memory, now that one budget sizes the record index?

`run-large.sh` on an otherwise idle 32-core machine with one disk: three data nodes, four routers, 20,000 connections, and a switchover halfway. The large store had 18 million rows,
and grew from 9 to 14 GB over each set. Each line is one run, of 50 s at 396b77fb or of 30 s at b48198f9. Times are in ms.

| Commit | Rows | Memory, MiB | Offered writes/s | p50; p99 | Worst window | Refused | Steal, % |
|---|---|---|---|---|---|---|---|
| 396b77fb | 200,000 | 700 | 60,000 | 6.1; 16.9 and 5.4; 14.6 | 28 and 26 | 0 | 0.9 and 0.1 |
| | 18 million | 700 | 60,000, directly after the preload | 11.6; 207 | 385 | 0 | 8.7 |
| | | 700 | 60,000 | 6.9; 25.3 | 123, in the first second | 0 | 0.1 |
| | | 700 | 90,000 | 14.3; 182 | 393 | 0 | 0.3 |
| | | 700 | 130,000 | 87,000/s served | ∞ | 2.3 million | 0.5 |
| b48198f9 | | 700 | 90,000 | 12.8; 332 | ∞ | 11,834 | 0.4 |
| | | 1,500 | 90,000 | 7.2; 20.7 | 44 | 0 | 0.2 |
| | | 1,500 | 150,000 | 113,000/s served | ∞ | 1.2 million | 13.3 |

**The limit is the index's coverage.** By the budget's formula, 700 MiB has slots for 9 million rows and 1,500 MiB for 20 million. Profiles of the leader at 90,000 writes/s, in CPU seconds of 8 s:

| | 700 MiB | 1,500 MiB |
|---|---|---|
| All | 44 | 27.6 |
| `Store.GetRows` | 13.1 | 4.4 |
| Of that, Pebble's `Get` for rows without a slot | 6.5 | At most 1.3 |
| Go's garbage collector | 5.1 | Under 2.4 |
| Reads of the device per second, at a mean of 0.2 to 0.3 ms | 22,500 | 12,100 |

The larger budget also has more page cache and heap, so these two runs do not isolate the index. Two runs that were meant to, with small caches in 700 MiB, did not start: `row_cache` has a minimum of 32 MiB.

Rows of ten times the memory need 40% of it for their indexes, at 18 bytes for a row of 450. The budget gives them 23% up to 8 GiB, and 56% at 32 GiB. So Tervola's nodes have the room,
and every node that fits these machines' disks lacks it. Not tried yet: letting the indexes take the shares of the write buffer and the caches once they are full, a denser slot, and reading a batch's rows without a slot in parallel.

[Denser indexes](dense-indexes.md) have since made that room.
