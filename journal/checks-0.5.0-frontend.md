# A model-written check of the frontend's last changes

The model that ran this check wrote none of these changes. It used four cores of a shared machine, and found no lost write or wrong answer, and one wrong test.

## A test that waited for replies that never came

`TestRepliesBehindABlockedCommandGiveWayToOtherUsers` sent 80 reads of 1 MiB behind a blocked `CHANGES` on each of 7 connections, and waited for 512 replies. With `-race` and six copies at once, 4 of 8 runs stalled.
They had 368 to 412 replies and no error, and 4 or 5 readers were in `waitForBlockedReplies`.

**Cause.** `MustPause` can pause a pipeline after 32 requests, which depends on the machine's speed. The connection then has charged replies, and is not read again while the output budget of 256 MiB is exceeded.
That is the intended bound on memory, so the test was wrong.

**Replacement.** The same 560 reads go in pipelines of 7, which the server starts as a whole. The two assertions and the timeout are unchanged. Three things are new:

- A case of 511 reads fills the pool exactly, so the other user's read must revoke a hold. With 560, the heavy user may already have made room by revoking one of its own.
- A connection must close.
- The other user's connection must stay open.

It passed 102 of 102 runs with `-race`, six copies at once, beside the other tests below. Both cases fail if the pool revokes nothing, if it revokes only for the same owner, and if connections do not use it.

## Review

The experiments used `quorate dev` and raw sockets.

| Change | Experiment or reason | Result |
|---|---|---|
| [F791](bugs/f791-stalled-server-misses-timeouts.md) | 1 or 40 clients pipeline 5 to 900 writes and half-close, at once or after 0.1 to 6 s, at a node or a router, also while that is paused | Every command got its reply, and exactly the writes with a receipt existed. All ran, except in the next row |
| | 40 clients with 40 writes each half-close after 0.3 s, while their server is paused | 324 writes at a router and 765 at a node got `REFUSED`. TCP does not tell this from 40 timeouts, and a running server has the same rule. The docs now state it |
| [F790](bugs/f790-router-writes-refusals-separately.md): large read buffers in a router | By reading: a buffer's capacity selects its pool, `growBuffer` and a takeover handle both sizes, and 4 MiB bounds the large ones. Also the paused router above | Holds |
| Flushes of more than 16 replies on other goroutines | By reading: more than 64 already took that path, and `flushMutex` keeps the order | Holds |
| Rows in the encoder's buffer | Each row gets a disjoint slice with a clipped capacity, and the reply is encoded before the next one is decoded. 40 clients pipelined `RANGE` and `GET` over values of 0 bytes to 1 MiB, also around 32 KiB, at a node and a router | 135,432 rows, all equal to what was written |
| [F277](bugs/f277-login-under-former-hash.md), without a leader | Three of five nodes killed, at cluster version 4. A login, a `STALE` read, an `AFTER` read and `status`, at a node, a new router and one of 0.4.0 | All succeed. A node's login takes 1 s directly after the failure, and 1 ms after 3 s. Each router's takes 1 s throughout |
| | Two of three nodes killed, for a minute, with the command lines of both releases | Logins and `status` work. `STALE` reads are refused, also on older connections, because no other node confirms their bound |
| F277, during a fence | Logins, `STALE` reads, `status` and `declare-lost` | All work. A login at a node takes about one round trip to the leader |

With `-race -short` and under that load, the tests of `respserver` passed 6 times, those of `router` 13 times, and those of the other packages in `frontend`, `router` and `metadata/auth` 3 times.

**Not tried.** Half-closes under TLS, a router at five times its capacity, and `declare-lost` after a power loss of the whole cluster.
