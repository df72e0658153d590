# F138: the expiry fell behind when commits became slower

**Found by** a model-written test of the fix of [F57](f57-internal-writes-on-slow-links.md), which caused it. No release has it.

**How it showed.** Under 1,000 writes a second with `TTL 1`, 100 ms more of commit latency left rows readable for up to 12 s.

**Cause.** The batch's size was charged with all latency beyond the shortest ever seen. Near 100 ms it never fell to the smallest size, the only one that renewed that base.

**Fix.** The smallest batch measures the base again after a delayed one. The first version did so only after three, and let a scan always delete as many bytes as clients had given a TTL. That caused [F146](f146-expiry-credit-fills-link.md), whose entry has the present design and its cost.

**Tests.** `TestExpiryKeepsUpWhenCommitsBecomeSlower` (simulator), and `TestBatchSizeFollowsTheBandwidthAtAnyRoundTrip`.
