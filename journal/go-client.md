# The Go client: what an error means after a resend

## Problem

An error reply speaks for one attempt. The client resends through other nodes, and its caller needs one answer for all attempts.

## Errors after an ambiguous attempt

The gateway passes `CONFLICT` and `ABORTED` through after its own resend, because the leader has discarded that gateway's older
stream. The client cannot copy that rule. Its earlier attempt went through another gateway, which may be paused with the command in
its socket buffer:

1. `ADD s -1 MIN 0 ID x` goes to a2, which pauses.
2. The resend through a3 gets `CONFLICT`: the sailing is full.
3. A cancellation frees capacity. a2 resumes, and `x` commits.

So release 0.1 turned every error after an attempt that may have taken effect into `UNKNOWN`, and a real conflict in flight during a
node failure was reported as unknown. The leader now logs a conflict under its ID, which rules out step 3, so `CONFLICT` is returned.

Any other error still leaves the earlier attempt open. For an ID that it generated, the client sends `CANCEL` and returns the final
outcome. It does not cancel a caller's ID, which the caller may mean to resend. That `CANCEL` carries the write's `SINCE`: without it, a
client that was paused for longer than the retention would hear "cancelled" about a write that had committed.

An attempt that was withdrawn before the writer took it is not ambiguous; one atomic flag decides.

## Where SINCE comes from

| Option | Why not, or why |
|---|---|
| `POSITION` before each write | A second round trip for every write |
| A timer that refreshes it | Traffic from every idle client, and it still trusts the client's clock |
| The highest position seen | Wrong for good once the cluster is restored to an earlier one |
| **The last receipt's position, for 30 s** | No round trip for a busy client, and one for an idle one |

The 30 s are only a hint. The leader refuses a position that is too old, beyond its log or before a fence, and says whether the
answering node made an earlier attempt. If no attempt can have had an effect, the client starts again under a new ID and a new position,
at most three times. So an ID never has two values of `SINCE`. That also replaced the resend without an ID on a fenced table, which
could not be retried.

A caller's own ID gets no `SINCE` from the client: an earlier process may have sent it before any position that this one knows, and a
`SINCE` that is too late would pass a fence that it must not.

`POSITION` uses the connection of the write that needs it, so the command line opens no further one. In 50 runs each on a shared,
loaded machine (rough), process start included: `position` 35 ms, `cancel` 40 ms, `put` 38 ms, `put --id` 48 ms, `get` 43 ms.
The extra round trip is below that noise.

## Connections

One pipelined connection would let an `all` write that waits 2 s delay every other reply. A connection per call would give up
pipelining. The client keeps one per scope and one for reads. Neither alternative was built.

The first version failed over in the caller. A test showed that callers whose deadline was shorter than the reply timeout never left
a silent node: nobody was waiting when the connection timed out. The connection's reader now moves the pool to the next node.

`Connect` first tried each address once, so that a mistyped address fails at once. A command straight after `quorate init` then
failed. It now retries while a node answers that it is not ready.

## Reports from a minority

`status` asked the first address that accepted a connection. On the minority side of a split it said "No leader", and advised a restart of the healthy
majority. `table list` omitted new tables without a sign.

The client now gives its current node 250 ms, then asks every address, and takes the first status with a leader. Other administrative calls choose their node
in the same way with `POSITION`. It does not dial the addresses in a minority's status: the operator chose whom to ask, and gets them printed.

A node calls the state unknown if the members that it cannot reach are a majority by themselves. With exactly half missing there is no leader on either
side, and it names them. A refused connection is not taken for a dead node, since a firewall refuses too. So one survivor of three also says "unknown".

Reachability alone was not enough. In a one-way partition of `quorate dev` the minority's probes are answered, on connections that it opens itself, while no
message of the majority arrives: it said "No leader" again. The answer to a probe now carries the member's epoch and whether a leader answers it, and either
makes the state unknown. Fetching the status through that member would show the leader, but needs a second, authenticated path for requests.

## Measured

500 goroutines, 1 KB puts, `GOMAXPROCS=2`, three local data nodes, on a shared 32-core machine with a load average near 80:
38,900 to 39,900 puts/s at 30 µs of client CPU each (three 2 s runs). It has not been tuned; `quorate bench` has its own generator.
A write whose first address was a partitioned node succeeded through the second after 4.6 s, which is the gateway's hold time.

## The command line

kong's default string mapper passes arguments through JSON, which replaced a key's invalid UTF-8 with U+FFFD and wrote another key
without an error. The command line now registers a mapper that keeps the bytes.

Import commits one transaction at a time, so that what was written is a prefix of the file. Pipelined transactions fail
independently and would leave gaps. On the same loaded machine, 200,000 rows of 1 KB took 9.5 s to import and 5.3 s to export.

## Large pages

Timing snapshots, named consumers and `IFEXISTS` by interface showed no gap of their own. The widest was a page of 10,000 changes: the client copied each of its 200,000 elements out of the reader's
arenas, which the reader then dropped. Such a reply now keeps the arenas, and only the values that a caller gets are copied, so a retained row holds no other. Two alternating runs on a busy machine: 64 and 80 ms before,
50 and 36 ms after. With JSON that is encoded once instead of twice, the command line's CPU time for that page fell from 285 to 314 ms to 226 to 232 ms (three runs of 20).
