# The index of request IDs in 4.5 bytes each

A retention of 15 minutes keeps records for 1,070 s with its margins: 96 million IDs at 90,000 writes/s. The budget was 500 MB a node.
The earlier index ([store-reads.md](store-reads.md)) was one growing table of 8-byte slots on the Go heap.

`go test ./internal/storage/kvstore -run XXX -bench RequestIndex` plays 25 minutes at that rate and then looks up new IDs. One run each, on a
machine that other work loaded, so the times are rough.

| Design | Peak | Insert | Lookup of a new ID | Lookups that read the store needlessly |
|---|---|---|---|---|
| Growing table, 8-byte slots | 1,192 MB, plus the collector's headroom | 238 ns | 0.5 µs | 0.005% |
| 17 fixed filters, 16 slots a cache line, 87.5% full | 498 MB | 95 ns | 4.4 µs | 0.29% |
| **18 fixed filters, 15 slots and 32 overflow bits a line, 96% full** | 489 MB | 115 ns | 1.9 µs | 0.20% |
| The same on huge pages | 489 MB | 115 ns | 1.6 µs | 0.20% |

A slot of 4 bytes cannot hold both a log index and enough of a hash to move it to a larger table. So a filter is never grown or purged: it is
filled once, names a run of about 200 records instead of one, and is dropped whole. Readers take no lock, and no insert pauses for a rebuild.

- **Wrong guess:** that a miss at 87.5% would read 1.6 buckets. Most buckets are full by then, and each further one is a cache miss that
  waits for the one before. Overflow bits end most searches at the first bucket, whose misses overlap, and allow a fuller table as well.
- Huge pages gained too little for a call that only Linux has.
- The lookup costs the leader's prefetch workers 1.4 µs more. The insert, which all nine nodes pay, costs 0.12 µs less.
- Not built: one ring table whose expired slots are reused. It would read two lines a lookup, but it has to be sized for the peak rate in advance.

The records themselves are on disk, about 30 bytes each. A restart reads them all to rebuild the index, at about 0.3 s for a million on one core.
It loads up to 17 segments in parallel, each into its own filter. A segment has at least 1 million log indexes ([F750](bugs/f750-restart-loads-ids-on-one-core.md)).
