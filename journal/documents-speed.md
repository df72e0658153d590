# The speed of the documents workload

## The problem

`bench --workload documents` should serve 90,000 writes/s on nine nodes, with a p99 of at most 1.5 times the main job's. It served 56,200/s and refused the rest.

Unless stated, figures are from one 32-core machine that ran nothing else, with nine nodes, six routers, 60,000 connections and data on tmpfs. **Each is a single run of 8 to 22 s**, soon after a preload of 1,000,000 bookings, whose compactions had not ended.

## Where the time went

For each write, the workload changes about 2.2 index entries, parses 0.5 documents, and returns 2 rows to queries. A profile of the leader at 58,800/s had 6.3 cores:

| Part | Cores | Cause |
|---|---|---|
| Queries, in workers | 2.4 | 400 µs each. About 80 were binary searches in some 30 sorted runs of the write buffer, with two cache misses for each probe. Another 90 were Pebble's seek, and 130 the 20 rows |
| The loop | 0.8, and so the limit | About 40% was the B-tree of pending index entries: 2.5 µs for each entry, nearly all of it cache misses on keys that another core had written |
| Preparation | 0.85 | 25 µs for each document: decompression, validation, lookups and compression |

Three guesses were wrong. Uniqueness checks did not reach Pebble, because the row filter answers them. A row was already decompressed and parsed once for all indexes. And unchanged entries were not rewritten.
The stage `prefetch` had 31 ms because it includes a batch's wait for the loop, not because of reads. On separate machines the loop was 98% busy at 54,000/s, with idle replicas.

## Changes

| Step, each on top of the previous | Served of 90,000/s | The loop's CPU, µs per write | Outside the generators, µs per write |
|---|---|---|---|
| Before | 58,800 | about 13 | 342 |
| The write buffer sorts each table by itself. Index entries enter a tree with inline prefixes only for a query. Batched reads and the join prefetch their cache lines | 77,700 | 9.3 | 288 |
| A query scans an array of prefixes instead. The row filter omits non-unique indexes. The census skips them, and the main job's own gains are included | 84,500 | 9.7 | 272 |

