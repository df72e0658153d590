# F555: a gap in a list of lost writes named the wrong user

**Found by** a model-written check of [shared links](../multiplexed-links.md) on real processes, before any release.

**Cause.** The leader records a shared router under one of its users, toward whose share it counts. A gap named that user: `a router of user "aa" could not retain all of its writes`, although only those of a dropped user were missing.
An operator could have concluded that the other users' lists were complete.

**Fix.** A gap names a user only for a router of release 0.4.0, whose gateways serve one each.

**Test.** `TestGapOfASharedRouterNamesNoUser`.
