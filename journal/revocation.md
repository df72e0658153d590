# Ending access at once

**Problem.** Rights were checked once, against the connected node's copy of the control state. A blocked `CHANGES` kept delivering rows to
a dropped user. And a node that was paused or cut off has an old copy: when it returns, the log may arrive before the revocation does.

| Path | Check |
|---|---|
| Through the leader | Each request carries a hash of the user's password hash, and the leader checks it and the rights. The salt makes it differ for a user who is created again |
| The feed and local reads | A replica accepts no frame or checkpoint before its control state has the source's last revocation. The reply is checked after the read |
| Waiting reads | A revocation replaces their replies, with `NOPERM` [once it is confirmed](bugs/f230-undone-revocation.md). A write keeps its own, which alone is true |
| `ADMIN` | It first asks the leader for its state's version, and waits for that version. Without an answer it proceeds, so a change also names its author, whom the control group checks as it applies it |

The author came later. A model-written check dropped an administrator while its node was partitioned, sent `table.drop` there, and healed
the partition after 5 s. The node had stopped asking the leader, the command was still queued, and the table was dropped.

**Rejected.** Asking the leader before each local read defeats `STALE`. Logging revocations as entries changes the log's format, and apply would
have to wait for the control plane. A version in the replicated state would differ between members after an upgrade, depending on where each
one's snapshot ends; so each engine derives its own from the views that it sees.

**Price.** A replica that hears the write leader but not the controller stops replicating at a revocation, as it does at a new dictionary.
Grants and new users cause no wait. A revoked read's call stays in the gateway, linked to its connection's later calls, so that
connection recycles no command until the call ends.

**A cut-off node** serves `STALE` reads, the feed and an open backup from data that preceded the revocation, [for 20 s](bugs/f43-cut-off-access.md).
Later tests showed that the author must also reach [the leader](bugs/f41-revoked-administrator.md), and that such a node must not [deny](bugs/f30-false-denials.md).

**`LOSSES`** had the same fault: a partitioned node answered with an empty list. It uses the same wait for the leader's version, which the
leader confirms as it does a read. That kept the list's encoding out of the protocol between nodes.
