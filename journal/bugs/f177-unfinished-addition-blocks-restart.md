# F177: an unfinished `node add` blocked the restart of an intact cluster

**Found by** a model-written test of the fix for [F157](f157-images-from-before-growth.md), on real processes.

**How it showed.** Four data nodes and a witness added a fifth, whose machine was down. After a clean restart none served, and every command answered that the node was opening its files.

**Cause.** That fix awaited a member that was still being added like an unknown node. The wait precedes the control plane, so only the log named it.

**Fix.** Only nodes that the disk does not list are awaited. Each refusal during that wait, also of `status` and `/readyz`, names them and the remedy.

**Cost.** An image from the middle of an addition is checked with the rollback limit of its own time. That became [F296](f296-images-from-an-addition.md).

**Tests.** `TestPossibleAdditions` and `TestImagesOfAnEarlierClusterAwaitTheAddedNodes`.
