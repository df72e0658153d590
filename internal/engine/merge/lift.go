package merge

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// Coverage trusts a restarted node if no other eligible node can report. The gateways' reports test that trust. An
// acknowledged index above the merged log refutes it, and the fence ends in a loss record. That abandons no grant, so
// it commits no undecided write. If every gateway has reported no such index, nothing is lost. Otherwise the fence
// leaves a metadata.LossCheck.

// isRefuted reports whether a gateway has acknowledged a write that the job has not found.
func (r *resolution) isRefuted() bool { return r.receipts.lastIndex > r.job.getSurvivingIndex() }

// listSuspectGrants returns the grants, beside the abandoned ones, under which an acknowledged write may be missing.
func (m *Merger) listSuspectGrants(r *resolution) []metadata.Grant {
	j := r.job
	switch {
	case r.isRefuted() && len(j.unverified)+len(j.abandoned) == 0:
		return j.fence.Grants
	case !r.isRefuted() && len(r.receipts.unreported) == 0 && m.state.RecordsGateways(j.fence.Epoch):
		return nil
	}
	return j.unverified
}

// findAwaitedByLift follows the job's second pass. A proposed lift may commit at any moment, so it awaits no report.
func (m *Merger) findAwaitedByLift(fence *metadata.Fence, r *resolution) api.NodeSet {
	j := r.job
	awaited := m.findAwaitedCopiers(j, fence)
	if j.isLiftProposed {
		return awaited
	}
	suspect := m.listSuspectGrants(r)
	if r.isRefuted() && len(j.abandoned) == 0 && awaitsFailedNodes(fence, suspect) {
		// Any data node may hold the missing writes, and no operator has given them up.
		awaited |= m.state.GetCaughtUpReplicas() &^ m.listReporters(fence)
	}
	return awaited | m.findAwaitedHolders(fence, slices.Concat(j.abandoned, suspect), j.getSurvivingIndex())
}

// proposeLift follows the job's second pass, and repeats one command until the fence lifts or changes.
func (m *Merger) proposeLift(now host.Time, fence *metadata.Fence, r *resolution) {
	j := r.job
	if m.findAwaitedByLift(fence, r) != 0 || (!j.isLiftProposed && !m.completeLift(now, fence, r)) {
		return
	}
	j.retryAt = now + liftRetryInterval
	j.isLiftProposed = true
	m.link.ProposeAsLeader(metadata.LeaderCommand{Epoch: m.state.Epoch, LiftFence: new(j.lift)})
}

// completeLift sets the outcome in the job's lift. It reports false while further reports are likely.
func (m *Merger) completeLift(now host.Time, fence *metadata.Fence, r *resolution) (isComplete bool) {
	if !r.receipts.isRead {
		return false
	}
	j, suspect := r.job, m.listSuspectGrants(r)
	j.lift.SurvivingIndex = j.getSurvivingIndex()
	if len(j.abandoned) > 0 || r.isRefuted() {
		j.lift.LostTables = metadata.ListGrantTables(slices.Concat(j.abandoned, suspect))
		j.lift.IsPossible = !r.isRefuted() && j.areAbandonedCovered && m.state.GetClusterVersion() >= api.ClusterVersion4
		return true
	}
	unreported := m.listUnreported(fence, r)
	if len(suspect) == 0 || unreported.IsEmpty() {
		return true
	}
	if now < r.getGraceEnd(now) {
		return false
	}
	if m.state.GetClusterVersion() >= api.ClusterVersion4 {
		j.lift.CheckedTables, j.lift.Unreported = metadata.ListGrantTables(suspect), unreported
	}
	return true
}

// listUnreported returns those that may know of a write above the job's surviving index.
func (m *Merger) listUnreported(fence *metadata.Fence, r *resolution) (unreported metadata.Unreported) {
	unreported.Nodes = m.state.GetReplicas()
	var restartedLeader api.NodeSet
	for node := range m.listReporters(fence).All() {
		if m.findOrphanEnd(node, fence) <= r.job.getSurvivingIndex() {
			unreported.Nodes = unreported.Nodes.Without(node)
		}
		isLeader := func(start metadata.EpochStart) bool { return start.Epoch == fence.Epoch && start.Leader == node }
		if m.isUncertain(node, fence) && slices.ContainsFunc(m.state.History, isLeader) {
			restartedLeader = restartedLeader.With(node)
		}
	}
	for _, id := range r.receipts.unreported {
		if id.CanReport(restartedLeader) {
			unreported.GatewayIDs = append(unreported.GatewayIDs, id)
		}
	}
	return unreported
}
