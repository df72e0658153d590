# F175: a wiped leader and a recent image lost a weak write without a record

**Found by** a model-written test of the fix for [F11](f11-silent-rollback.md), on real processes.

**How it showed.** A client of the leader had a receipt under `ANY 2`. The leader then started empty, and the other holder from a recent image. The write was gone, and `LOSSES` stayed empty.

**Cause.** No loss check awaits the gateway of a restarted leader, since every crash would leave a record. That exemption also applied to the empty successor of a leader.

**Fix.** It applies only to a leader that accounts for its log. Otherwise its gateway counts as one that never reports, and a `possible` record follows after 10 minutes.

**Cost.** Such a record when the leader's disk is lost while it serves weak writes to its own clients, and another holder restarts.

**Test.** `TestWipedLeaderAndRecentImageLeaveAPossibleLoss`.
