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

`kvstore/pebble_pins.go` uses the write buffer's `readTracker`, whose waiters share its phases ([F408](bugs/f408-drain-behind-pins.md)). Its test holds a scan open for 300 ms after a compaction,
and checks the stack of each eviction.

One race remains inside Pebble: it releases its mutex between listing the obsolete files and taking that list, and a read that drops another replaced state in that interval takes it instead.

## One slow read stopped its gateway

The sequencer already let other sessions overtake a slow read. But a reply's `Sequenced` was cumulative, and six limits were released by it: the gateway's byte, pipeline
and large windows, the credits, the leader's bound on a stream, and the budget of a router's link.

| Option | Result |
|---|---|
| The gateway releases each call when it is answered, with no new message | Not built. The leader and the link would still count the later batches, and reset the stream at 32 MiB |
| The leader defers the slow request, and the gateway resends it | Not built. Each attempt repeats the read, and occupies another worker |
| Each reply lists all waiting requests | Not built. Under overload the list has tens of thousands of tags, in every reply |
| **Each reply lists the batches that have started or ended waiting** | Chosen. Each waiting request is named at most once, and a wait that ends before the next reply costs nothing |

The leader removes a batch when its own requests are sequenced ([`engine/waiting.go`](../internal/engine/waiting.go)). That alone moves the problem: the slow read's connection keeps sending, and its
calls fill the same limits. So [`gateway/waiting.go`](../internal/gateway/waiting.go) has four more rules. The table shows the slowest call of the other connections during a read of 1.5 s,
in the simulator's `cases_slow_read_test.go`, with each rule removed in turn. With all of them it is 0.9 to 1.3 ms.

| Without | Load | Slowest other call |
|---|---|---|
| The exceptions in the reply | 1,600 reads/s of other connections | 866 ms |
| Half a byte window of their own for the waiting calls | 1,500 pipelined reads behind the slow one | 1,479 ms |
| An equal part of the pipeline window for the other sessions | 300 pipelined reads, beside an interactive client | 1,498 ms |
| Blocking a session whose waiting batches weigh a quarter of the window | 4,000 reads/s behind the slow one; 32 writes of 900 KiB | 1,116 ms; 982 ms |
| The return of a blocked session's credit | The same two | Refused as overload; 1,399 ms |

Two guesses were wrong:

- **Blocking a session that has waiting calls in four batches** also blocked one whose waits were moving. Writes under a table grant wait for a round of 30 ms, and took 38 ms in
  `TestPipelinedWritesUnderATableGrantWaitForOneRound`. The rule now counts the memory that the session keeps on the leader, which was its reason.
- **Returning credit after 100 ms** left the other connections waiting for 181 ms behind the large writes. It now takes one tick of 10 ms. Waiting calls keep their credit
  while the oldest waiting batch changes, because otherwise the credits would not see a queue for the leader's disk.

A gateway asks for the exceptions from cluster version 5 on. Before that, a slow read still stops its gateway. A router of 0.5.0 ran against nodes of 0.4.0, the reverse ran too, and a stream
changed over during `upgrade finalize` under load, all without a failed request or a resend.

## A read job ended with its slowest read

Up to 16 cold rows of all connections [share a job](batched-reads.md). A job per request would give up that saving, and the store's batch cannot return early.
So a shared job reads into copies of its requests, and is split once it has run for 2 ms plus four times the mean duration ([`txn/shared_jobs.go`](../internal/engine/txn/shared_jobs.go)).
A fixed delay would double the reads of an overloaded disk. In the simulator, the other requests of the job took 3.2 ms instead of 1,501.

## The overlay was evicted in one pass

The overlay keeps every write that a waiting read may miss. A read of 1.5 s at 90,000 writes/s keeps 135,000, and evicting those took 20 ms of the leader's loop in a unit test.
A pass now evicts at most 2,048, which took 0.3 to 0.4 ms.

## Real processes

Three nodes and a router ran on tmpfs and four cores of a heavily loaded machine, at 10,000 booking writes/s for 12 s. A patched store made the read of one key take 1.5 s, and one connection read that key
three times. With each of those, eight other connections read a key that was fast but never in memory. No request or answer check failed.

| Build | Worst 1 s p99 of the writes, ms | The eight cold reads, ms |
|---|---|---|
| Before the exceptions | 1,343; 1,360; 1,376; 1,491 | Not run |
| With the exceptions | 17 | Not run |
| With batched reads and stepwise eviction too | 79 | 1,505 to 1,508 |
| With split jobs too | 17; 15; 15; 14; 42; and 1,024 | 5 to 9; and 22 to 114 |

The last figure of each column is one run, during which compilers and tests shared the four cores. Its median was 207 ms, against 2.5 to 3.5 in the others. That was not diagnosed further.
These runs say nothing about the cost in CPU at a high rate.

## Stages

A request had the stage times of its batch, which ended `prefetch` when the batch and all earlier ones were sequenced. [F322](bugs/f322-stages-per-batch.md) has the fix.

## What one slow request still costs others

- **Hints.** The requests in a replica's job wait for the leader's hint timeout, 20 ms plus three times the mean delay.
- **The overlay.** Above about 100,000 writes/s, a read of 2 s keeps more than half of the overlay's budget, by estimate, and the credits then shrink for everyone.
  Refusing the read at that point was considered, but a fast writer would then starve every long range.
- **Large calls.** A waiting one occupies the large window for 100 ms, as one that waits for its scope does.
- **Credit.** A burst behind the slow read that exceeds its user's credit delays that user's other connections, by 10 ms for each window of credit.
- **Many slow requests** are an overloaded disk. A stream has at most 32 batches in the 64 workers, and several blocked sessions can fill the windows.
