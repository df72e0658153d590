# F261: a controller whose links were all slow chose no relay

**Found by** a model-written test of the fix for [F233](f233-nearly-dead-link-from-controller.md), of which it is a regression.

**How it showed.** Every round trip of the controller took 1.2 s or more, and its link to one member was blocked. After a switchover, that member's clients got no write through for the 25 s of the run.

**Cause.** The choice of a relay excluded each slow peer, and so all of them.

**Fix.** If the direct link is down and no fast peer remains, a slow one serves.

**Cost.** Copies on those slow links.

**Test.** `TestControllerRelaysAroundABlockedLinkThroughSlowOnes` in `internal/control`.
