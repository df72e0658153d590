package sim

import (
	"maps"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/merge"
	"github.com/tervola/quorate/internal/metadata"
)

// offerLog records the orphan logs that were reported to one process while it led.
type offerLog struct {
	reports [api.MaxMembers]merge.Message
	// orphans holds each reporter's orphan logs as they were when its report arrived.
	orphans [api.MaxMembers]map[uint64][]logentry.Frame
	// lifts holds each encoded command with a LiftFence that the process has proposed.
	lifts map[string]bool
}

func (p *process) observeOffer(sender *node, payload []byte) {
	message, err := merge.DecodeMessage(payload)
	if err != nil || message.Kind != merge.KindReport || p.engine.GetLeaderStatus() == nil {
		return
	}
	state := p.engineView.State
	member := state.GetMember(sender.slot)
	if member != nil && member.Incarnation == message.Incarnation && message.Epoch == state.Epoch {
		p.offers.reports[sender.slot] = message
		p.offers.orphans[sender.slot] = maps.Clone(sender.disk.log.orphans)
	}
}

// hasGapAt reports whether node's orphan log continues beyond position without including it.
func (o *offerLog) hasGapAt(node api.NodeID, position api.Position) bool {
	frames := o.orphans[node][position.Epoch]
	offset, _ := findFrameOffset(frames, position.Index)
	return offset < len(frames) && frames[offset].FirstIndex > position.Index
}

// checkLiftAgainstOffers checks that a leader gives up no entry that a node had offered when it decided to.
// Entries beyond an index that every reporter lacks cannot be merged.
func (p *process) checkLiftAgainstOffers(command *metadata.LeaderCommand) {
	lift := command.LiftFence
	if lift == nil || len(lift.LostTables) == 0 {
		return
	}
	encoded := string(metadata.EncodeJSON(command))
	if p.offers.lifts[encoded] {
		return
	}
	if p.offers.lifts == nil {
		p.offers.lifts = map[string]bool{}
	}
	p.offers.lifts[encoded] = true
	firstLost := api.Position{Epoch: lift.FenceEpoch, Index: lift.SurvivingIndex + 1}
	for _, member := range p.engineView.State.Members {
		report := &p.offers.reports[member.ID]
		for _, end := range report.Orphans {
			isCurrent := report.Epoch == command.Epoch && report.Incarnation == member.Incarnation
			isOffered := end.Epoch == lift.FenceEpoch && !end.Less(firstLost) && !p.offers.hasGapAt(member.ID, firstLost)
			if isCurrent && isOffered {
				p.simulation.fail(CheckerDurability, "%s gives up the writes above %d, but %s has offered up to %v",
					p.node, lift.SurvivingIndex, member.Name, end)
			}
		}
	}
}
