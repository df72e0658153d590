# F408: the write buffer's drain queued behind every compaction's pin

**Found by** a model-written review of [the version pins](../slow-requests.md). No release had this bug.

**Cause.** `readTracker` admitted one waiter at a time, and each waited for the reads in progress at its own turn. Before the pins, the drain was the only waiter.
With them, each compaction added one. While long reads overlap, such as ranges over tombstones or reads of a slow disk, the drain therefore waited for one read per
queued pin, and the store's writes waited for the drain. The queued pins also kept their obsolete files.

A store with a write buffer of 4 MiB took writes of 500 bytes for 20 s, in memory, while four goroutines stayed in the tracker for 100 ms at a time.
Each row has one run without and one with the value log, on two busy cores.

| Waiters | Writes | Slowest write, ms |
|---|---|---|
| In turn | 527,000; 533,000 | 1,501; 2,045 |
| Sharing the phases | 1,083,000; 1,095,000 | 166; 171 |

| Option | Verdict |
|---|---|
| A second tracker for the pins | Rejected: every read would pay for two, and the pins would still queue |
| One goroutine that closes all pending pins | Rejected: more state, and the drain would still wait for its turn |
| **Number the phases, and let any waiter advance them** | Chosen. It deletes the mutex, and a waiter waits for at most two reads in series |

**Test.** `TestWaitersDoNotQueueBehindEachOther` in `kvstore`. Without the fix it hangs, because its simulated clock stands still while a goroutine waits for a mutex.
