# F902: with two data nodes, `--resubmit` committed a request a second time

**Found by** a model-written test on real processes.

**How it showed.** One of two data nodes served alone and rolled back. Its fence covered `events`, but it had also lost an `ADD` on `bookings`. The client resent that write with its `ID` and `SINCE`, and it committed.
A paused router then reported the lost write. Once the ID was forgotten, `--resubmit` added the amount again.

**Cause.** The leader [flagged](f21-resubmit-after-final-outcome.md) every ID that was reported during a fence as unused, since a fence refuses resends. It refuses only those that use its tables.

| Option | Verdict |
|---|---|
| Never trust the fence, only the remembered IDs | Rejected: a report that is 15 minutes late could no longer be resubmitted on any cluster |
| Put the tables into the ID's row | Rejected: routers of 0.5.0 send no such row |
| **Trust a fence only if it covers every table that can have lost a write, or if the reported record uses one of its tables** | Chosen. The leader decodes the record from the report's transaction, so a gateway no longer ends one between an ID and its record |

**Cost.** On two data nodes, a write of over 512 KiB is flagged only while the IDs since the loss are remembered. Otherwise it is skipped, with that reason.

**Tests.** `TestFenceFlagsOnlyTheIDsWhoseResendsItRefuses` (`internal/engine/txn`). The simulator's oracle had demanded the flag for such writes, and now demands it only for those that use a fenced table.
