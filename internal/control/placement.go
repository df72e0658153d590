package control

import (
	"cmp"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// rankLeader orders the possible leaders for every election and every automatic handover. An election knows only who
// answers, and may have to take the holder of the longest log. So the leader keeps comparing itself with the others,
// and hands over to the best of those that are better for one of these reasons:
//
//   - They can meet floors in use that it cannot.
//   - A probe has found them much faster, or able to serve the writes that it fails, and they can meet as many floors in use.
//   - They are in the preferred group, and can meet as many floors.
//
// See journal/leader-placement.md.

var (
	// floorBackoff slows a cycle of leaders that each lack the links to their own group.
	floorBackoff = backoffPolicy{first: 2 * time.Second, limit: time.Minute, memory: time.Minute}
	// returnBackoff keeps leadership out of a preferred group that keeps losing it.
	returnBackoff = backoffPolicy{first: time.Minute, limit: 16 * time.Minute, memory: 10 * time.Minute}
	// stallBackoff slows the elections while every leader stalls, as when all links are too slow for the writes.
	stallBackoff = backoffPolicy{first: 10 * time.Second, limit: time.Minute, memory: 20 * time.Second}
)

// backoffPolicy gives no delay after one event. An event within memory of the end of the last delay gives first, and
// each further one doubles that up to limit.
type backoffPolicy struct{ first, limit, memory time.Duration }

type backoff struct {
	delay time.Duration
	// until is 0 before the first event.
	until host.Time
}

func (b *backoff) recordEvent(now host.Time, policy backoffPolicy) {
	if b.until == 0 || now-b.until > policy.memory {
		b.delay = 0
	} else {
		b.delay = min(max(2*b.delay, policy.first), policy.limit)
	}
	b.until = now + b.delay
}

// placement is what a process remembers across epochs.
type placement struct {
	*localNode

	ranker metadata.Ranker
	// floorHandovers follows this process's handovers for floors.
	floorHandovers backoff
	// departures follows the elections that took leadership out of the preferred group. Every member observes them, so
	// a restart of that group's nodes resets nothing.
	departures backoff
	// stalls follows the resignations of stalled leaders. Every member observes them, so each successor knows the delay.
	stalls backoff
}

type handoverReason string

const (
	reasonFloors         handoverReason = "floors"
	reasonSlow           handoverReason = "slow"
	reasonPreferredGroup handoverReason = "preferred_group"
)

// handoverCauses holds the values of metadata.View.BetterLeaderCause.
var handoverCauses = map[handoverReason]string{
	reasonFloors:         "another leader can meet more of the floors in use",
	reasonSlow:           "it is slower than other nodes",
	reasonPreferredGroup: "it is outside preferred_group",
}

// succession is the leader's side, for one epoch.
type succession struct {
	*localNode
	placement *placement
	candidacy *candidacy

	probe placementProbe
	// betterLeaders is View.BetterLeaders. reason lasts until the end of a probe, since the drain of a
	// handover ends the load that may have been its cause.
	betterLeaders api.NodeSet
	reason        handoverReason
}

func newSuccession(local *localNode, placement *placement, candidacy *candidacy) succession {
	s := succession{
		localNode: local, placement: placement, candidacy: candidacy,
		probe: placementProbe{localNode: local, placement: placement, electedAt: local.now, endedAt: local.now},
	}
	if candidacy.endProbe() {
		s.probe.backoffUntil = local.now + successorBackoff
		s.probe.trialUntil = s.probe.backoffUntil
	}
	return s
}

// rankLeader ranks node, given the data nodes that are available to confirm writes.
func (p *placement) rankLeader(node api.NodeID, available api.NodeSet) metadata.LeaderRank {
	return p.ranker.RankLeader(p.latest.State, node, available, p.selectPreferred())
}

// selectPreferred returns the preferred group, or no node while the return to it backs off.
func (p *placement) selectPreferred() api.NodeSet {
	if p.now < p.departures.until {
		return 0
	}
	return p.latest.State.SelectGroup(p.options.PreferredGroup)
}

// observeElection runs when the latest State differs from previous, which may be nil, in its epoch or its leader.
func (p *placement) observeElection(previous *metadata.State) {
	state, departures := p.latest.State, &p.departures
	if previous != nil && previous.Epoch != state.Epoch && state.Stalled {
		p.stalls.recordEvent(p.now, stallBackoff)
	}
	if previous == nil || state.Leader == api.NoNode {
		return
	}
	preferred := state.SelectGroup(p.options.PreferredGroup)
	if previous.SelectOriginGroup()&preferred == 0 || preferred.Contains(state.Leader) {
		return
	}
	departures.recordEvent(p.now, returnBackoff)
	if departures.delay > 0 && state.Leader == p.self {
		p.host.Logger().Info("the return to the preferred group backs off", "delay", departures.delay)
	}
}

// advance runs before each heartbeat. promises holds the send time of the last one that each member has answered.
func (s *succession) advance(promises *[api.MaxMembers]host.Time) {
	s.probe.advance(promises)
	if s.probe.startedAt != 0 {
		s.candidacy.recordProbe()
	}
	state := s.latest.State
	live := state.GetCaughtUpReplicas() &^ s.logReport.LaggingNodes
	unsettled := state.GetCaughtUpReplicas() & s.logReport.UnsettledNodes
	stable, possible := live&^unsettled, live|unsettled
	better, reason := s.findBetterLeaders(stable, possible)
	better = s.placement.selectBestLeaders(better, stable)
	if better != 0 && s.betterLeaders == 0 {
		probe := &s.probe
		report := probe.reports[metadata.GetFirstNode(better)]
		s.host.Logger().Info("another node should lead", "candidates", state.FormatNodes(better), "reason", reason,
			"lagging", state.FormatNodes(s.logReport.LaggingNodes),
			"delay", probe.meter.getMedian(), "candidate_delay", report.delay,
			"writes_failing", s.logReport.AreWritesFailing, "healthier_replicas", state.FormatNodes(s.logReport.HealthierReplicas),
			"cpu_wait_percent", probe.cpu.waitPercent, "available_cores", probe.cpu.availableCores,
			"candidate_available_cores", report.availableCores)
	}
	s.betterLeaders = better
	if reason != "" || s.probe.startedAt == 0 {
		s.reason = reason
	}
}

// findBetterLeaders takes the nodes that have settled as live, and those that have not settled as failed. A node that
// comes and goes neither causes a handover nor makes its group a destination.
func (s *succession) findBetterLeaders(stable, possible api.NodeSet) (api.NodeSet, handoverReason) {
	probe := &s.probe
	ownStable, ownPossible := s.placement.rankLeader(s.self, stable), s.placement.rankLeader(s.self, possible)
	var forFloors, forSpeed, forGroup api.NodeSet
	for node := range (stable & s.latest.State.GetTopology().GetNodes()).Without(s.self).All() {
		rankStable, rankPossible := s.placement.rankLeader(node, stable), s.placement.rankLeader(node, possible)
		if rankStable.Unmet.CompareInUse(ownPossible.Unmet) < 0 {
			forFloors = forFloors.With(node)
		}
		if rankStable.Unmet.CompareInUse(ownStable.Unmet) <= 0 &&
			rankPossible.Unmet.CompareInUse(ownPossible.Unmet) <= 0 {
			forSpeed = forSpeed.With(node)
		}
		if rankStable.Compare(ownStable) < 0 && rankPossible.Compare(ownPossible) < 0 {
			forGroup = forGroup.With(node)
		}
	}
	timely := ^s.logReport.SlowNodes
	forSpeed &= probe.faster
	// A leader that lacks CPU time may be what makes them all late. So may a full link, beside which any idle one looks fast.
	if forSpeed&timely != 0 || forSpeed&probe.moreCPU == 0 {
		forSpeed &= timely
	}
	forGroup &= timely & probe.adequate & s.placement.selectPreferred()
	switch {
	case forFloors != 0 && s.now >= s.placement.floorHandovers.until:
		return cmp.Or(forFloors&timely, forFloors), reasonFloors
	case forSpeed != 0:
		return forSpeed, reasonSlow
	case forGroup != 0:
		return forGroup, reasonPreferredGroup
	}
	return 0, ""
}

// selectBestLeaders returns those of nodes that share the best rank.
func (p *placement) selectBestLeaders(nodes, available api.NodeSet) api.NodeSet {
	return metadata.SelectBestLeaders(nodes, func(node api.NodeID) metadata.LeaderRank {
		return p.rankLeader(node, available)
	})
}

// recordHandover starts the backoff that follows a handover to a named successor.
func (s *succession) recordHandover(now host.Time) {
	switch s.reason {
	case reasonFloors:
		s.placement.floorHandovers.recordEvent(now, floorBackoff)
	case reasonSlow:
		s.candidacy.startBackoff(now)
	default:
	}
}
