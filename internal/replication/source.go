package replication

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// relayStallTimeout is how long a relay may confirm nothing before another node feeds its group.
const relayStallTimeout = 100 * time.Millisecond

// chooseSource returns the node that should feed node. The leader feeds the live stream; a replica that is
// behind the leader's cached frames is fed by a peer, so that it costs the leader no disk reads.
func (p *Progress) chooseSource(now host.Time, node api.NodeID) api.NodeID {
	r := &p.replicas[node]
	if !r.Rebuilding && (r.Received == p.log.Last.Index || p.log.tail.startsAtOrBefore(r.Received+1)) {
		return p.chooseLiveSource(now, node)
	}
	// In descending weight: needs no checkpoint, is the current peer, is in the same group, is not the leader.
	best, bestScore := p.state.Leader, scoreCondition(p.log.Base.Index <= r.Received, 8)
	for candidate := range (p.GetHealthy(now).Without(node).Without(p.state.Leader) &^ r.SilentSources).All() {
		peer := &p.replicas[candidate]
		score := scoreCondition(peer.Base <= r.Received, 8) + scoreCondition(candidate == r.Source, 4) + scoreCondition(peer.member.Group == r.member.Group, 2) + 1
		if peer.Durable > r.Received && !peer.Rebuilding && score > bestScore {
			best, bestScore = candidate, score
		}
	}
	return best
}

func scoreCondition(condition bool, weight int) int {
	if condition {
		return weight
	}
	return 0
}

// chooseLiveSource returns the leader or, with Options.Relay, the first node of node's group that keeps up.
func (p *Progress) chooseLiveSource(now host.Time, node api.NodeID) api.NodeID {
	r, leader := &p.replicas[node], p.state.Leader
	if p.log.options.Relay && r.member.Group != p.replicas[leader].member.Group {
		for candidate := range (p.nodes &^ r.SilentSources).All() {
			peer := &p.replicas[candidate]
			if candidate < node && peer.member.Group == r.member.Group && peer.Source == leader &&
				p.canRelay(now, candidate) {
				return candidate
			}
		}
	}
	return leader
}

func (p *Progress) canRelay(now host.Time, node api.NodeID) bool {
	lag := p.monitor.GetLag(now, node)
	return p.isReachable(now, node) && lag <= maxHealthyLag && min(lag, now-p.replicas[node].advancedAt) <= relayStallTimeout
}
