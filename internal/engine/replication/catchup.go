package replication

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/host"
)

// chooseSource fills the fields of directive that say who feeds node.
func (p *Progress) chooseSource(now host.Time, node api.NodeID, directive *Directive) {
	r := &p.replicas[node]
	lag := p.states.GetLag(now, node)
	directive.Source = p.state.Leader
	directive.ShouldDrain = p.states.IsReachable(now, r.Source)
	if p.needsCatchUpSource(node, lag) {
		directive.Source = p.chooseCatchUpSource(now, node)
		// A new leader may not have heard yet of a peer that retains more.
		directive.NeedsCheckpoint = !p.retainsNextEntry(directive.Source, node) &&
			p.states.GetEpochAge(now) > replicastate.SilenceTimeout
	}
	r.directedSource = directive.Source
	r.isRedirected = directive.Source != p.state.Leader
	r.previousLag = lag
}

// IsRedirected reports whether the last Directive has told node to use another source than the leader.
func (p *Progress) IsRedirected(node api.NodeID) bool { return p.replicas[node].isRedirected }

// needsCatchUpSource reports whether node is too far behind for the live stream.
//
// The lag that ends a catch-up is half of the lag that starts one, so the round trip that a change of source costs
// cannot undo it. The leader sends whatever backlog is left then, so a replica stays with its peer while its lag falls.
func (p *Progress) needsCatchUpSource(node api.NodeID, lag time.Duration) bool {
	r := &p.replicas[node]
	lacksEntries := r.Received != p.log.Last.Index
	// The tail can outlast a trim, but Sender omits trimmed entries. A leader that appends nothing measures no lag.
	canStream := p.log.tail.startsAtOrBefore(r.Received+1) && p.retainsNextEntry(p.state.Leader, node)
	isBehind := lacksEntries && (p.states.GetState(node) != replicastate.Live || !canStream)
	isConverging := r.isRedirected && (2*lag > replicastate.MaxLiveLag || lag < r.previousLag)
	return r.Rebuilding || isBehind || isConverging
}

// chooseCatchUpSource returns the node from which node should fetch its backlog. That is the leader only if no peer
// can do as well, so that catch-up costs the leader's link and disk nothing.
func (p *Progress) chooseCatchUpSource(now host.Time, node api.NodeID) api.NodeID {
	r, leader := &p.replicas[node], p.state.Leader
	healthy := p.states.GetLive().With(leader)
	// Replicas that catch up from each other could all end up without a feed from the leader.
	live := healthy
	for peer := range healthy.Without(leader).All() {
		if p.IsRedirected(peer) {
			live = live.Without(peer)
		}
	}
	feeds, current := p.countFeeds(now, node), r.Source
	if r.isRedirected && r.Source == leader {
		current = r.directedSource
	}
	computeScore := func(candidate api.NodeID) uint64 {
		// In descending weight. The current source may hold a checkpoint that is partly copied. Each feed takes
		// more than the live rate from a source's link, so several on one source may never end.
		// A checkpoint takes too long to come from the leader while any peer has one from which the log continues.
		retainsNextEntry := p.retainsNextEntry(candidate, node)
		hasUsableCheckpoint := !retainsNextEntry && candidate != leader && p.retainsNextEntry(leader, candidate)
		flags := encodeFlags(
			retainsNextEntry, hasUsableCheckpoint, live.Contains(candidate), candidate != leader,
			candidate == current,
			feeds[candidate] == 0, feeds[candidate] <= 1, p.replicas[candidate].member.Group == r.member.Group,
		)
		// Among equals, the store with the least backlog has the most disk time to spare.
		sparePercent := maxPressurePercent - min(p.replicas[candidate].PressurePercent, maxPressurePercent)
		return flags*(maxPressurePercent+1) + sparePercent
	}
	best := leader
	for candidate := range (p.nodes.Without(node).Without(leader) &^ r.SilentSources).All() {
		peer := &p.replicas[candidate]
		isAhead := healthy.Contains(candidate) || peer.Durable > r.Received
		canServe := isAhead && p.states.IsReachable(now, candidate) && !peer.Rebuilding
		score, bestScore := computeScore(candidate), computeScore(best)
		if canServe && (score > bestScore || (score == bestScore && peer.Durable > p.replicas[best].Durable)) {
			best = candidate
		}
	}
	return best
}

// ListCheckpointSources returns the nodes from which a reachable replica copies a checkpoint.
func (p *Progress) ListCheckpointSources(now host.Time) (sources api.NodeSet) {
	for node := range p.nodes.All() {
		if r := &p.replicas[node]; r.Rebuilding && p.states.IsReachable(now, node) {
			sources = sources.With(r.Source)
		}
	}
	return sources
}

// countFeeds returns how many replicas other than node each peer has been told to feed.
func (p *Progress) countFeeds(now host.Time, node api.NodeID) (feeds [api.MaxMembers]uint8) {
	for other := range p.nodes.Without(node).All() {
		if p.IsRedirected(other) && p.states.IsReachable(now, other) {
			feeds[p.replicas[other].directedSource]++
		}
	}
	return feeds
}

// retainsNextEntry reports whether source has not trimmed the entry that follows the log of node.
func (p *Progress) retainsNextEntry(source, node api.NodeID) bool {
	return p.replicas[source].Base <= p.replicas[node].Received
}
