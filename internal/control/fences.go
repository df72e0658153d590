package control

import (
	"github.com/tervola/quorate/internal/metadata"
)

// advanceFenceTimes runs on the leader. Fences are created at its election, so any later cluster time follows them.
func (n *Node) advanceFenceTimes() {
	state, clusterTime := n.latest.State, &n.clusterTime
	if n.lease.epoch != state.Epoch || clusterTime.CheckedAt <= n.sealing.startedAt {
		return
	}
	fence := metadata.FindElement(state.Fences, func(fence *metadata.Fence) bool {
		return state.NeedsFenceTime(fence, clusterTime.PassedMicros)
	})
	if fence == nil || !n.takeTick(&n.timeFenceAt, n.options.getRaftTick()) {
		return
	}
	command := &metadata.TimeFence{
		FenceEpoch: fence.Epoch, PassedMicros: clusterTime.PassedMicros, UpperMicros: clusterTime.UpperMicros,
	}
	n.submitProposal(&metadata.Proposal{Leader: &metadata.LeaderCommand{Epoch: state.Epoch, TimeFence: command}})
}

// logNewLosses logs the loss records that previous, which may be nil, lacks.
func (n *Node) logNewLosses(previous *metadata.State) {
	state := n.latest.State
	if previous == nil || len(state.Losses) <= len(previous.Losses) {
		return
	}
	for _, loss := range state.Losses[len(previous.Losses):] {
		n.host.Logger().Warn("recorded a loss: any write acknowledged after after_index is lost",
			"epoch", loss.Epoch, "after_index", loss.AfterIndex, "tables", state.GetTableNames(loss.Tables))
	}
}
