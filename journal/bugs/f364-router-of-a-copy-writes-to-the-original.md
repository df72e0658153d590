# F364: a router of a copy wrote to the original

**Found by** a model-written check of the fix for [F298](f298-copy-dials-the-original.md), on real processes.

**How it showed.** A cluster of one node has its peer address on loopback, so its copy on another machine changes only the client address. A router that was given the copy's address linked to the original.
At cluster version 4, as when an upgrade is tried on a copy, its `PUT` overwrote the original's row. At version 5 the epochs differ, and the router refused every request.

**Cause.** A node recognized a move or a copy only by a peer address. Otherwise it passed on the replicated client addresses, which are the original's.

**Fix.** A node's own client address counts too, and it then uses the file's client and HTTP addresses for every member that the file lists.

**Rejected.** Comparing every member's client address would misjudge a running node whose file predates the return of a removed name with another client address. That node would then pass on the outdated one.

**Test.** `TestCopyWithTheSamePeerAddressNamesItsOwnClientAddress` in `internal/node`.
