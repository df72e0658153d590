# F1100: an index was reported as ready after a failed probe

**Found by** a model-written review, and shown with a mock of the leader. It has not been seen on real processes.

**Cause.** Once a build's last write has committed, `index list` sends a query to learn whether the leader has applied it. It took every error but `index_not_ready` for a yes: a timeout, an overload, or a dropped index. `index create` could then return before queries work.

**Fix.** Such an error fails the call, as one of the preceding read does, and a dropped index stays `building`. A fenced table still counts as ready, because its build has committed and a fence refuses every read.

**Test.** `TestIndexIsNotReadyUnlessItsProbeSaysSo`.
