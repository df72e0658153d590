# Store: the leader's point reads and request IDs

The leader makes about one point read and one request ID lookup per booking write. Method, machine and the commits that hold the variants
are as in [store-write-path.md](store-write-path.md); these runs add `-read-period 1` and use 1 KB values.

## Point reads

Each row changes one thing from the chosen design. CPU per read, averaged over the booking mix.

| Variant | µs per read | Verdict |
|---|---|---|
| Plain Pebble (`baseline`) | 21.8 | |
| Chosen design, two runs | 8.7, 9.0 | Write buffer, then row cache, then Pebble |
| No row cache | 12.1 | |
| No Bloom filters in Pebble | 12.3 | |
| No key filter on the write buffer | 10.3 | A miss searches every run |
| No cgo | 8.8 | No difference, and 0.2 GB more memory |
| L0 threshold 4 | 7.7 | Rejected: writes cost 16.8 µs instead of 12, on nine nodes |
| Use the last level's Bloom filters, which Pebble's `Get` skips | 7.8 | Rejected: at 2 billion keys they take 2.5 GB, so a miss would load a whole filter instead of one block |

The row cache (fastcache, outside the Go heap) is updated when the write buffer drains, off the apply step and once per key. Only tables
that were read since the last drain enter it, so tracking events do not evict bookings, and replicas pay nothing. The price is a cold cache
after a failover, apart from the last 64 to 128 MiB of writes.

About 60% of the remaining time is inside Pebble, where an `IFABSENT` miss visits every L0 sublevel. One filter over all keys would
answer those in a benchmark, but it grows with the number of keys, so it would do nothing at 2 TB. Not built.

## Request IDs

At 90,000 writes/s, 31 million IDs are live, and a new leader needs them at once.

| Design | Lookup of a new ID | CPU per write |
|---|---|---|
| One Pebble key per ID, never expired, which favors it | 13.1 µs | 19.7 µs |
| Blocks of records under ascending keys, with a fingerprint table in memory (chosen) | 0.9 µs | 12.0 µs |

A slot is a 32-bit fingerprint and 32 bits of the log index. A match is checked against the stored block, so a collision costs a read and
never an answer. Free slots bring the 8 bytes to about 12 per ID.

- Loading the table by single inserts took 3.6 s for 7 million IDs, one cache miss each. Listing each shard's slots first brought that to 1.1 s,
  and 31 million load in 4.7 s.
- An insert cost 0.7 µs. Touching each slot in the loop that hashed the IDs gained nothing. Collecting the addresses first and touching them
  in a tight loop halved it.

Expiry follows a clock made of the differences between frame timestamps, each capped at 1 s and none counted across epochs. A wall-clock
jump or a new leader's offset therefore cannot expire IDs early.
