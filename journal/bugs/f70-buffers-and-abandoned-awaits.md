# F70: read buffers of waiting connections, and `AWAIT`s after a move

**Found** by reading [client-limits.md](../client-limits.md) and [large-inputs.md](../large-inputs.md), which list both as left over. Neither was run on real processes.

| What | Cause | Fix |
|---|---|---|
| Each connection that waited behind its own commands kept 128 KiB: 2.1 GiB for 17,400 | A buffer enters the input budget only once a command in it is incomplete | A node has 512 such buffers in use at most. Further readers get a router's 8 KiB |
| Each move of a router left its waiting requests at the leader, where they counted toward the user beside their resends | Nothing linked a waiter to its stream | Each stream lists its waiters. When it is replaced or expires, the leader drops them, 768 in a pass |

Charging the buffers to the input budget was rejected: that budget closes connections, and would have closed healthy ones during every failover with more than 4,096 waiting.
A write stays when its stream ends; only what logs nothing is dropped.

**Cost.** A list element for each waiter. More system calls for long pipelines while over 512 connections of a node are being read or wait.

**Tests.** `TestBuffersOfWaitingReadersAreBounded`, `TestReplacedStreamLeavesNoWaiters`.
