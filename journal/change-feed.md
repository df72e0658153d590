# The change feed

## Problem

A consumer must see each committed write once, in order, through any node and across failovers and merges.

## Choice

Each node reads its own log up to its store's applied position. Applied entries are never rolled back, so the cursor is a plain log
position and no node keeps consumer state. The store's markers say which entries were aborted and which merged writes were
superseded or repeated, so the feed does not evaluate that a second time. Serving from the leader would have put every consumer's
decompression on the busiest node; it was not built.

[The feed at scale](feed-at-scale.md) has since replaced the scan of every frame by each consumer.

## Cases that a plain scan gets wrong

- **Apply follows the acknowledgement.** `PUT` and then `CHANGES` could miss the write. A page that is not full waits, at most
  500 ms, for the writes already in the local log. Through a replica, 0 of 100 such reads missed, and each took 4 ms on average.
- **The control state can lag the log.** A write to a table that the node cannot name yet looks like one to a dropped table. Table
  IDs only grow, so the page stops before an ID at or above `NextTable`.
- **A rebuild installs the store before it resets the log.** Frames outside the epoch history end the page.
- **A node that is cut off looks idle.** The first version returned empty pages for ever, so a consumer never failed over. A reply
  whose cursor has not moved now needs an answer from the leader.

## A node that cannot serve a cursor

In 0.2.0 the check above ran only when `BLOCK` ended, so a node that was cut off kept a consumer silent for up to five minutes. A node that
reached the leader but applied nothing looked idle for ever. Now one request for the leader's position, twice a second, serves all blocked
consumers. They are refused if it fails, or if the node has not applied that position 4.5 s later. The gateway's own record of a silent leader
would have cost no request, but does not show a stalled apply.

A frozen node refuses nothing. The Go client's probes would find it in 100 ms, but at 25 requests a second for an idle consumer. So it divides
`BLOCK` into commands of 3 s.

| A cursor that precedes the node's log | |
|---|---|
| The node fetches the page from a peer | Not built. It would serve plain RESP and HTTP too, but needs a peer message of 4 MiB and its own flow control |
| The client tries its next address | Not enough: the command line often has one, and a whole client should not leave a good node for its feed |
| **Ask all members at once for one change, and remember who had it** | One search in `feed/cursor`, for the router and the Go client |

The only node with the cursor may be down, so the search advises a reload only after every member has answered.

## Consumers behind a router

2,000 consumers of one 1 MiB change each had a connection to a node. The node encoded 2,000 copies at once, outside every slot, and each move
of the router dialed and sent them all again.

| Option | |
|---|---|
| Merge identical commands | Not built. Distinct cursors or limits defeat it, and a joined read may predate the consumer's own write |
| Only slow the node's replies | Not built. The kernel would still hold up to a page for each connection, and a move would still repeat all |
| **Block in the router; fetch in 32 slots for each user** | One blocked command for each user and table. 200 consumers held 481 to 725 connections before, and under 100 now |
| Give the shared command's page to all who wait | Only up to 16 KiB. Large pages of 1,000 tables would stay in memory while their consumers wait for a turn |

A page above 16 KiB now takes a turn before it is read, and keeps it until it is encoded. The old slots ended before the encoding, and judged an
entry by its compressed size. While unread replies fill half of their budget, the turn includes the sending, so prompt readers wait instead of
being refused. Turns alone left the router at 1.6 to 2.0 of five shared cores, and another user's p99 at 58 to 122 ms. Pacing a user whose
pages wait for each other, at 32 MiB/s per core, gave 0.95 cores and 31 to 41 ms. These are single runs.

## Measured

One Go consumer read a backlog of 435,960 changes of 1 KB in pages of 4 MiB, with `GOMAXPROCS=2`, on a shared, loaded machine. The
guess was that the server's log read would dominate. The consumer was the limit: 36% of its CPU went to growing the reply decoder's
arenas by 25% at a time, with a copy that nothing needed.

| Arena growth | Six passes, in two alternating runs | Changes/s |
|---|---|---|
| `slices.Grow` | 5.1 to 5.7 s | 77,000 to 85,000 |
| Doubling without a copy | 4.1 to 4.5 s | 96,000 to 107,000 |

A consumer requests the next page only after it has decoded the last, so the two sides do not overlap. A faster stream needs one
consumer per table.

## Many consumers of one table

50 consumers of a busy table took 3 cores of their node, and raised other clients' p99 by 2.1 to 2.7 times. They shared the decoded
frames, but each copied and decompressed every value, outside the two read slots. Now the first consumer of a write decompresses it within its
slot, and the others share the result.
The ratio fell to 1.7, 1.9 and 1.7 at `7bf8ece`, which has other changes too. The consumers still take 2.5 cores.

## The user and the expired value

| The user of a write | |
|---|---|
| The name in each entry | Up to 65 bytes per write, on nine nodes |
| A number from the control state | Not built. Dropped users' names must be kept for ever, and released control states need a migration that is equal on every member |
| **Each name once per frame, and its number in the entry** | One byte per entry below 128 users in a frame. An orphan log or an archive reads without a catalog. A frame with one write pays the whole name |

An expiry logs the value that it deletes: a replica applies without reading, and the archive has no store. 2,000 keys of one scan could then be 2 GiB,
so a scan also ends at 2 MiB. A row that expires now costs its size in the log twice. The effect on a mass expiry was not measured.

## Named consumers

| Where the cursor is | |
|---|---|
| The control state | Not built. Each acknowledgement would be a Raft entry, and would invalidate the leader's catalog and its prepared batches |
| A new entry kind | Not built. It needs its own apply, merge, backup and digest code |
| **A row of a hidden table** | A read and a conditional write for each page. Replication, backups and failover need nothing new |

The next request acknowledges a page, so there is no further command, and every `CHANGES` stays repeatable. Only an applied position is saved.
`$` is the end of the leader's log once the node has applied it: the node's own position would repeat writes that were acknowledged before.

## A frozen node

A waiting `CHANGES` asks for one probe each 200 ms, and starts again when the client leaves its node. Time from a SIGSTOP to the next change, in two
trials on a shared machine: 398 and 399 ms for the Go client, 398 and 397 ms for the command line.

go-redis extends its read timeout only for commands that it knows. Ending every `BLOCK` early would break a script that waits once, so only a connection
that names that library gets the early empty page.
