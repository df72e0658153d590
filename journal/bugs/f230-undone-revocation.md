# F230: a router that caught up denied a read by a revocation that had been undone

**Found by** a model-written test of the clients, on real processes.

**How it showed.** A router was paused while a user's right was revoked and granted again. The user then sent `GET`, and the router resumed. The reply was the final `NOPERM` in 4 of 8 runs.

**Cause.** Each control state with a revocation [ends the waiting reads](../revocation.md) that it denies. A server that catches up applies states that were already replaced when the read arrived. A node has the same code, for RESP, HTTP and `CHANGES`.

**Fix.** The revocation still discards the read's result at once. Before a `NOPERM` is sent, the server asks the leader for its state's version, and repeats the check in a state that includes it.
If the right is back, or no leader answers within 2.5 s, the reply is `REFUSED`. A router gets the leader's state ahead of the reply on its own link; through a replica it needs the version itself.
`NOAUTH` needs no confirmation, because a password's hash never returns.

**Rejected.** `REFUSED` for every such read is simpler, but would take the `NOPERM` from programs in the ordinary case. Letting the read continue would need its reply held until the confirmation.

**Cost.** One round trip before the error.

**Tests.** `TestUndoneRevocationDeniesNoWaitingRead` and `TestRevocationEndsWaitingReads` in `respserver`, and `TestRouterThatCatchesUpDeniesNoReadByAnUndoneRevocation` in `tests/outdated`. The original script gave no `NOPERM` in 16 runs.
