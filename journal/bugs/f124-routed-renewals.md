# F124: a router refused a burst of renewals

**Found by** a model-written test of the [fix of F32](f32-live-snapshot-lost.md), which caused it: 6,701 of 12,000 renewals were refused after 10 s.

**Cause.** Every renewal was relayed, in the eight slots that a user has for relayed commands.

**Fix.** A renewal goes to the leader with the user's batches, as before. Only a `LOST` one is relayed. All 12,000 then succeeded in 5.2 s, on a loaded machine.

**Cost.** Under a leader that lacks the snapshot, the limit remains.

**Test.** `TestOnlyALostRenewalIsRelayed` in `internal/router`.