**That missed the target;** [the last runs](#the-result) follow below. At 70,000/s the last step served everything, with a median of 4.9 ms and a p99 of 32. Two later changes, the denser array and the kept orders, have not been run at this size.
The changes were not run one by one, but the profiles separate them.

| Change | Its own effect |
|---|---|
| An order for each table | A query's range took about 250 µs before and 125 after. The background sort also skips the tables that nobody scans |
| A tree only for a query | The tree's share of the loop fell from 40% to 25%. It stayed that high because a backlog exceeded the bound of 8,192 unsorted keys, and so prolonged itself. Lost |
| A scan of prefixes | The tree left the profile. In a backlog the scans took a fifth of the loop instead, at 32 bytes for each key, so they now read an array of 8 |
| Recent orders are kept | At 70,000/s the p99 was 32 ms, with 31 in `prefetch`, while the loop was not late. By the code, a scan whose state was one batch older than another's could sort a merged run of 128,000 records again. That is fixed, and has a test |
| No map for the entries of different rows | A transaction of 80,000 entries takes the loop about 20 ms instead of 55. On four shared cores, a write to another table waited 44 to 126 ms, against 0.5 s before all of these changes |
| No non-unique index in the row filter | A store of 4 million rows had 16.5 million keys in its filter, of which about 10 million were such entries. The effect on a full filter was not measured |

A hash of the first field instead of the scan was not built: the usual first field, a status, has few values, so every query would walk a long list.

## The limit, and what stands in the way

| At 90,000 writes/s | Least CPU that this design needs, µs per write | How it is counted | Measured at 84,500/s |
|---|---|---|---|
| The main job's path | 150 | As measured for it | |
| Index entries on nine nodes | 40 | 2.2 entries, 9 times, at 2 µs for the buffer, the sort, the flush and three rewrites | A replica takes 15 instead of about 7 |
| Documents | 8 | 0.5 documents at 15 µs | 12 |
| Queries | 18 | 2 rows at 2 µs to read and 4 to decompress and send, and 0.1 seeks at 60 | 21 on the leader, and 12 on the routers |
| Total | 216, or 19 cores | | 272 |

The generators take about 40 µs more. So the measured cost is 1.3 times that count, but it needs 28 of the 32 virtual cores, where the main job needs about 18. **One machine leaves too little slack for the p99**, because nine nodes compact the same entries on it.
Separate machines do not share that cost. There the limit is the leader's loop.

**Large data is limited by the leader's disk.** A customer's 20 rows lie in 20 places of the value log. With 2,000,000 bookings in 700 MiB, the leader made about 30,000 read calls a second for about 700 queries, against 5,000 on a replica.
That run shared four overloaded cores, so only its counts mean anything. 9,000 cold queries a second would need about 200,000 reads a second from one disk. Two redesigns would remove that, and neither is built:
linearizable queries on replicas at the leader's read index, which divides the reads by nine, or a covering index, which makes a page sequential and every patch more expensive.

## The store's path, which nine nodes pay

A node spent 8.7 µs of each write in its store, in a profile of 190 s with two nodes at a reduced rate. The flush interval was 60 s, so that the write buffers filled as they do at 90,000/s.
That is 78 µs on nine nodes, and the largest cost that one change can reach. I had expected compactions to lead it. They had 0.5 µs in that profile, and 1.4 in a benchmark of 8 million writes. The largest part was the drain's encoding, with 2.2.

```sh
TMPDIR=/dev/shm go test ./internal/storage/kvstore -run '^$' -bench Store/documents -benchtime 1x -group 100
```

That benchmark applies the workload's rows and index entries to one store. The figures are CPU seconds for 1 million inserts and 4 million writes, from `perf`, on four cores of a shared machine.
The speed of those cores varies by a fifth, so each is scaled to 15 s of the benchmark's unchanged generator.

| Step, each on top of the previous | Encoding | Sort | `Apply` |
|---|---|---|---|
| Before; five runs | 8.7 to 10.0 | 3.7 to 4.2 | 7.4 to 8.3 |
| A value below 64 bytes follows its key in the write buffer; two runs | 5.4, 5.6 | 4.1, 4.2 | 7.9, 8.0 |
| The drain skips the record index and the row cache for a table that neither holds, and the sort breaks ties by abbreviations; three runs | **3.0 to 3.2** | **3.1 to 3.5** | 7.5 to 8.2 |
| The writer also prefetches a key's slot in the hash index when it adds the record; two runs. Lost | 3.0, 3.1 | 3.3, 3.5 | 10.6, 10.9 |

The first step's gain was a missing prefetch: a drain that writes pointers loads no values ahead, but an index entry has six bytes of version. The last step lost, presumably because a prefetch waits for its page walk, and only a batch of them overlaps those.
The whole store took 5.8, 5.9 and 6.1 µs a write, against 6.5, 6.2 and 7.7 in alternating runs. The main job's mix stayed within its noise: 2.4, 3.0 and 2.7 against 2.5, 2.4 and 3.0.

A router now decompresses a page into its encoder's buffer, instead of allocating each row. The decoding fell from 18.2% to 15.2% of its profile, in one run each.

By the profiles, these remove about 11 µs of each write on nine nodes. [The runs of the whole cluster](#the-result) vary by more than that. What remains has no single owner:

| Part | µs per write, at a reduced rate | Why it stays |
|---|---|---|
| The leader's reads of a query's rows | 12.7, or **5.7 with `row_cache = "1GiB"`**, in one run each | 1 million bookings exceed the default cache, so many rows cost a `pread`. The default was not raised: its effect on the main job, which would touch that memory too, was not measured |
| Its seeks | 8 to 12 | Pebble opens an iterator in each sublevel of L0. A prefix filter would change the stored format |
| Its edits | 10 to 12 | 40% is Zstandard and 15% validation. No other function has more than a tenth |
| Its loop | About 10 | Sequencing is 60% of it, and no single function stands out |
| The routers' decompression | 9 | Two rows for each write |
| Pebble's flush on nine nodes | 11 | The writer of its columnar blocks |

## Large data

`WORKLOAD=documents KEY_COUNT=4000000 run-large.sh` gives each of three nodes 5.2 GB of store in 700 MiB. These runs shared four cores with the router and the generator, and include a switchover.

| Offered | Result |
|---|---|
| The preload | 4 million bookings and 4 million shipments in 267 s |
| 5,000/s | All served. p50 8.7 ms; p99 74 |
| The same with `block_cache = "96MiB"` | All served. p50 11.6; p99 55. The seeks cost 21 µs a write instead of 23 |
| 8,000/s, before the changes above | 7,800/s served. The cores were full |
| 30,000/s, before them too | 8,400/s served, and the rest refused. No node was killed, and the highest sample of memory was 515 MiB |

I looked for three cliffs, and found none of them. Index entries take no memory outside the budget. The filter answers the probes of the unique index, and the remaining ones took at most 2% of the leader. Overload ends in refusals.

**The limit is the queries.** They took 46% of the leader, or 900 µs each: 530 for the rows and 330 for the seek in 12 to 16 levels. The leader made 44 read calls and read 120 KB from its disk for each query, counting all of its other reads.
At 9,000 queries a second that is 8 cores and about 1 GB/s of random reads. No small change removes it; the two redesigns above would.

## The result

One 32-core machine that ran nothing else, with nine nodes on tmpfs, six routers and 60,000 connections. Each run had a new cluster, 90,000 writes/s for 30 s, and no fault. The replies were checked, but not the final state.
The rows are in the order of the runs, and times are in ms.

| Run | Served | p50; p99 | Worst window | Strict, % | CPU outside the generators, µs per write | Steal, % |
|---|---|---|---|---|---|---|
| Documents | All | 10.6; **57.3** | 98 | 98.53 | 244 | 0.6 |
| Documents, before the changes of the store's path (06639f47) | All | 7.0; **194.6** | 270 | 99.95 | 229 | 0.1 |
| The main job, for 20 s | All | 4.4; 12.5 | 21 | 99.99 | 132 | 0 |
| Documents | All | 6.5; **16.9** | 26 | 100 | 223 | 0.1 |

**The rate is met, and was before these changes. The p99 was 1.35 times the main job's in one run, and 4.6 times in the other.** One run of the earlier commit cannot show that the changes improved the tail.
In both slow runs, the slowest 1% spent 27 to 32 ms in `prefetch`, against 1.5 in the fast one. [A later trace](leader-reads.md#the-30-ms) of a leader with few cores showed such a wait to be one for a processor.

| Large data on that machine: three nodes, 3 million bookings and as many shipments, 4 GB of store in 700 MiB, 20 s with a switchover, no steal | Result |
|---|---|
| 20,000 writes/s | All served. p50 4.0; p99 9.9 |
| 40,000 writes/s | **34,600/s served, and 131,000 refusals.** The first 6 s had a typical p99 of 17, and then the leader fell behind. It was not profiled |

**So large data misses the target by a factor of more than two.** The three nodes shared one disk.

| Patches of one row with three indexes, `--hot-key-share 1`; none had a conflict or a resend | Served | p50; p99 |
|---|---|---|
| Nine nodes, 20,000/s for 5 s, directly after the first run above | All | 5.8; 63.5 |
| The same, 30,000/s | All | 7.7; 27.9 |
| Three nodes, a router and the generator on four shared cores, 20,000/s for 8 s, three runs | All | 12 to 16; 44 to 63 |
| The same with 1,024 in flight | 31,300, 29,200 and 29,900/s | 26 to 28; 59 to 60 |

## Peers

`tools/peerbench` ran the same mix and indexes on nine nodes of each database, under a majority with fsync, on the machine's one disk: 200,000 bookings, a closed loop, 6 s for each run. Every read and the final state were checked, and no run had an error.
The versions were PostgreSQL 18.6 and MongoDB 8.3.7 from conda-forge.

| Writes/s | Zipf keys | Uniform keys | Server CPU, µs per write |
|---|---|---|---|
| Quorate, with 4,096 or 8,192 in flight | 62,900, 76,000 and 76,900 | 79,200 | 210 to 289 |
| PostgreSQL with `jsonb` | 8,100 with 64 connections | 16,700 with 256, and 15,300 with 768 | 739 to 1,125 |
| The same with `commit_delay=500` | | 15,300 and 15,700 | 718 and 777 |
| The same on tmpfs, without it | 18,100 with 64 | 20,400 with 128 | 586 and 636 |
| MongoDB | 4,400 with 256 | 4,500 with 256, and 4,900 with 1,024 | 5,100 to 5,400 |

With uniform keys, which suit the peers best, Quorate is 4.75 times the faster peer; its worst run is 3.8 times that peer's best. With Zipf keys it is 7.8 to 9.5 times, because PostgreSQL holds a sailing's lock until a majority has the commit.
At the peak Quorate's median latency was 44 to 92 ms, and PostgreSQL's 15. Quorate was not run on tmpfs with this driver, and the peers got only the settings above. MongoDB was bound by the processors that its nine members shared.
In a trial on a loaded machine, one MongoDB query returned 19 of 20 rows while a patch moved the other. Its default read concern allows that.

## A query against a `GET`

One Python client alternated reads of random bookings and queries of random customers, and did not parse the replies. These are medians.

| Setting | `GET`, µs | `QUERY` of 20 rows, µs | Ratio |
|---|---|---|---|
| One node on four shared cores, 2,000 rows | 236 | 514 | 2.2 |
| The same, 400,000 rows | 240 | 529 | 2.2 |

The ratio depends on the fixed cost of a request and on the client: [earlier clients](indexes.md) parsed the 22 KB, and measured 4 to 12. Rows that are not in memory cost a disk read each.

`quorate bench interfaces --cases QUERY` took 0.75, 1.12 and 0.93 ms for 20 rows through RESP, HTTP and the Go client, and 13, 17 and 12 ms for 1,000, on four shared cores.

## The build

An index of two fields scanned 10,000,000 bookings and those that arrived meanwhile in 37.2 s, or 270,000 rows/s, beside the main job at 40,000 writes/s. The p99 was 14.2 ms, against 12.4 just before, when the scope was mostly degraded. The build needed no change.
It failed at its last row, which is the benchmark's marker and no JSON. An earlier run, which did not record its rate, had 21.2 against 12.8, with 2.6% of steal. The leader took 3.2 more cores, mostly to decompress and validate rows.
