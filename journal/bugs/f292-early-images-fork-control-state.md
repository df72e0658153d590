# F292: two early images of a restored cluster forked the control state

**Found by** simulator seed 93306220 at bbe9588a, checker `control_state`, and then shown on real processes by a model-written script.

**How it showed.** A restored cluster has five data nodes, so it tolerates two images. a1 and a4 returned as images from when they were its only voters, while a3 and a5 were paused.
A default read returned a value that a `MAJORITY CLUSTER` write had replaced, and the two issued a `MAJORITY CLUSTER` receipt of their own. When the others resumed, both set all their files aside.

**Cause.** The disk check passed once every voter *of the image* had answered, because no further voter could add anything. A restored cluster promotes its members one at a time, so two images can be all the voters.
Only a sole voter ([F2](f2-sole-voter-image.md)) also asked the learners.

**Fix.** The sole voter is one case of a general rule: if this node and the tolerated number of suspect peers are a majority of a possible set of voters, they may have promoted learners and forgotten it. The learners must then answer too (`mayHaveLostPromotion`).
A peer that has finished its own check is no suspect, so a single restart beside running peers waits for no learner.

**Cost.** A restart of all nodes waits for the learners, or for `declare-lost`, while the voters are fewer than twice the rollback limit. That is so during a restore's first promotions, and with two of five members declared lost.
The second case is necessary too: two of the three voters can promote the returning members while the third is down.

**Tests.** `TestImagesOfTwoVotersAwaitTheLearners` in `internal/control`, and the mutation `few_voters_await_learners`. Random seeds rarely reach this state: one in several hundred thousand did.

[F296](f296-images-from-an-addition.md) is the same fork without a restore.
