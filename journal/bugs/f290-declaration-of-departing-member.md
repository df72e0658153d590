# F290: `declare-lost` of an awaited departing member worked, but reported `unknown node`

**Found by** the diagnosis of simulator seed 92176799. The seed itself failed through a gap in the simulated operator.

**How it showed.** One of five data nodes was removed while it was down, after a repair had discarded its control records. The controller applied the deletion and rolled back, and two more members restarted.
No disk showed the deletion's commit, so the disk checks used five voters and a rollback limit of 2, and awaited the removed node. That wait is necessary: it and two restarted nodes were a majority.
Starting it empty ends the wait. So does `declare-lost` on any of the four members, but the command returns `unknown node "a2"`.

**Cause.** The command first sends a waiver, which ends the disk checks, and then proposes `BarMember`. The new controller commits the deletion first, so `barMember` finds no such member.

**Fix.** The proposer treats a `BarMember` as successful if its target has been deleted since: the operator's aim is met. The check is there and not in `node/admin`, so that the simulator runs it.
Letting `barMember` ignore a removed name was rejected, because a changed effect of a command needs a cluster version.

**The simulator had two gaps.**
- Its operator could only restart a departing member, which does nothing without control records. It now declares such a member lost, if a member names it as awaited and `isWaitUnavoidable` holds.
- `isWaitUnavoidable` used the rollback limit after the deletion. It now uses the earlier one while no running member has applied the deletion. This did not affect the seed.

**Tests.** `TestDeclarationOfDepartingMemberSucceeds`. For the simulator: `TestOperatorDeclaresWipedDepartingMemberLost`, `TestOperatorRestartsDepartingMemberUnderEarlierRollbackLimit` and the seed.
