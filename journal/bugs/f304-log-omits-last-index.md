# F304: the log overstated a bounded loss record

**Found by** a model-written review.

**How it showed.** For a record with `last_index`, the log said that any write acknowledged after `after_index` was lost, and omitted the bound.

**Fix.** The message has `last_index`. For a record whose bounds can include surviving writes, it refers to `quorate losses`, and so do the warning of `status` and the dashboard's event.

**Test.** `TestLogStatesTheBoundsOfALossRecord` in `internal/control`.
