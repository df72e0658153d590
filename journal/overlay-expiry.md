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

## The whole cluster

Three nodes and six routers on tmpfs, on a 32-core machine that ran nothing else. `bench --keys 300000 --connections 600 --processes 6 --pipeline 16 --duration 8s`, alternated. The loop was always busy.

| | 1,000 writes/s | Steal |
|---|---|---|
| Before | 294, 314, 332 | 0.5%, 9.5%, 5.5% |
| After, with [reads by received frames](reads-by-frames.md#a-frame-counts-on-receipt) | 398, 338, 316 | 0.3%, 5%, 7.6% |

**These runs do not establish a gain.** At equal steal it is about 2%, and the first run had a stall of 200 ms. In profiles, a pass took 2.3 µs a write at 398,000/s, against 2.4 at 374,000/s on an earlier machine.
The aims of 500,000 writes/s and 2 µs are **missed**.

## What stands in the way

At 398,000/s the sequencer takes 1.5 of the 2.3 µs, the tracker 0.24, and the replies 0.18. The eviction no longer shows. A write still touches about 40 lines that another core has written, and the work between them is spread over some 60 functions.
The machine had 24 of its 32 cores busy, so 500,000/s would need 30.

Two designs could halve the loop's time, and neither was built:

- **Validation instead of evaluation.** Preparation would complete the entry, and the loop would read one line of hashes for each request, and evaluate only those that hit the overlay. By estimate, a third of the booking writes hit it.
- **The tracker and the replies on a second thread.** The sequencer reads each write's state and adds its dependents, so both would need a protocol that the simulator can drive.
