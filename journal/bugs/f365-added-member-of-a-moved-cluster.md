# F365: a node that was added to a moved cluster stayed `unknown`

**Found by** a model-written run of the manual's procedure for adding a node, on a moved cluster. The fix for [F298](f298-copy-dials-the-original.md) had introduced it.

**How it showed.** The node joined and confirmed writes. But until the other nodes restarted, `status` showed it as `unknown`, `verify` failed with "missing address", and routers could not reach it directly.
The rolling restart waits until every replica is `streaming`, so that procedure could not begin either.

**Cause.** A moved node erased the addresses of each member that its file omits. The transport learned the peer address when that member connected, but calls and routers use the control state's.

**Fix.** A member that has connected from its replicated address keeps its replicated addresses. That is the evidence on which the transport already dialled it.
A node that is cut off during the whole addition uses the addresses from the next change of the control state on.

**Rejected.** Reading the configuration file again would depend on when the operator copies it, which the manual puts after the addition.

**Test.** `TestMovedClusterAddsAMemberWithoutARestart` in `internal/node`. It had checked only that the node confirms a write.
