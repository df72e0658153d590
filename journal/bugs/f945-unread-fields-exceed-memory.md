# F945: Unread replies with `FIELDS` killed any node

**Found by** a model-written test.

**How it showed.** 200 connections of a read-only user pipelined `GET ... FIELDS` with 64 overlapping pointers into a row of 15 KB, and read nothing. `QUERY` and HTTP did the same. So did unread HTTP pages of control characters, once in three runs.

**Cause.** A reply was charged at the size of its rows. The projection then multiplied that by 64, and JSON's escapes by 6. HTTP charged nothing until it had decompressed and projected the rows.

**Fix.** Both protocols, on nodes and routers, charge an upper bound before they decode. A byte of a row is copied once for each pointer in a chain of prefixes, so pointers that do not overlap count the row once.
HTTP encodes under a [reservation](../memory-reservation.md), and then charges the encoded size. Its encoder writes parts: `encoding/json` allocated 46 bytes for each control character, and kept its buffers in a pool.

A router in a control group of 400 MiB was still killed by those pages, because its heap limit was 400 MiB on any machine. It is now half of such a limit, and rises with the live heap to three quarters. Its queues also shrink below 1 GiB.

**Cost.** An HTTP page above 16 KiB may wait for its turn, and be refused after it was encoded. In three alternating runs on a busy machine, a page of 1,000 rows took 5.2 to 5.8 ms in the handler, against 5.3 to 6.7 for 0.5.0. One row took 43 to 50 µs, against 38 to 45.

**Tests.** `TestProjectionIsNoLargerThanItsEstimate` in `service`, `TestFieldsAreChargedBeforeTheyAreSelected` in `respserver`, and `TestFieldsAreRefusedBeforeTheyAreSelected` and `TestRepliesAllocateNoMoreThanTheyReserve` in `httpapi`. `TestRouterHeapLimitStaysWithinItsControlGroup` in `cli`.
