# F80: `user reset-password` had no effect on a node that missed the last change

**Found by** a model-written test of the operator's tools. The command exited with 0, and only the node's log said that the reset was refused.

**Cause.** An old image of the disk must not repeat a reset, so it applied only while the user had the password that this disk knew. A change that the node had
missed looks like one that followed the reset.

**Fix.** A new control command sets the password whatever it is, and the control state records a digest of the new, salted hash, so each request takes effect once.
Waiting until the node has caught up and then taking the present password would let an image repeat the reset.

**Cost.** The command needs cluster version 4, as the node's own disk knows it; otherwise the earlier rule applies. The state grows by 8 bytes for each reset.
If the user was dropped or lost its admin right in the missed changes, still only the log can say so: the command runs without the cluster.

**Tests.** `TestPasswordIsResetOnANodeThatMissedItsLastChange` in `tests/outdated`. `TestLostAdministratorPasswordIsReset` in `tests/routine` replays a request.
