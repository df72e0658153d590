# F322: one cold key made its whole batch seem to wait in `prefetch`

**Cause.** The leader kept one record of times for each request batch. Its `prefetch` ended when that batch and all earlier ones of the stream were sequenced, although the other
requests had been sequenced and often answered long before. Their whole time in the leader was then charged to `prefetch`.

**Fix.** The times from `sequence` on belong to the stream's *turn* in the sequencer. A request has the turn that admitted its batch, unless it has waited. Only then does it get
an entry in a map, until its response leaves. The reply's format is unchanged, because its runs already describe any group of consecutive responses.

**Rejected.** A record for every request would cost the leader's loop a clock reading and a map entry for each write.

**Tests.** `TestLateRequestHasItsOwnStages` (`internal/codec/stages`) and `TestOnlyTheSlowRequestHasWaitedInPrefetch` (`internal/verify/sim`), both model-written.
