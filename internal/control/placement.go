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
//   - A survey has found them much faster, and they can meet as many floors in use.
//   - They are in the preferred group, and can meet as many floors.
//
// See journal/leader-placement.md.
const (
	// A replica has failed or recovered once it has been lagging, or not, for replicaSettlingTime. With the time that
	// the engine takes to notice a failure, that is the second after which the monitor refuses writes.
	replicaSettlingTime = 700 * time.Millisecond
)

var (
	// floorBackoff slows a cycle of leaders that each lack the links to their own group.
	floorBackoff = backoffPolicy{first: 2 * time.Second, limit: time.Minute, memory: time.Minute}
	// returnBackoff keeps leadership out of a preferred group that keeps losing it.
	returnBackoff = backoffPolicy{first: time.Minute, limit: 16 * time.Minute, memory: 10 * time.Minute}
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
	ranker metadata.Ranker
	// floorHandovers follows this process's handovers for floors.
	floorHandovers backoff
	// departures follows the elections that took leadership out of the preferred group. Every member observes them, so
	// a restart of that group's nodes resets nothing.
	departures backoff
}

type handoverReason string

const (
	reasonFloors         handoverReason = "floors"
	reasonSlow           handoverReason = "slow"
	reasonPreferredGroup handoverReason = "preferred_group"
)

// succession is the leader's side, for one epoch.
type succession struct {
	// lagging is the last LogReport.LaggingNodes. changedAt is when each node last entered or left it, or the election.
	lagging   api.NodeSet
	changedAt [api.MaxMembers]host.Time
	// betterLeaders is View.BetterLeaders. reason lasts until the end of a survey, since the drain of a
	// handover ends the load that may have been its cause.
	betterLeaders api.NodeSet
	reason        handoverReason
}

func newSuccession(now host.Time) (s succession) {
	for node := range s.changedAt {
		s.changedAt[node] = now
	}
	return s
}

// observeLagging returns the nodes that have kept up for replicaSettlingTime, and those that have not lagged
// for as long.
func (s *succession) observeLagging(now host.Time, nodes, lagging api.NodeSet) (stable, possible api.NodeSet) {
	for node := range (lagging ^ s.lagging).All() {
		s.changedAt[node] = now
	}
	s.lagging = lagging
	var unsettled api.NodeSet
	for node := range nodes.All() {
		if now-s.changedAt[node] < replicaSettlingTime {
			unsettled = unsettled.With(node)
		}
	}
	return nodes &^ (lagging | unsettled), (nodes &^ lagging) | unsettled
}

// rankLeader ranks node, given the data nodes that are available to confirm writes.
func (n *Node) rankLeader(node api.NodeID, available api.NodeSet) metadata.LeaderRank {
	return n.placement.ranker.RankLeader(n.latest.State, node, available, n.selectPreferred())
}

// selectPreferred returns the preferred group, or no node while the return to it backs off.
func (n *Node) selectPreferred() api.NodeSet {
	if n.now < n.placement.departures.until {
		return 0
	}
	return n.latest.State.SelectGroup(n.options.PreferredGroup)
}

// observeElection runs when the latest State differs from previous, which may be nil, in its epoch or its leader.
func (n *Node) observeElection(previous *metadata.State) {
	state, departures := n.latest.State, &n.placement.departures
	if previous == nil || state.Leader == api.NoNode {
		return
	}
	preferred := state.SelectGroup(n.options.PreferredGroup)
	if previous.SelectOriginGroup()&preferred == 0 || preferred.Contains(state.Leader) {
		return
	}
	departures.recordEvent(n.now, returnBackoff)
	if departures.delay > 0 && state.Leader == n.self {
		n.host.Logger().Info("the return to the preferred group backs off", "delay", departures.delay)
	}
}

// advanceSuccession runs before each heartbeat.
func (n *Node) advanceSuccession() {
	n.advanceSurvey()
	s, state := &n.lease.succession, n.latest.State
	stable, possible := s.observeLagging(n.now, state.GetCaughtUpReplicas(), n.logReport.LaggingNodes)
	better, reason := n.findBetterLeaders(stable, possible)
	better = n.selectBestLeaders(better, stable)
	if better != 0 && s.betterLeaders == 0 {
		survey := &n.lease.survey
		report := survey.reports[metadata.GetFirstNode(better)]
		n.host.Logger().Info("another node should lead", "candidates", state.FormatNodes(better), "reason", reason,
			"lagging", state.FormatNodes(s.lagging), "delay", survey.meter.getMedian(), "candidate_delay", report.delay,
			"cpu_wait_percent", survey.cpu.waitPercent, "candidate_cpu_wait_percent", report.cpuWaitPercent)
	}
	s.betterLeaders = better
	if reason != "" || n.lease.survey.startedAt == 0 {
		s.reason = reason
	}
}

// findBetterLeaders takes the results of observeLagging. A node that comes and goes neither causes a handover nor
// makes its group a destination.
func (n *Node) findBetterLeaders(stable, possible api.NodeSet) (api.NodeSet, handoverReason) {
	survey := &n.lease.survey
	ownStable, ownPossible := n.rankLeader(n.self, stable), n.rankLeader(n.self, possible)
	var forFloors, forSpeed, forGroup api.NodeSet
	for node := range (stable & n.latest.State.GetTopology().GetNodes()).Without(n.self).All() {
		rankStable, rankPossible := n.rankLeader(node, stable), n.rankLeader(node, possible)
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
	timely := ^n.logReport.SlowNodes
	forSpeed &= timely & survey.faster
	forGroup &= timely & survey.adequate & n.selectPreferred()
	switch {
	case forFloors != 0 && n.now >= n.placement.floorHandovers.until:
		return cmp.Or(forFloors&timely, forFloors), reasonFloors
	case forSpeed != 0:
		return forSpeed, reasonSlow
	case forGroup != 0:
		return forGroup, reasonPreferredGroup
	}
	return 0, ""
}

// selectBestLeaders returns those of nodes that share the best rank.
func (n *Node) selectBestLeaders(nodes, available api.NodeSet) api.NodeSet {
	return metadata.SelectBestLeaders(nodes, func(node api.NodeID) metadata.LeaderRank { return n.rankLeader(node, available) })
}

// recordHandover starts the backoff that follows a handover to a named successor.
func (n *Node) recordHandover(now host.Time) {
	switch n.lease.succession.reason {
	case reasonFloors:
		n.placement.floorHandovers.recordEvent(now, floorBackoff)
	case reasonSlow:
		n.candidacy.backoffUntil = now + candidacyBackoff
	default:
	}
}
