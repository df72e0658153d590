package replication

import (
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// A group is distant if its round trip exceeds that within the leader's group by maxNearDelay, for
	// distantIntervalCount intervals in a row.
	maxNearDelay         = 6 * time.Millisecond
	distantIntervalCount = 4
	// minSeparation is how long a group stays a zone of its own. It grows if the group is near only while it is one,
	// as behind a link that relaying between the groups fills.
	minSeparation = 250 * time.Millisecond

	noSample = time.Duration(math.MaxInt64)
)

// linkMonitor derives the leader's queueing delay and the zones from round trips.
type linkMonitor struct {
	estimator *pathEstimator
	// nodes holds the data nodes but the leader. groupNodes holds those in the group of each.
	nodes      api.NodeSet
	groupNodes [api.MaxMembers]api.NodeSet
	groups     []groupLink
	// nearNodes is the union of the groups that share the leader's zone.
	nearNodes api.NodeSet
	// queueDelay was measured in the last interval on the links to most replicas, or to a whole group if that is higher.
	queueDelay time.Duration
	// slowestDelay was measured in the last interval on the two slowest links.
	slowestDelay time.Duration
}

type groupLink struct {
	name    string
	nodes   api.NodeSet
	isLocal bool
	// distantCount counts the latest intervals in which the group was distant.
	distantCount int
	separation   holdTimer
}

func (m *linkMonitor) setGroups(state *metadata.State) {
	previous, nodes := m.groups, state.GetVotingReplicas().Without(state.Leader)
	m.nodes = nodes
	m.groups = nil
	for node := range nodes.All() {
		name := state.GetMember(node).Group
		hasName := func(group groupLink) bool { return group.name == name }
		if !slices.ContainsFunc(m.groups, hasName) {
			group := groupLink{name: name, distantCount: distantIntervalCount}
			if offset := slices.IndexFunc(previous, hasName); offset >= 0 {
				group = previous[offset]
			}
			group.nodes = 0
			group.isLocal = name == state.GetMember(state.Leader).Group
			m.groups = append(m.groups, group)
		}
		group := &m.groups[slices.IndexFunc(m.groups, hasName)]
		group.nodes = group.nodes.With(node)
	}
	for i := range m.groups {
		for node := range m.groups[i].nodes.All() {
			m.groupNodes[node] = m.groups[i].nodes
		}
	}
}

// update follows an interval in which the estimator has sampled those nodes.
func (m *linkMonitor) update(now host.Time, sampled api.NodeSet) {
	sampled &= m.nodes
	m.queueDelay = m.findSharedDelay(sampled)
	m.slowestDelay = findSlowestDelay(sampled, m.estimator.getQueueDelay)
	if sampled != 0 {
		m.updateZones(now, sampled)
	}
}

// findSlowestDelay returns the second highest delay. A strict receipt needs every replica, but a queue on one link is
// that replica's problem, which no route solves.
func findSlowestDelay(nodes api.NodeSet, getDelay func(api.NodeID) time.Duration) time.Duration {
	if nodes.Count() < 2 {
		return 0
	}
	return max(sortDelays(nodes, getDelay)[nodes.Count()-2], 0)
}

func sortDelays(nodes api.NodeSet, getDelay func(api.NodeID) time.Duration) (delays []time.Duration) {
	for node := range nodes.All() {
		delays = append(delays, getDelay(node))
	}
	slices.Sort(delays)
	return delays
}

// findSharedDelay returns the delay on the links to most of nodes, or to a whole group if that is higher. It needs two
// links that agree, since a queue on one link is that replica's problem.
func (m *linkMonitor) findSharedDelay(nodes api.NodeSet) time.Duration {
	getDelay := m.estimator.getQueueDelay
	var delay time.Duration
	if nodes.Count() >= 2 {
		delay = max(delay, sortDelays(nodes, getDelay)[(nodes.Count()-1)/2])
	}
	for i := range m.groups {
		if members := m.groups[i].nodes & nodes; members.Count() >= 2 {
			delay = max(delay, sortDelays(members, getDelay)[0])
		}
	}
	return delay
}

// updateZones discounts commonDelay, which all links share and so is no distance.
func (m *linkMonitor) updateZones(now host.Time, sampled api.NodeSet) {
	commonDelay := findLowest(sampled, m.estimator.getQueueDelay)
	var localBase, localDelay time.Duration
	if offset := slices.IndexFunc(m.groups, func(group groupLink) bool { return group.isLocal }); offset >= 0 {
		localBase = findLowest(m.groups[offset].nodes, m.estimator.getBase)
		localDelay = m.findSharedDelay(m.groups[offset].nodes & sampled)
	}
	m.nearNodes = 0
	for i := range m.groups {
		group := &m.groups[i]
		switch lowest := findLowest(group.nodes&sampled, m.estimator.getRoundTrip); {
		case lowest == noSample:
		case lowest-commonDelay-localBase <= maxNearDelay:
			group.distantCount = 0
		case max(commonDelay, localDelay) > hopDelay:
			// Connections share a full link unequally, and further zones would add to its load. A queue
			// toward the leader's own group shows that its link is full, even if another group's has drained.
		default:
			group.distantCount++
			if group.distantCount == distantIntervalCount {
				group.separation.start(now, minSeparation)
			}
		}
		if group.isLocal || (group.distantCount < distantIntervalCount && now >= group.separation.endsAt) {
			m.nearNodes |= group.nodes
		}
	}
}

// isNear reports whether the group of node, a voting replica, is in the leader's zone.
func (m *linkMonitor) isNear(node api.NodeID, separatesGroups bool) bool {
	isLocal := slices.ContainsFunc(m.groups, func(group groupLink) bool { return group.isLocal && group.nodes.Contains(node) })
	return isLocal || (!separatesGroups && m.nearNodes.Contains(node))
}

func findLowest(nodes api.NodeSet, getDelay func(api.NodeID) time.Duration) time.Duration {
	lowest := noSample
	for node := range nodes.All() {
		lowest = min(lowest, getDelay(node))
	}
	return lowest
}
