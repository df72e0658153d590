# F298: a copy of a cluster refuted the disks of the original

**Found by** a model-written test on real processes. It was new in 0.4.0.

**How it showed.** The data directories of three stopped nodes were copied, and started at other ports beside the original. The copy's configuration named no address of the original.
When a node of the copy was down, its peers reached the original's node of that name. Their later stamps refuted the original's disks, which lost its leader and set files aside.

**Cause.** Since [F185](f185-readded-name-after-wipe.md), a node dialled a member's replicated address whenever the configured one failed. A copy has the original's replicated addresses, cluster ID and certificates.

Reading the other users of those addresses showed three more routes from a copy to the original:

| Route | Effect |
|---|---|
| A member that the copy's file omits, such as the witness, is dialled at its replicated address | As above |
| Routers, the Go client's search for a cursor and the archiver take client addresses from the control state | A router of the copy links to the original's leader |
| The copy's file keeps an address of the original by mistake | As above |

## Fix

- The second address is deleted. It existed only for a name that was added again at another address, which [F259](f259-removed-machine-without-an-address.md) now refuses.
- A node whose file has another peer address for any member does not trust the replicated ones (`node/addresses.go`). It replaces them in each state that leaves the control plane, so every consumer is covered at once.
  It dials a member that the file omits only after that member has connected, which the original never does. A node that is added to a moved cluster does.
- A link's handshake states the address at which its node really is. The acceptor refuses one that is neither the replicated address nor the one that it dials.

The first two are on the copy's side, so they also protect an original of release 0.4.0, as when an upgrade is tried on a copy. Nothing protects an original from a copy that runs 0.4.0, whose handshakes equal the original's.

| Rejected option | Against |
|---|---|
| Use the replicated address only if this node is itself at its own | A node that is added to the copy is, and would dial the original |
| Only the acceptor's check | An original of 0.4.0 has none, and an acceptor cannot judge a member that it does not know |
| Trust the addresses of members that appear while the process runs | A copied disk that lags learns of the original's newest member in that way |
| Give a moved cluster a new ID | A node cannot tell a move from a copy, and the ID would have to change on all nodes at once |
| On a mismatch, dial back and compare a process token | It would permit a rolling change of addresses, which the manual has never offered, and puts a dial inside a handshake |

**Cost.** Nodes whose files disagree on a peer address refuse each other's links, unless it is the replicated one. So addresses change only while all nodes are stopped, or by adding a node under a new name.

A later check found three gaps: [F363](f363-former-machines-refute-a-moved-cluster.md), [F364](f364-router-of-a-copy-writes-to-the-original.md) and [F365](f365-added-member-of-a-moved-cluster.md).

**Tests.** `TestCopyNeitherDialsNorNamesAnAddressOfTheOriginal`, `TestOriginalRefusesTheLinksOfACopy` and `TestMovedClusterAddsAMemberWithoutARestart` in `internal/node`.
