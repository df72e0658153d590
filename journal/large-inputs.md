# Large inputs and floods

## Problem

Every queue was bounded by the size of its *requests*. A read is a small request with a reply of up to 4 MiB, and a transaction of
1,000 small operations or a new inline scope is a small request with a large cost. `tests/interfacebench` floods one node while other
clients measure their latency. All figures are from a shared machine (load average 30 to 130), with three data nodes of 4 cores, in
single runs unless a range is given. [Later figures](measurement-log.md#earlier-interfaces) are in the measurement log.

32 connections that pipelined `GET`s of 1 MiB stopped the cluster. The leader read 4 GB at once, far more than the transport's 48 MiB
queue holds, and a gap in the replies makes a gateway resend everything. Three alternating runs of 3 s:

| | Served/s | Longest small `GET` | Leader MiB | Elections |
|---|---|---|---|---|
| Before | 29, 12, 79 | unanswered in 3 s | 4,767, 5,201, 5,782 | 3, 3, 0 |
| After | 925, 868, 787 | 64, 80, 89 ms | 565, 553, 570 | 0, 0, 0 |

The later build also has value compression and other work of the same hour.

## Reply allowances

The size of a reply is unknown until the leader has read it. Only the last of these options was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Credits for reply bytes, so the leader pauses the stream | Bounds memory, but every client of that gateway waits behind 4 GB |
| Reserve the worst case for each read | 16 `GET`s in flight per gateway: 530/s across a 30 ms link |
| Predict from the connection's history, without enforcement | Connections that switch to large values together still overflow |
| **Reserve an allowance, and defer a read that exceeds it** | Costs a round trip for the first large reply |

A read starts with 16 KiB, or 1.5 times its connection's recent replies. Allowances count in the gateway's windows, and a call above
128 KiB takes a bulk queue. Bulk queues are per connection and served round-robin, within 8 MiB. Local reads use the same mechanism.

A deferred read must not observe a later write of its pipeline. So the leader discards that session's requests until a batch shows
that the gateway has seen the deferral, and the gateway resends them in order. A count in each batch is the acknowledgement, so the
leader keeps nothing for connections that have closed. The simulator draws allowances of 1 and 100 bytes; without the discard, 41 of
200 seeds fail the session order check.

## Each further change

| Change | Flood | Before | After |
|---|---|---|---|
| Operations weigh 1 KiB each | 1,000-`PUT` transactions | other `PUT`s 530 ms | 12 ms |
| New scope text weighs as a large call, and is compiled once, not twice | distinct inline scopes | other `PUT`s 171 ms; 10,900 served/s | 12 ms; 2,900 served/s |
| Large reads wait while their connection has unsent replies | `GET STALE` of 1 MiB | 976 refusals/s, 1,885 MiB | none, 817 MiB |
| Four `CHANGES` pages grow at once, not all | 1,000 consumers | 1 page/s, 3,462 MiB | 55 pages/s, 1,406 MiB |
| HTTP replies share the output budget, have a write timeout and use half of the cores | 500 clients that never read | no bound in the code | 670 to 1,390 MiB |
| Values bypass `json.Marshaler`, whose output `encoding/json` parses again | export of 100 MiB | 1.5 to 1.7 s | 0.8 to 0.9 s |
| Strings without escapes are copied | import of 500,000 rows | 10.2 to 10.6 s | 7.7 to 8.3 s |
| Expiry resumes from a cursor | 500,000 keys | 28 to 30 s, then 41 to 48% of a core | 5.4 to 6.0 s, then 5% |

Expiry was quadratic: each scan for 2,000 keys passed all the keys that it had already deleted. At 17,000 keys/s it was slower than
the write load. A write that is applied late can lie behind the cursor, so scans restart after 100 times the last restart's duration.

## The same inputs through a router

Single runs of 3 s, with three data nodes, a router, the main job and the input on five cores of a busy machine.

| Input | Found | Change | After |
|---|---|---|---|
| 18,000 idle HTTP connections | The router never closed one that it had replaced, so both listeners waited for a descriptor: new clients for over 5 s | Close it, as a node does | |
| 18,000 incomplete HTTP headers | 686 MiB, and 3.2 cores | At most 2,048 or 4,096 connections; replace the oldest | 363 and 421 MiB, but health checks were closed before their request |
| | | The same, but none younger than 400 ms | The accept backlog overflowed, so that a dial took seconds |
| | | At most 2,048 that have sent a byte; replace the oldest, at once or after 100 ms | 700 MiB, and over 11,000 errors of the main job |
| | | **Read beyond 2 KiB in 256 slots** | No error, but still 666 MiB and 2.9 cores: unsolved |
| 80 incomplete 8 MiB commands; 1,000 refused 1 MB `ADMIN` arguments | Neither meets the commit path's backpressure: other users' p99 122 and 295 ms | Pace each user's large commands at 32 MiB/s per core | 22 to 25 ms; but 496 ms for the 1,000, which is unsolved |
| 100,000 held `AWAIT`s | On starved cores, each move resent 45,000. Their earlier attempts filled the user's share at the leader, the refusals became a flood, and the main job was refused too | A pool with 8,000 unanswered calls moves at most every 10 s, while its node reports a leader | No error on cores of its own, where one run before had none either. p99 299 ms |

The last change only makes that rarer: a move still leaves the earlier attempts at the leader until their timeout.

That first pass (commit 01e3df5, load average 100 to 270) missed the p99 target on 13 of 32 inputs, and the memory target on two.

### With the input on its own cores

Single runs of 3 s. The servers had 7 or 8 cores, the main job 1 or 2, and the input 2. The disk was shared, and stalled some runs
without any input for 400 ms. The "before" runs also shared their cores with builds. Only afterwards did it turn out that every
server had inherited `GOMAXPROCS=2` from the tool's two cores.

| Input | Cause | Change | p99 ms; router MiB, before | After |
|---|---|---|---|---|
| 18,000 incomplete HTTP headers | Each connection's stack and buffers in `net/http` took the router beyond its memory limit | A gate passes only whole requests, one for each connection | 16,382 errors; 713 | No error, 141 to 260; 398 to 417 |
| 18,000 incomplete small bodies | The same | The same | 7,799 and an election; 643 | 36, 47; 269, 264 |
| 18,000 scrapers (new) | Refused beyond 450 waiters, they reconnected at once | The gate passes 1,000 requests a second | 762, 647; 264, 257 | 20, 18; 286, 316 |
| 1,000 `ADMIN` arguments of 1 MB | All buffers grew in turn, filled the input budget and replaced each other. Half of the router's CPU time then discarded their input, unpaced and 1 KiB at a time | Wait once, then grow to the declared size; pace the discarding | 664, 320; 427, 401 | 18, 5.8; 202, 353 |
| 1,000 commands of 1,000 arguments (new) | No size is declared, so they still grew in turn | A user's new commands wait behind the started ones | 999; 602 | 11, 2.9; 193, 225 |

The guess for the `ADMIN` arguments was garbage from copies, or the polling in `Hold.Resize`. The profile gave each about 5 to 8%.

The final pass (commit bc7fac3) had no error and no election, at most 429 MiB, and 8 misses of 36. These remain:

- **Incomplete HTTP requests** exceed the descriptors, so thousands a second replace each other. The profile shows assists of the garbage
  collector, which scans 15,000 stacks. Separate cores for the router changed nothing (209 ms).
- **Large pages** gave 42 to 56 ms against 5 to 6, with both of the router's threads busy. Earlier runs of the same inputs gave 22 to 51 ms at about one
  core. Not profiled. The busy table (2.2 times), slow readers of 1 MiB (2.5) and idle consumers (98 ms, at idle CPU use) were not repeated.
- **18,000 connections of one user** gave 23 ms in that pass, but 56 to 90 ms in four earlier runs. In two of them another user's first login
  was closed: its password hash takes about as long as the 100 ms for which an unidentified connection is protected.
- **100,000 held `AWAIT`s** gave 12 and 8 ms, so the 299 ms came from starved cores. The first of those runs had an election, of unknown cause.
  A move still leaves the earlier attempts at the leader.

### Relay connections

A test saw 103 to 116 connections to the nodes, where a user's slots allow about 50. The slots bound only the connections in use. Idle ones
stayed for 5 s, so each move left a full set, and each `ADMIN` change, which never reuses one, left another: 46 after 40 changes in sequence.
A new connection now replaces an idle one, so a pool never has more than it has used at once.

## Ranges over the overlay

One write that waits 2 s for its abort holds back the commit index, and the overlay grows to 100,000 writes or more.
`BenchmarkRangeOverUnappliedWrites` reads 10 rows with 200,000 unapplied keys. Three alternating runs:

| Index | Keys inside the span | Keys outside it, first 2,000 ranges |
|---|---|---|
| A B-tree that ranges fill, merging the whole span (commit 9e15dc3) | 428 to 531 ms | 2.6 to 2.9 ms |
| **Sorted runs of 4,096 keys, merging up to the limit** | 0.29 to 0.37 ms | 0.29 to 0.40 ms |

The gain inside the span comes from stopping at the limit, which a B-tree could also do. Runs are cheaper to build, and eviction
drops a whole run where the tree deletes key by key.

A `RANGE LIMIT 10` directly after deleting 900 keys returned no rows and a cursor, because it had prefetched 16 spare rows. That is
valid, but surprising for a table used as a queue. A short page is now deferred too, and the spare rows grow with the allowance.

## Wrong guesses

- **A deadlock.** The first congestion rule counted every unsent reply of a connection. `STALE` reads complete out of order, so later
  replies could hold back the very read that they waited for. Three measurements passed with plausible throughput before one showed
  92 reads/s. Replies now count only while the pipeline's first command is answered.
- Limiting the reads was expected to be enough. Encoding is slower than reading, so replies then piled up in front of the encoder.
- `CHANGES` seemed to serve 10 pages/s with pauses of seconds, and the order of pipelined pages was blamed. The measuring tool was
  the bottleneck: it decoded every reply on 1,000 connections.

## Conformance

Each command, option, reply field, limit and scope form of the public interface was driven by hand through `redis-cli`, with samples
through `curl` and the command line. So were 30 ms between groups, a fence with `declare-lost`, 30 data nodes in 5 groups, 1,024
tables, and malformed RESP. The one mismatch was the limit on scope text: 4,096 bytes in the manual and the gateway, 2,048 in the
parser. It is now one constant.
