# F905: `--resubmit` dropped a confirmed booking, because the hold that it had replaced expired

**Found by** a model-written test on real processes.

**How it showed.** A lost `PUT` had replaced a row with a `TTL`. After the lift the old row expired, and the resubmission took that for a newer delete.

**Cause.** A tombstone had only the version of its delete. An expiry is newer than a lost write only if the row that it deleted is.

| Option | Verdict |
|---|---|
| Ignore every expiry | Rejected: a lost write would replace a newer row that has expired |
| Expire nothing until the loss is acknowledged | Rejected: no hold would be released for days |
| Keep only the expired row's version | Not enough: a lost `PATCH` that extends the `TTL` needs the value |
| Keep every expired value | Rejected: a table of sessions would grow without limit until the acknowledgement |
| **Keep the version, and the value if the row is from an earlier epoch than its expiry** | Chosen. That covers every row that a lost write has found, and is bounded by the table's size |

A write that needs the value first restores the row with a `TTL` of 1 s, in its own transaction. So the row expires again unless the write prevents that, and the feed shows a put before the second expiry.
A node now applies the leader's log before it judges a condition on an absent key, because a skip has no guard that would reveal an outdated tombstone.

The tombstone's data is local to a node: no digest or backup covers it, and 0.5.0 ignores it. So it needs no cluster version. An expiry that 0.5.0 has applied still counts as a newer delete.

**What remains.** A write is skipped, with that reason, if it needs the value of a resubmitted row that has expired again, or only has an `IF` on an expired row that it does not write.

**Cost.** One read for each expiry on a table with a fence or an unacknowledged loss. Expired values of earlier epochs stay on disk until the acknowledgement.

**Tests.** `TestExpiryAfterTheLossIsNoNewerWrite`, `TestExpiryOfANewerRowKeepsALostWriteOut`, and the [simulator's oracle](../resubmission-oracle.md).
