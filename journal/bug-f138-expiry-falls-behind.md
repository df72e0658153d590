# F138: the expiry fell behind when commits became slower

**Found by** a model-written test of the fix of [F57](bug-f57-internal-writes-on-slow-links.md), which caused it. No release has it.

**How it showed.** Under 1,000 writes a second with `TTL 1`, 100 ms more of commit latency left rows readable for up to 12 s.

**Cause.** The batch's size was charged with all latency beyond the shortest ever seen. Near 100 ms it never fell to the smallest size, the only one that renewed that base.

**Fix.** A scan may always delete as many bytes as clients have given a TTL since the last one; only the rest is sized and followed by a pause. And after three delayed batches in a row, the smallest one measures the base again.

**Cost.** On a link that limits it, a mass expiry starts again from a small batch after every few, and so takes longer.

**Tests.** `TestExpiryKeepsUpWhenCommitsBecomeSlower` (simulator), and `TestBatchSizeFollowsTheBandwidthAtAnyRoundTrip`.
