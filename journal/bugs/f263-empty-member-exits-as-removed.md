# F263: a rightful member with an empty disk exited as removed

**Found by** a model-written test of the fix for [F259](f259-removed-machine-without-an-address.md), of which it is a regression.

| How it showed | Cause | Fix |
|---|---|---|
| Its address had changed, and a 0.3.0 node of another cluster ran at the old one | That release ignores a call's cluster ID | The reply's ID is compared |
| A name that was added again first heard a cut-off peer, while the removed machine still ran (5 of 12 starts) | It judged by that peer's outdated membership | It asks every configured node, and takes the latest |
| A replacement at another address started while its predecessor still ran, and exited again once that had stopped | It has the state of F259's removed machine | None. The message now says to stop the other and empty the directory |

**Cost.** That start waits up to 1 s for any silent node.

**Tests.** `TestMovedMemberJoinsEmptyBesideAForeignNodeAtItsFormerAddress` in `internal/node` covers the comparison, with a node of this release. `TestReaddedNameJoinsAfterItHasHeardAnOutdatedPeerFirst` covers the second case.
The first two cases also passed on real processes, once and twice.

[F259](f259-removed-machine-without-an-address.md) has since forbidden the reuse of a name at another address, which has replaced this fix and its tests.
