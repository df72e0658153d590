# Can the credits replace the gateway's windows?

**Problem.** The gateway has a byte window, a window for large calls, one for pipelines, one for a failover's backlog, and a rate for expensive calls, all beside the leader's credits. One rule would be simpler.
The windows were also suspected of the main job's tail, whose largest stage is `earlier_requests`.

## The tail is not theirs

`earlier_requests` is no queue. It is the `GET` with which an amendment starts, and a fifth of the writes are amendments. So the slowest 1% are almost all amendments, and **the p99 is two round trips**.
A temporary build switched each limit off. On a quiet 32-core machine, at 90,000 writes/s through six routers, in runs of 5 s:

| Routers | p50, ms | p99, ms | `earlier_requests` in the slowest 1%, ms |
|---|---|---|---|
| With all limits | 4.7, 5.0 | 12.5, 15.6 | 4.8 in the first run |
| With only the credits | 5.2 | 14.1 | 5.0 |

## Each limit by itself

`quorate bench interference --routers 1` with three nodes, on four cores of a shared machine. Each cell is another user's p99 in ms without and with the flood, from one run, so only large ratios count.

| Limit | Flood | With the limit | Without it |
|---|---|---|---|
| Pipelines | 10 connections of 1,000 `ADD`s | 7, 21 | 11, 274 |
| Large calls | `GET` of 1 MiB | 10, 14 | 9, 178 |
| | `RANGE` of 3 MiB | 5, 19 | 54, 4,063 |
| | `PUT` of 1 MiB | 8, 35 | 54, 664 |
| Rate of expensive calls | `TXN` of 1,000 `PUT`s | 34, 98, without the large window | 53, 307 |
| Bytes | The first two floods | As above | 45, 53; 37, 34 |

The byte window gains no latency. It keeps a stream below the 32 MiB at which the leader resets it. The backlog's window has [its own measurements](failover-backlog.md).

**Decision: they stay.** The credits bound a user's backlog at 200 ms of work, so that a burst is not refused. The windows decide in which order that backlog leaves, so that another client finds only a few
milliseconds of it ahead. No single amount can be both. One window for large calls and pipelines together was not built: a pipeline leaves its window when it is sequenced, and a large read only when its reply has crossed the link.

## Where one connection still delayed another

The experiment found two such paths, and both are fixed.

- **Small reads waited for turns of the large window** ([F625](bugs/f625-turns-by-connection.md)), each for one turn of every connection with large calls. They no longer do, and users take turns before their connections do.
- **Replies were written in groups of 16 connections, whatever their size.** So decompressing and encrypting one page delayed 15 other connections. A small reply that released a large one behind it, or that met a running flush,
  stopped the whole loop. A connection with more than 16 KiB to write now gets its own goroutine. This was found by reading, and `TestLargeReplyDelaysNoOtherConnection` shows all three cases. Its gain is below the noise of the runs above.

What remains: all users of a router share one TCP connection to the leader, so a small reply can wait for one large one, of at most 4 MiB. And a large call waits for a turn of each of its own user's connections that have large calls.
