# The leader's garbage collections

## Problem

At 90,000 writes/s, runs of 90 s had a spike every few seconds. The disk was the suspect, but on a quiet machine the slowest 1% of writes spent 12 ms in `network` and 9 ms in
`prefetch`, against 8 in `majority`, and tmpfs had the spikes too. On separate machines each spike lined up with a collection of the leader.

In an execution trace of 25 s, 82% of the time that goroutines waited over 1.5 ms for a thread fell in the nine mark phases of 20 to 32 ms. The leader needs 3.5 of its 6 threads. Marking takes 1.5 more,
and a drain of the write buffer one. Requests assist, lock holders are preempted, and a goroutine stays in a busy thread's queue because the idle ones mark instead of stealing it.

## Each change by itself

One quiet machine, six routers, 1 million bookings, 35 or 45 s. Each row adds one change to the one above. Cells give every run with under 4% steal; the runs are too few to rank close figures.

| Change | A collection every | Mark, ms | p99, ms | Worst 1 s p99, ms | Leader's MiB |
|---|---|---|---|---|---|
| Before | 1 s | 24 to 30 | 36 (90 s) | 115 | 2,200 |
| Values checked by their headers | 1.2 s | 21 to 25 | 39 | 90 | 2,110 |
| A routed batch decoded once, and its arrays pooled: 3.0 KB of garbage a write instead of about 5 | 2.4 s | 25 to 42 | 26, 21, and 148 with a stall of the disk | 37, 34, 377 | 2,130 |
| Collections as rare as the memory limit allows, and started before the runtime would | 5.5 s | 24 to 38 | 22, 19 | 72, 48 | 2,950 |
| 12 threads for each node of `quorate dev`, instead of 6 | 5.5 s | 10 to 15 | 19 | 29 | 2,910 |

Rarer collections improve p99 and the strict share, but not the worst window: only spare threads do that. So a leader needs about three times the cores that it uses on average.

- The schedule replaced the heap ballast of [the event loop](event-loop.md), which gave every node the same headroom whatever it allocated.
- With at least 30 s between collections, a replica took 2,360 MiB instead of 1,050. So the interval is 10 s.
- I expected an early start to end the assists. It left them at 3 ms of 45.

## Not done

Of the remaining garbage, 28% is the pending writes, 18% frames and 17% the batches' bytes. Dependents, lanes, the overlay and replies refer to those for different times, and one missed
reference would be a wrong answer. Reusing them would make collections rarer, but no shorter. Marking took 14 ms of CPU with 300,000 bookings and 40 ms with a million; the
difference is probably Pebble's block cache, which is in the heap without cgo.

## First use of the heap

Touching 1 GiB of new memory took 1.2 to 1.3 s on a shared virtual machine, and 2.0 to 2.8 s with huge pages. A burst after idle made the leader do that for 8 s in a row, partly in its loop. A cycle now ends once
it has added `gc_headroom`, or the size of the live heap, to the resident memory. The faults are the same, but come for about a second at a time. The gain was not measured by itself.
