# F157: images from before the cluster grew forked it

**Found by** a model-written test of clients' histories, on real processes.

**How it showed.** Three nodes grew to nine and a witness. After a power loss the first three returned as a snapshot from before that, and started 5 s before the others. They served old rows and confirmed `ALL CLUSTER` writes. Once all ten ran, the intact nodes served nothing.

**Cause.** The disk check took the membership and the number of tolerated rollbacks from the images, so they vouched for each other. Their new runs then exceeded every stamp that the others knew. Both safeguards of [F2](f2-sole-voter-image.md) applied only to a sole voter.

## Fix

**Before the check,** a node waits for the configured nodes that its disk does not list, if they raise the number of tolerated rollbacks. Otherwise its own check suffices. A member that has passed its check ends the wait, so editing the file of a running cluster blocks no restart.

**After a fork,** as with a configuration file that is as old as the images, the other members must still refute them.

| Option | Result |
|---|---|
| Any later membership refutes the disk, as for a sole voter | Not built: a node that was down during a change looks the same |
| Compare the terms and membership versions of two applied logs | Not built: a fork with fewer elections looks like a lagging log |
| Keep each disk's chain of runs, and check every stamp against it | Not built: a minority's later stamp would reject a recent image that the cluster has already tolerated |
| **Each promotion records which voters have stored the membership** | Chosen (`Member.StoredVersion`). No later run overwrites it, and it travels with the membership |

A disk without that version answers other nodes' checks like an empty one, so that none copies its log. If no stamp refutes it either, it may have run apart, and the node sets all of its files aside.
A node does not answer an unknown member before it has that member's membership.

**Cost.** If every node stops between the edit of the file and the start of the new nodes, they wait for those nodes. The record needs cluster version 4, so it covers only growth after `upgrade finalize`.

**Tests.** `TestImagesOfAnEarlierClusterAwaitTheAddedNodes` in `internal/node`, and `TestImagesOfAnEarlierClusterAreRefutedAfterTheyHaveLed` in `internal/control`.

## Images together with a voter that had missed the growth

An earlier member that had missed the growth ended the images' wait for the configured nodes, until [F335](f335-outdated-member-ends-the-wait.md), and [F296](f296-images-from-an-addition.md) covered images from during an addition.
But with their old configuration files, two images and one such member of five still formed the former cluster. Release 0.5.0 called that a limit of the fault model. A model-written review pointed out that it can be closed.

A check is safe if its rollback limit is at least the true number of images. So the only thing that a voter must not miss is a rise of that limit, which happens at the fifth and the seventh data node.

| Option | Result |
|---|---|
| Every addition waits for every voter | Built first. Three existing tests failed, of which two replace a dead member as the manual advises, by adding before removing. It gains nothing at any other size: two images of a cluster of four are beyond the assumptions, whether or not it has grown |
| The controller remembers which voters have stored the addition | Built second. A new controller then waited for a dead voter that had stored it long before |
| **An addition that raises the limit sets `Member.AwaitsVoters`, and the controller clears it with `ConfirmAddition`** | Chosen. It needs cluster version 6 |

A voter may store the entry and never learn that it has committed. Its answer to a disk check then had the old limit, and the images passed; the wait alone did not close the fork. The answer now also has the limit of its unapplied entries.

**Cost.** While a voter is down, a fifth or seventh data node stays `joining`. `status` names the voter, and `declare-lost` ends the wait. No other addition waits, so none does in a cluster of nine.
An addition that is stored but has not committed also raises the limit of a disk check, which may then wait for one more member. Seed 1500000488 showed that, and the simulator's model of a necessary wait now counts such an entry.

**Tests.** `TestFifthDataNodeAwaitsEveryVoter` and `TestImagesFromBeforeAnAdditionLearnItsLimitFromAnUnappliedEntry` in `internal/control`.

**The limit.** Images that can start by themselves, with their old configuration files, serve until a member reaches them, for the reason given under F2.
`TestFaultModelImagesOfAnEarlierClusterLeadUntilAMemberReachesThem` in `internal/control` asserts that.
