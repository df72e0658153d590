package sim

import (
	"maps"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/merge"
	"github.com/tervola/quorate/internal/metadata"
)

// offerLog records the orphan logs that were reported to one process while it led.
type offerLog struct {
	reports [api.MaxMembers]merge.Message
	// reportedAt holds the arrival of each report by the process's clock.
	reportedAt [api.MaxMembers]time.Duration
	// orphans holds each reporter's orphan logs as they were when its report arrived.
	orphans [api.MaxMembers]map[uint64][]logentry.Frame
	// rejected holds each reporter's set-aside files at that time.
	rejected [api.MaxMembers][]rejectedFiles
	// fetched holds each orphaned frame that has reached the process, under every position in it.
	fetched map[api.Position]*logentry.Frame
	// lifts holds each encoded command with a LiftFence that the process has proposed.
	lifts map[string]bool
}

func (p *process) observeOffer(sender *node, payload []byte) {
	message, err := merge.DecodeMessage(payload)
	if err != nil || p.engine.GetLeaderStatus() == nil {
		return
	}
	state := p.engineView.State
	member := state.GetMember(sender.slot)
	if member == nil || member.Incarnation != message.Incarnation || message.Epoch != state.Epoch {
		return
	}
	if message.Kind == merge.KindFrames {
		p.offers.addFetched(message.Start.Epoch, message.Frames)
	}
	if message.Kind == merge.KindReport {
		p.offers.reports[sender.slot] = message
		p.offers.reportedAt[sender.slot] = p.engineHost.Now()
		p.offers.rejected[sender.slot] = sender.disk.rejected
		p.offers.orphans[sender.slot] = maps.Clone(sender.disk.log.orphans)
	}
}

func (o *offerLog) addFetched(epoch uint64, frames []logentry.Frame) {
	if o.fetched == nil {
		o.fetched = map[api.Position]*logentry.Frame{}
	}
	for i := range frames {
		for index := frames[i].FirstIndex; index <= frames[i].LastIndex; index++ {
			o.fetched[api.Position{Epoch: epoch, Index: index}] = &frames[i]
		}
	}
}

// findExaminedIndex returns the last orphan that lift accounts for. That is lift.SurvivingIndex, unless a
// metadata.LogCheck makes the loss record begin at a dropped write. The result then includes the consecutive orphans from
// that write on which the process has fetched, up to the first that the merge had to copy.
func (p *process) findExaminedIndex(fence *metadata.Fence, lift *metadata.LiftFence) uint64 {
	if fence.LogCheck == nil || len(fence.LogCheck.Tables) == 0 {
		return lift.SurvivingIndex
	}
	isAborted, isDecided := map[uint64]bool{}, map[uint64]bool{}
	lastIndex := lift.SurvivingIndex
	for {
		frame := p.offers.fetched[api.Position{Epoch: fence.Epoch, Index: lastIndex + 1}]
		if frame == nil {
			break
		}
		for _, index := range frame.ListSkipped() {
			isAborted[index] = true
		}
		for _, index := range frame.Decided {
			isDecided[index] = true
		}
		lastIndex = frame.LastIndex
	}
	getWrite := func(index uint64) *loggedWrite {
		return p.simulation.oracle.writes[api.Position{Epoch: fence.Epoch, Index: index}]
	}
	isMissing := func(index uint64) bool { return getWrite(index) != nil && !getWrite(index).isEffective() }
	if firstIndex := lift.SurvivingIndex + 1; !isMissing(firstIndex) || isAborted[firstIndex] {
		return lift.SurvivingIndex
	}
	for index := lift.SurvivingIndex + 1; index <= lastIndex; index++ {
		write := getWrite(index)
		if write == nil || isAborted[index] || !merge.HasGrantFor(fence.Grants, write.entry) {
			continue
		}
		if (isDecided[index] || !write.entry.NeedsDecision) && !slices.ContainsFunc(write.entry.Dependencies, isMissing) {
			return index - 1
		}
	}
	return lastIndex
}

// hasGapAt reports whether node's orphan log continues beyond position without including it.
func (o *offerLog) hasGapAt(node api.NodeID, position api.Position) bool {
	frames := o.orphans[node][position.Epoch]
	offset, _ := findFrameOffset(frames, position.Index)
	return offset < len(frames) && frames[offset].FirstIndex > position.Index
}

// hasSetAside reports whether a repair had set aside member's intact copy of the write at position when it reported.
func (p *process) hasSetAside(member *metadata.Member, position api.Position) bool {
	write := p.simulation.oracle.writes[position]
	isIntact := write != nil && !write.lostHolders.Contains(p.simulation.findNode(member.Name).index)
	return isIntact && slices.ContainsFunc(p.offers.rejected[member.ID], func(files rejectedFiles) bool {
		return containsPosition(files.frames, position)
	})
}

// checkLiftAgainstOffers checks that a leader gives up no entry that a node had offered when it decided to, or that a
// running node may still offer. Entries beyond an index that every reporter lacks cannot be merged, and an expired fence
// need not await a node that has stopped reporting.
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
	view := &p.engineView
	fence := view.State.FindFence(lift.FenceEpoch)
	examinedIndex := p.findExaminedIndex(fence, lift)
	firstLost := api.Position{Epoch: lift.FenceEpoch, Index: examinedIndex + 1}
	for _, member := range view.State.Members {
		report := &p.offers.reports[member.ID]
		isRunning := view.AnsweringNodes.Contains(member.ID) && !fence.IsExpired
		var offeredIndex uint64
		switch {
		case !member.Role.IsVotingReplica():
		case report.Epoch == command.Epoch && report.Incarnation == member.Incarnation:
			isRunning = isRunning || p.engineHost.Now()-p.offers.reportedAt[member.ID] < time.Second
			for _, end := range report.Orphans {
				if end.Epoch == lift.FenceEpoch && !p.offers.hasGapAt(member.ID, firstLost) {
					offeredIndex = end.Index
				}
			}
			if p.hasSetAside(&member, firstLost) {
				offeredIndex = firstLost.Index
			}
		case isRunning:
			p.simulation.fail(CheckerDurability, "%s gives up the writes above %d, but %s is running and has not reported",
				p.node, lift.SurvivingIndex, member.Name)
		default:
			offeredIndex = fence.Offers[member.ID]
		}
		if offeredIndex > examinedIndex && (isRunning || !fence.IsExpired) {
			p.simulation.fail(CheckerDurability, "%s gives up the writes above %d, but %s has offered up to %d",
				p.node, examinedIndex, member.Name, offeredIndex)
		}
	}
}
