# A slow request

Model-written, as are its tests.

At 90,000 writes/s on tmpfs, five of seven runs of 0.4.0 had a second in which one router's clients waited for 0.3 to 1.6 s.
An execution trace showed two faults, and each is fixed separately: one read was slow, and that read stopped its whole router.

## A read inherited Pebble's cache eviction

The goroutine that drops the last reference to a replaced Pebble version evicts the obsolete files' blocks from the cache, and yields after every five.
A read that overlaps the end of a compaction is that goroutine. A read worker is locked to its thread, so each yield is a thread handoff:
one read took 1,405 ms, with 11,014 yields. Reads performed 4 of the leader's 8 large evictions.

| Option | Result |
|---|---|
| Pin the old version with an iterator, and close that 250 ms after the compaction | No stall in 7 of 7 runs, and 0 of 18 evictions on a read. A read that takes over 250 ms still inherits one |
| Let a read close its iterator in the background if a compaction has ended meanwhile | Not built. The compaction can end between that check and the close |
| Disable file deletion except on a background goroutine | Pebble 2.1.7 does not export that |
| **Pin the old version, and close the pin once the earlier reads have ended** | Chosen. It needs no timer, and files are removed a few milliseconds later instead of 250 |

`kvstore/pebble_pins.go` uses the write buffer's `readTracker`, which now admits several waiters in turn. Its test holds a scan open for 300 ms after a compaction,
and checks the stack of each eviction.

One race remains inside Pebble: it releases its mutex between listing the obsolete files and taking that list, and a read that drops another replaced state in that interval takes it instead.
