# F292: two early images of a restored cluster forked the control state

**Open.** The cause is not established, and no fix was tried. It was not shown on real processes.

**Found by** simulator seed 93306220, checker `control_state`.

**How it shows.** A restored cluster has five data nodes. Its first node and another return together as disk images from while the others were still joining. The two elect a controller and a leader, whose state differs from the one that the cluster had committed.
Two images are within the assumptions for five data nodes, so confirmed writes may be at risk. The run ends at the fork, before any such check.

**Suspected cause.** The images list so few voters that they are a majority by themselves, as in F2 and F157.

**Test.** The expected failure `TestKnownBugF292…` runs the seed.
