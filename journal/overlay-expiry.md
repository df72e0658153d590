# The overlay's links expire by number

**Problem.** Three nodes and six routers stopped at 344,000 and 374,000 writes/s on a quiet 32-core machine. The leader's loop was always busy, at 2.6 µs a write, and 10 cores were idle.
No function stood out. Counted from the structures, a write made the loop touch about 52 cache lines, of which the eviction touched 14 for the second time.

**Method.** [Single runs of `BenchmarkLeaderLoop`](sequencer-cache-misses.md) differ by a factor of 1.6 on a shared machine. Variants that run *at the same time* on the same four cores differ by about 3% from run to run, and all of them lose their caches as in a cluster.
The figures below are from such runs, in ns of the loop's CPU time for a write, by `perf record`. The benchmark now has the routers' reply path and the telemetry.

## What changed

| Change | Before | After |
|---|---|---|
| Links live in a ring and refer to each other by number, so an expiry touches no bucket. A record of 48 bytes replaces the write in the eviction | Eviction 255; logging 300 | 60; 365 |
| The tracker prefetches for receipts, and a reply's array ahead of its end, which grows from its pool | Tracker 360 | 297 |
| Those two together, with two maps that most writes now skip | 2,517; 2,467; 2,368 | 2,310; 2,199; 2,182 |
| `PREFETCHW` for every prefetch. The product has it only for what the loop writes | 2,310; 2,199; 2,182 | 2,177; 1,878; 2,121 |

A pending write also shrank from 704 to 640 bytes, and a transaction needs one allocation less. Each pass no longer builds the topology, which was 2% of the loop on separate machines.

## What failed

| Attempt | Result |
|---|---|
| Three more stages of prefetches for a hot key: its link, its write and owner, and both keys' bytes | The evaluation fell by 170 ns, and the prefetches rose by 250 |
| Buckets that follow the load, from 32,768 up | With 1.5 links for each bucket, the filters saturated: 140 ns more for each write |
| A second number that skips a hot key's links | Each insertion then reads the newest link, which cost 60 ns more than it saved |
| `PREFETCHT1`; prefetching the ring; leaving the batch's arrays to the hardware | No gain |

The wrong guess was that a miss which is prefetched is free. The prefetch instructions themselves are the largest item of the profile, at about 10 ns a line, because a core has a limited number of misses in flight. Only fewer lines help.
