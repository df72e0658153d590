package control

import (
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// fenceTimer runs on the write leader, and records the cluster time in the fences that need one.
type fenceTimer struct {
	*localNode
	clock  *clusterClock
	group  *raftGroup
	sealer *sealer
	lease  *leaseHolder

	// proposeAt limits the rate of TimeFence proposals.
	proposeAt host.Time
}

// advance proposes a time that was checked after the election. Fences are created by it, so that time follows them.
func (f *fenceTimer) advance() {
	state, clusterTime := f.latest.State, &f.clock.time
	if f.lease.epoch != state.Epoch || clusterTime.CheckedAt <= f.sealer.startedAt {
		return
	}
	fence := metadata.FindElement(state.Fences, func(fence *metadata.Fence) bool {
		return state.NeedsFenceTime(fence, clusterTime.PassedMicros)
	})
	if fence == nil || !f.takeTick(&f.proposeAt, f.options.getRaftTick()) {
		return
	}
	command := &metadata.TimeFence{
		FenceEpoch: fence.Epoch, PassedMicros: clusterTime.PassedMicros, UpperMicros: clusterTime.UpperMicros,
	}
	f.group.submitProposal(&metadata.Proposal{Leader: &metadata.LeaderCommand{Epoch: state.Epoch, TimeFence: command}})
}

// logNewLosses logs the loss records that previous, which may be nil, lacks.
func (n *localNode) logNewLosses(previous *metadata.State) {
	state := n.latest.State
	if previous == nil || len(state.Losses) <= len(previous.Losses) {
		return
	}
	for _, loss := range state.Losses[len(previous.Losses):] {
		message := "recorded a loss: any write acknowledged after after_index is lost"
		attributes := []any{"epoch", loss.Epoch, "after_index", loss.AfterIndex}
		if loss.MayIncludeSurvivors() {
			message = "recorded a loss: 'quorate losses' lists the indexes after after_index whose writes are lost"
		}
		if loss.LastIndex != 0 {
			message += ", up to last_index"
			attributes = append(attributes, "last_index", loss.LastIndex)
		}
		n.host.Logger().Warn(message,
			append(attributes, "tables", state.GetTableNames(loss.Tables), "possible", loss.IsPossible)...)
	}
}
