# F141: a new gateway's pipelines were deferred one write at a time

**Found by** a model-written test of the fix of F133, which had caused it. No release had it.

**How it showed.** After a leader had refused 200,000 writes, a router's takeover stalled pipelines for 10 s, and about 2,300 first attempts got `UNKNOWN`.

**Cause.** A gateway's first writes claim no knowledge, so that leader deferred most of them. A deferral renewed only its own write, and the next one of the pipeline was deferred in turn.

**Fix.** A deferral renews the session's later writes too. Each renewal is checked when the write is sent, by the same rule: its client is still connected, and it has not been held.
The same case then had no error in 357,000 writes, and its slowest pipeline took 0.38 s (one run).

**Test.** `TestOneDeferralRenewsThePipelineBehindIt` (`internal/gateway`).
