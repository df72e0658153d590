# F178: images forked the cluster if the added nodes had removed names

**Found by** a model-written test of the fix for [F157](f157-images-from-before-growth.md), on real processes.

**How it showed.** Four of seven data nodes were removed, the other three were imaged, and the four were added again. The images then started alone, served an old row and confirmed a write.

**Cause.** The wait skipped every name that the image knew as removed.

| Option | Result |
|---|---|
| Treat a removed name like any unknown one | Not built: after the removal of one of five nodes, a power loss would stop the cluster until every file is edited |
| **Await it if the tolerated images alone are a majority of the disk's voters** | Chosen |

**Cost.** A cluster that has shrunk that far, such as from seven to three or to one member, does not start from a full stop until the removed nodes are deleted from the file, as the manual already demands. The refusal says so.

**What remains.** From reading: after fewer removals, images can still pass together with a member that has missed the whole addition.

**Test.** `TestPossibleAdditions`.
