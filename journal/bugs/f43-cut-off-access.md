# F43: a node that was cut off served a dropped user without a time limit

**Found by** a model-written review of the journal, whose script read a whole table 240 s after `user drop`.

**Cause.** Local reads, the feed and some reports are authorized by the node's own users, on purpose: they need no leader.

**Fix.** Each data node asks the leader for its state's version once a second. If its own state has not reached such an answer for `access_timeout`, 20 s by
default, it leaves local reads to the leader, and refuses the feed, backups and reports unless the leader answers. The gateway's contact with the leader
would have cost no request, but continues while only the control messages stall. Asking on demand would leave an idle node without a recent answer when a
partition begins.

The login itself is still accepted, since an operator needs one to end an outage. It allows `status`, `history`, `upgrade status`, and changes that other
members check.

**Cost.** A node without a leader stops serving `STALE`, `AFTER` and `AT` reads and `CHANGES` after 20 s, also if the whole cluster has none, and also
in a cluster without users, whose first user is a revocation. An operator who prefers those reads raises the setting.

**Test.** `TestIsolatedNodeEndsEveryAccessWithinItsTimeout` in `tests/outdated`.
