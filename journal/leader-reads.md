# The leader's reads, queries and edits

Model-written, as are its tests.

## The problem

On separate machines the documents workload refused writes at 90,000 writes/s, with [an unexplained 30 ms](documents-speed.md#the-result) in the stage `prefetch`.
A booking write took that leader 37 µs of CPU, of which 7.7 were its preparation.

## The setting

One virtual machine with 32 cores of an AMD EPYC, three data nodes on tmpfs, four routers and 8,000 connections. After the preload of 1,000,000 bookings, `taskset` confined the leader to
cores of its own, and `auto_handover` was off. Other programs ran on ten further cores and shared the last cache, so one function's time varies by a fifth between runs.
Profiles are from `perf record -g` of the leader, in µs for each served write. The leader's memory budget was over 64 GiB, unless stated.

With four cores and `GOMAXPROCS=5`, the old code refused 6 to 25% of the writes, and `prefetch` had a mean of 29 to 36 ms. That is the symptom of the separate machines.

## The 30 ms

**The stage is a wait for a core, and no read is slow.** An execution trace of 12 s on six cores had 117,000 read jobs, and the leader was 95% busy:

| A read job was | Seconds | Mean, ms |
|---|---|---|
| Woken by the loop, and waiting for a Go processor | 371 | 3.2 |
| Blocked on a mutex: 29 s for the write buffer's order, 11 for a shard of the row cache, 10 for its division by table | 51 | 0.4 |
| Woken within the store, and waiting for a processor again | 68 | 0.6 |
| Running, by the profile | 28 | 0.24 |
| In a system call | 4 | 0.04 |

So about 40 of the 64 workers were waiting at any time, and the loop, the log and the apply queued behind them. The stage also includes the wait for the loop, which was 85% busy.
The leader needed 58 to 64 µs for a write, so the remedy is less work. Two mechanisms turned that load into stalls:

- **A backlog prolonged itself.** It moved the overlay's index entries to a tree, at 1.8 µs of the loop for each write. A hot row also made a query read spare rows for every pending write of it.
- **A read of a new page maps the kernel's zero page.** The first write then interrupts every core of the process, which is slow in a virtual machine. The growth of the write buffer's hash index
  took 0.5 s that way, in the apply. The first fill of the enlarged row cache took 0.4 s, under its locks.

## Changes

Each row is one profile before and one after, so a difference below a fifth means little.

| Change | Part | Before | After |
|---|---|---|---|
| The row cache is a 32nd of the memory budget, up to 2 GiB, instead of 256 MiB; with staged prefetches | A query's rows | 12.0 | 5.6 |
| A batch's prefetches are issued in one tight loop | The same | 5.6 | 4.1 |
| A page's small rows share an allocation | The same | 4.2 | 3.1 |
| [Entry lists](../internal/storage/kvstore/entry_lists.go) in the row cache replace Pebble's seek | A query's search of Pebble | 6.1 | 1.3 for the misses, 0.8 for the hits, and 0.4 in the drain |
| A run has an array of abbreviated keys | Its search of the write buffer | 2.5 | 0.5 |
| A table that no scan of this generation has read is sorted only once | The background sort | 2.0 | 1.1 |
| Runs are merged instead of sorted again | The same | 1.1 | 0.5 |
| The progress of an index has a cache bit of its own, so reading it no longer caches every written entry; tight loops | The drain's update of the cache | 1.7 | 0.4 |
| The overlay chains entries by their first field, and evicts them without reading their writes | Index keys in the loop | 1.8 | 0.6 |
| The worker joins a query's rows, and the loop checks only their hashes | Queries in the loop | 0.8 | 0.4 |
| [A fast path](../internal/codec/document/plain.go) validates plain JSON | Validation | 1.6 | 0.8 |
| Containers are skipped a word at a time; texts and entries use pooled memory | Deriving entries | 2.8 | 2.0 |
| The links share their large reply buffers | Bytes allocated for a write | 12,200 | 7,700, and 5,900 after all changes |
| Hash tables are written before they are read | The two stalls above | 0.4 to 0.5 s | Not in the profile |
| `Prepare` reads for up to 32 keys at once; the larger cache | A booking's preparation and prefetch, three runs each | 4.6, 5.0, 4.9 | 3.0, 3.4, 3.1 |

The record index's growth also keeps a row filter that is nearly empty. Its replacement took 0.3 s of page faults; the gain was not measured separately.

## What lost, and wrong guesses

- **Staged prefetches alone gained nothing:** a booking's reads took 3.3 µs before and 3.4 after. A prefetch that misses the TLB holds the reorder buffer until its page walk ends, and a hundred
  instructions lay between two of them. Each cost 0.4 µs. In a C loop over 512 MiB, a dependent load took 580 ns and a batched one 88. Hence `cpucache.Batch`.
- **Huge pages for all anonymous memory** saved about a tenth of the reads, in one run, and their first use cost 3 ms for each MiB, against 0.3. Not kept, [as before](store-hash-buffer.md).
- **A larger row cache alone made the tail worse,** through the zero page.
- I expected repeated edits to grow with a backlog. They stayed at 0.5 to 1% of the writes, and 0.4 µs of the loop. So they still run there.
- A chain for each first field [had been rejected](documents-speed.md#changes), because a status has few values. Now each added key pays for 32 visits, and the keys move to the tree once the queries have used that up.

## The result

90,000 writes/s for 26 s, with the leader on four cores, alternated. Replies and the read-back were checked. A further run also passed the checks of capacity and of identical replicas.

| Documents | Refused, % | p50; p99, ms | Strict, % | Mean of `prefetch`, ms | The leader's CPU for a served write, µs |
|---|---|---|---|---|---|
| Before | 11.1, 6.1, 9.9 | 252, 303, 274; infinite | 61, 63, 64 | 31, 33, 36 | 49, 47, 48 |
| After | **0, 0, 0** | 6.2, 5.6, 3.8; 96, 87, 147 | 98, 98, 97 | 0.3, 0.4, 0.4 | 39, 38, 37 |

These runs had no profiler, unlike those with 58 to 64 µs above. With six cores, one profiled run had a p50 of 5.3 ms and a p99 of 26, against 51 and 223 in the traced one.

| Booking, with the leader on two cores for 18 s | p99, ms | The leader's CPU for a write, µs |
|---|---|---|
| Before | 46, 244, 79 | 18.8, 18.7, 18.3 |
| After | 48, 124, 52 | 17.8, 19.3, 17.2 |

So the booking workload's total is within its noise, although its reads are a third cheaper.

**The gain needs memory.** With `memory = "900MiB"`, a tenth of uniform keys and 30,000 writes/s, a query cost 274 µs before and 272 after, in one run each.
The larger cache also costs a leader up to 1.75 GiB more resident memory: its peak rose from 3.8 to 4.6 GiB in the documents runs. Below 8 GiB of budget nothing changes.

## The limit, and what stands in the way

A write has 0.1 queries of 20 rows, 0.2 patches and 0.25 puts of indexed documents.

| Part, µs for a write | Least for this design | How it is counted | Now |
|---|---|---|---|
| A query's rows | 1.3 | 2 rows, each with 3 overlapped misses of 0.1 and a copy of 0.35 | 3.1 |
| Its entries | 0.7 | One list, and 2 misses in each of 10 runs | 3.0, of which 1.3 fill lists in these short runs |
| Edits | 5 | Zstandard takes 2.9, and the text is read three times at 0.7 | 7.4 |
| Other preparation | 2 | 2.5 lookups, and the write's allocation | 3.8 |
| The store's apply, sorts, drain, flush and compaction | 5 | [About 2 for each index entry](documents-speed.md#the-limit-and-what-stands-in-the-way), and the rows | 6.2 |
| The loop, with its system calls | | About 2.5 of it is for documents | 7.1 |
| Sockets, replies, the scheduler and the collector | | | About 9 |

Apart from system calls, copies and prefetches, no function has more than 2% now. Halving the rest takes a change of the protocol: queries on replicas at the leader's read index, or entries that a trusted gateway derives from the text that it already has.
The remaining p99 on four cores comes from seconds in which a drain, a compaction and a scan run together, and take 1.5 of them.
Descending queries, those with a range or a cursor, and reads of a snapshot use no entry list.
