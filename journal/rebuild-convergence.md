# A rebuild that ends caught up, and several sources

## Problem

In [two runs on separate machines](rebuild.md), a wiped node did not catch up under load. All figures here are from one shared machine,
with every process on four cores, unless a row says otherwise.

My first guess was that catch-up is simply too slow. It is not: with three nodes and 22 MB/s of log, the earlier code copied 1.5 GB at a limit of
50 MiB/s, and caught up 15 s later. It failed when anything disturbed its one source.

| Cause | Change | Before | After |
|---|---|---|---|
| Only the source had the log that follows the checkpoint. After 300 ms of its silence the target began another copy | Two other followers pin that log, or else the source. The target waits for a silent holder as long as a copy would take | A pause of 1 s cost a second copy, of 1.9 GB and from the leader | One copy; caught up 12 s after it, with identical replicas |
| A restart of either node lost the pin, and the pin followed the target's applied index | Holders announce their pins, the target renews a silent one, and a pin follows its durable index. A restarted node waits 2 s before it trims | Simulator, restart of the holder: two copies | One |
| The checkpoint kept every replaced file until the end | The source deletes each copied file, and sends tables and new blob files first | Separate machines: released three times, from 5 GB free | Separate machines: under 1 GB pinned while 7.4 of 12.3 GB were copied |
| Each message of a catch-up waited for its own uncached read, and the pacer lost the time of a late wake-up | Reads of 4 MiB run ahead, and the pacer keeps its schedule | Simulator, disk delays up to 100 ms: still behind after 3 times the ideal duration | 1.14 times |
| A replica with a complete log was asked for hints while its store was far behind | It gets no hints and no automatic handover until it has applied the backlog. `status` shows the time left | Found by reading | Tested in the simulator; latency not measured |

If every holder has released the log, the target fetches the difference to a new checkpoint instead of installing a store that no log continues.

Pinning on all followers would be simpler, but every disk would then grow at once. Receiving the log during the copy needs no pin, but a log that is
ahead of its store is a new state for every repair. Neither was built.

## A busy source

On separate, overloaded machines a source delivered only 63 MB/s. Its paced reads and its waits for a processor delayed replies, and the target's window took
that for a queue. Its share of the disk was also 28% beside other tasks, not the intended half.

| MB/s, with two busy loops on the same cores | Run 1 | Run 2 | Run 3 | Run 4 |
|---|---|---|---|---|
| Before | 55 | under 39 | 85 | 84 |
| Only the check's reads are paced, at a share of 56% or more | 91 | not run | not run | not run |
| Also, the window shrinks only if every reply of 200 ms is late | 145 | under 43 | 106 | 97 |

Run 2 was ended after 40 s. With six busy loops the new code copied 31 MB/s. With up to 60 ms of jitter and no queue, the window alone
allowed 29 MB/s, and now over 150 (`TestWindowDoesNotTakeJitterForAQueue`). The leader also prefers, within a group, the source with the least store
pressure, and asks it for no hints. Those two gains were not measured.

## Key ranges from several replicas: built and removed

Commit 2281a20 has it, and 3ebdb33 removes it. Every follower takes a snapshot at the first frame after an agreed time. The target uses those whose position equals
the primary's, requests pages of rows from whichever has the fewest in flight, and writes them to a new database. Other keys differ between replicas, and come from the primary.

At first 39 of 2,000 seeds made no progress: a log without a majority never reaches that frame. With a snapshot after a timeout, none failed. They had
641 rebuilds, but only 39 seeds took a page from a second source. On real processes `verify` found equal rows. The prototype has no rate limit or time left, starts again
after a restart of its target, and was not run against the directed tests.

Five data nodes, 0.9 to 1.0 GB, 2,000 writes/s, three alternating runs. MB/s, until the install:

| Setting | One replica's files, limited to 210 | Key ranges from three |
|---|---|---|
| New store, in the page cache | 185, 203, 200 | 146, 146, 142 |
| The same across a 30 ms round trip | 177, 188, 190 | 129, 110, 119 |
| The same, with the first source's link at 30 MB/s | **30, 30, 30** | 172, 162, 178 |
| 340 blob files (`write_buffer=8MiB`, `block_cache=64MiB`), not in the page cache | 162, 185, 175 | **55, 62, 62** |
| CPU seconds of all nodes in that setting, with the writes' 2 per second | 14, 14, 14 | 51, 48, 47 |

A large store is always in the last state. There a scan costs about five times the CPU of a file copy, on every follower, and each keeps a snapshot for hours.
The four shared cores limited the ranges, so separate machines would narrow the gap in speed, but not in CPU. The files stay.

## What remains

- A source with a slow link, which still keeps up with the log, limits the copy to that link.
- A source that is lost for good during the copy costs the whole copy.
- A target that has a store needs space for two.
- No run on separate machines had finished with this code when this was written.
