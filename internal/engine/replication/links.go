package replication

import (
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// The leader stamps what it sends, and each replica echoes the last stamp, so round trips include the queues of the
// network and exclude the disk. Only the lowest round trip of an interval counts, as in CoDel (RFC 8289): a process
// that is briefly descheduled raises some samples, but only a standing queue raises them all.

const (
	linkInterval = 50 * time.Millisecond
	// A link's base round trip is the lowest of the last one or two baseWindows.
	baseWindow = 10 * time.Second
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
	// nodes holds the data nodes but the leader. groupNodes holds those in the group of each.
	nodes      api.NodeSet
	groupNodes [api.MaxMembers]api.NodeSet
	groups     []groupLink
	// nearNodes is the union of the groups that share the leader's zone.
	nearNodes api.NodeSet
	// queueDelay is that of the last interval on the links to most replicas, or to a whole group if that is higher.
	queueDelay time.Duration

	links [api.MaxMembers]link
	// sampled have a round trip in the present interval.
	sampled              api.NodeSet
	intervalAt, windowAt host.Time
}

type link struct {
	// lowest is that of the last interval with a sample. bases holds the present window's lowest, then the previous.
	lowest time.Duration
	bases  [2]time.Duration
}

func (l *link) getBase() time.Duration { return min(l.bases[0], l.bases[1], l.lowest) }

type groupLink struct {
	name    string
	nodes   api.NodeSet
	isLocal bool
	// distantCount counts the latest intervals in which the group was distant.
	distantCount int
	separation   holdTimer
}

func (m *linkMonitor) setGroups(state *metadata.State) {
	previous, nodes := m.groups, state.GetReplicas().Without(state.Leader)
	for node := range (nodes &^ m.nodes).All() {
		m.links[node] = link{bases: [2]time.Duration{noSample, noSample}}
	}
	m.nodes, m.groups = nodes, nil
	m.sampled &= nodes
	for node := range nodes.All() {
		name := state.GetMember(node).Group
		hasName := func(group groupLink) bool { return group.name == name }
		if !slices.ContainsFunc(m.groups, hasName) {
			group := groupLink{name: name, distantCount: distantIntervalCount}
			if offset := slices.IndexFunc(previous, hasName); offset >= 0 {
				group = previous[offset]
			}
			group.nodes, group.isLocal = 0, name == state.GetMember(state.Leader).Group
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

func (m *linkMonitor) addSample(node api.NodeID, roundTrip time.Duration) {
	if !m.nodes.Contains(node) {
		return
	}
	l := &m.links[node]
	roundTrip = max(roundTrip, 0)
	if !m.sampled.Contains(node) || roundTrip < l.lowest {
		l.lowest = roundTrip
	}
	l.bases[0] = min(l.bases[0], roundTrip)
	m.sampled = m.sampled.With(node)
}

// resetBases takes the latest round trips for those of links without a queue.
func (m *linkMonitor) resetBases() {
	for node := range m.nodes.All() {
		m.links[node].bases = [2]time.Duration{m.links[node].lowest, noSample}
	}
}

func (m *linkMonitor) getRoundTrip(node api.NodeID) time.Duration { return m.links[node].lowest }

// endInterval updates queueDelay and nearNodes, and reports whether they were due.
func (m *linkMonitor) endInterval(now host.Time) bool {
	if now-m.intervalAt < linkInterval {
		return false
	}
	m.queueDelay = 0
	if m.sampled != 0 {
		m.queueDelay = m.findSharedDelay(m.sampled, m.getQueueDelay)
		m.updateZones(now, sortDelays(m.sampled, m.getQueueDelay)[0])
	}
	m.intervalAt, m.sampled = now, 0
	if now-m.windowAt >= baseWindow {
		m.windowAt = now
		for node := range m.nodes.All() {
			m.links[node].bases = [2]time.Duration{noSample, m.links[node].bases[0]}
		}
	}
	return true
}

func (m *linkMonitor) getQueueDelay(node api.NodeID) time.Duration {
	return m.links[node].lowest - m.links[node].getBase()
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
func (m *linkMonitor) findSharedDelay(nodes api.NodeSet, getDelay func(api.NodeID) time.Duration) time.Duration {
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
func (m *linkMonitor) updateZones(now host.Time, commonDelay time.Duration) {
	var localBase, localDelay time.Duration
	if offset := slices.IndexFunc(m.groups, func(group groupLink) bool { return group.isLocal }); offset >= 0 {
		localBase = m.findLowest(m.groups[offset].nodes, (*link).getBase)
		localDelay = m.findSharedDelay(m.groups[offset].nodes&m.sampled, m.getQueueDelay)
	}
	m.nearNodes = 0
	for i := range m.groups {
		group := &m.groups[i]
		switch lowest := m.findLowest(group.nodes&m.sampled, func(l *link) time.Duration { return l.lowest }); {
		case lowest == noSample:
		case lowest-commonDelay-localBase <= maxNearDelay:
			group.distantCount = 0
		case max(commonDelay, localDelay) > maxQueueingDelay:
			// Connections share a full link unequally, and further zones would add to its load. A queue
			// toward the leader's own group shows that its link is full, even if another group's has drained.
		default:
			group.distantCount++
			if group.distantCount == distantIntervalCount {
				group.separation.start(now, minSeparation)
			}
		}
		if group.isLocal || group.distantCount < distantIntervalCount && now >= group.separation.endsAt {
			m.nearNodes |= group.nodes
		}
	}
}

func (m *linkMonitor) findLowest(nodes api.NodeSet, getDelay func(*link) time.Duration) time.Duration {
	lowest := noSample
	for node := range nodes.All() {
		lowest = min(lowest, getDelay(&m.links[node]))
	}
	return lowest
}
