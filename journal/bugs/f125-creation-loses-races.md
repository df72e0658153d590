# F125: a consumer's creation lost 16 races and was refused

**Found by** `TestConsumersAreAuthorizedAndBounded`, once, on a loaded machine. Three nodes created consumers at the same time, and one got `REFUSED` for its first.

**Cause.** Every creation rewrites one key, so that two cannot take the last free slot. Its conflicts counted toward the 16 attempts of any change.

**Fix.** Such a conflict means that another creation has succeeded, so it is repeated at once, up to the limit of consumers.

**Cost.** None.

**Test.** `TestCreationOutlastsThoseOfOtherNodes` in `internal/frontend/feed/consumers`.
