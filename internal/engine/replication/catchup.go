package replication

import (
	"cmp"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/host"
)

// maxPeerCopyCount bounds the copies of the log that a peer sends while hasTooFewPeers.
const maxPeerCopyCount = 2

// chooseSource fills the fields of directive that say who feeds node.
func (p *Progress) chooseSource(now host.Time, node api.NodeID, directive *Directive) {
	r := &p.replicas[node]
	lag := p.states.GetLag(now, node)
	directive.Source = p.state.Leader
	directive.ShouldDrain = p.states.IsReachable(now, r.Source)
	needsSource := r.isReadReplica() || p.needsCatchUpSource(now, node, lag)
	if needsSource {
		directive.Source = p.choosePeer(now, node, lag)
	} else {
		r.feed = feedMonitor{}
	}
	r.awaitsPeer = needsSource && p.replicas[directive.Source].awaitsCheckpoint() &&
		p.selectGroupPeers(node).Contains(directive.Source)
	r.lacksSource = needsSource && (r.awaitsPeer || !p.retainsNextEntry(directive.Source, node))
	// A new leader may not have heard yet of a peer that retains more.
	directive.NeedsCheckpoint = r.lacksSource && !r.awaitsPeer && p.states.GetEpochAge(now) > replicastate.SilenceTimeout
	directive.AwaitsPeer = r.awaitsPeer && p.state.GetClusterVersion() >= api.ClusterVersion5
	r.isCatchingUp = needsSource
	r.directedSource = directive.Source
	r.isRedirected = directive.Source != p.state.Leader
	r.previousLag = lag
}

// choosePeer returns the source of a node that is outside the live stream.
func (p *Progress) choosePeer(now host.Time, node api.NodeID, lag time.Duration) api.NodeID {
	r, competitors := &p.replicas[node], p.nodes
	if r.isReadReplica() {
		competitors = p.recipients
		// Its feed never ends, so nothing else would let it try a slow source again.
		if lag > replicastate.MaxLiveLag {
			r.laggedAt = now
		} else if now-r.laggedAt > retestInterval {
			r.feed = feedMonitor{}
		}
	}
	feeds := p.countFeeds(now, node, competitors)
	// A source in the group is left only once it counts as slow, whether or not it has other feeds.
	isShared := feeds[r.Source] > 0 && !p.selectGroupPeers(node).Contains(r.Source)
	r.feed.observeProgress(now, r, &p.replicas[r.Source], lag, p.log.appendedBytes, isShared)
	source := p.chooseCatchUpSource(now, node, &feeds)
	if peer := p.chooseGroupSource(now, node, !p.retainsNextEntry(source, node)); peer != api.NoNode {
		return peer
	}
	return source
}

// getCurrentSource returns the source that the replica uses, or is about to.
func (r *replica) getCurrentSource() api.NodeID {
	if r.isCatchingUp && !r.Rebuilding {
		return r.directedSource
	}
	return r.Source
}

// updateFeedDelay follows each Confirm of r. Its Echo is on the clock of its source, which a peer's own Confirm reports.
// That reading is old by the peer's delay to the leader, so a distant peer's feedDelay is too low.
func (p *Progress) updateFeedDelay(now host.Time, r *replica, isNewSession bool) {
	switch source := &p.replicas[r.Source]; {
	case r.Echo != 0 && r.Source == p.state.Leader:
		r.feedDelay = now - r.Echo
	case r.Echo != 0 && source.confirmedAt != 0:
		r.feedDelay = source.SentAt + now - source.confirmedAt - r.Echo
	case isNewSession:
		r.feedDelay = 0
	}
}

// IsRedirected reports whether the last Directive has told node to use another source than the leader.
func (p *Progress) IsRedirected(node api.NodeID) bool { return p.replicas[node].isRedirected }

// needsCatchUpSource reports whether node is too far behind for the live stream.
//
// The lag that ends a catch-up is half of the lag that starts one, so the round trip that a change of source costs
// cannot undo it. The leader sends whatever backlog is left then, so a replica stays with its peer while its lag falls.
func (p *Progress) needsCatchUpSource(now host.Time, node api.NodeID, lag time.Duration) bool {
	r := &p.replicas[node]
	lacksEntries := r.Received != p.log.Last.Index
	// The tail can outlast a trim, but Sender omits trimmed entries. A leader that appends nothing measures no lag.
	canStream := p.log.tail.startsAtOrBefore(r.Received+1) && p.retainsNextEntry(p.state.Leader, node)
	isBehind := lacksEntries && (!p.followsCohort(now, node, lag) || !canStream)
	isConverging := r.isRedirected && (2*lag > replicastate.MaxLiveLag || lag < r.previousLag)
	return r.Rebuilding || isBehind || isConverging
}

// followsCohort reports whether node is live, or would be without the lag that most replicas have. That lag is a queue
// on the way from the leader. A feed from a peer would not shorten it, but take the links that the relays need to drain
// it, so that further replicas fall behind. See journal/bugs/f252-slow-recovery-from-a-backlog.md.
func (p *Progress) followsCohort(now host.Time, node api.NodeID, lag time.Duration) bool {
	state := p.states.GetState(node)
	if state != replicastate.CatchingUp || lag <= replicastate.MaxLiveLag || p.replicas[node].isCatchingUp {
		return state == replicastate.Live
	}
	// A higher median is no queue: most replicas have been absent, and the others can feed them.
	queueDelay := min(p.states.GetMedianLag(now, p.state.Leader), replicastate.MaxLiveLag)
	return lag-queueDelay <= replicastate.MaxLiveLag
}

// chooseCatchUpSource returns the node from which node should fetch its backlog. That is the leader only if no peer
// can do as well, so that catch-up costs the leader's link and disk nothing. feeds is a result of countFeeds.
func (p *Progress) chooseCatchUpSource(now host.Time, node api.NodeID, feeds *feedCounts) api.NodeID {
	r, leader := &p.replicas[node], p.state.Leader
	healthy := p.states.GetLive().With(leader)
	live := healthy
	for peer := range healthy.Without(leader).All() {
		if p.IsRedirected(peer) {
			live = live.Without(peer)
		}
	}
	current := r.getCurrentSource()
	copySources := cmp.Or(r.StagedSources, api.NodeSet(0).With(current))
	busyGateways, lacksPeers := p.selectBusyGateways(), hasTooFewPeers(feeds, leader, live.Without(leader).Count())
	if r.isReadReplica() {
		live, lacksPeers = live&^p.Applying, false // It gets only what its source has applied.
	}
	computeScore := func(candidate api.NodeID) uint64 {
		// In descending weight. A checkpoint takes too long to come from the leader while any peer has one from which
		// the log continues. Each feed takes more than the live rate from a source's link, so several on one source
		// may never end. Once a feed has been too slow, any node without one is better, also one that catches up itself.
		retainsNextEntry := p.retainsNextEntry(candidate, node)
		hasUsableCheckpoint := !retainsNextEntry && candidate != leader && p.retainsNextEntry(leader, candidate)
		mayHoldPartialCopy := copySources.Contains(candidate) && (r.Rebuilding || !retainsNextEntry)
		isSpare, isSlow := r.feed.isStarved && feeds[candidate] == 0, r.feed.slowSources.Contains(candidate)
		// Further tries take ever longer, and slow peers may all have the same limit.
		isFallback := candidate == leader && r.feed.slowSources.Count() > 1
		copyCount := feeds[candidate]
		if busyGateways.Contains(candidate) {
			copyCount++
		}
		isOverloaded := lacksPeers && copyCount >= maxPeerCopyCount && !mayHoldPartialCopy
		flags := encodeFlags(
			retainsNextEntry, hasUsableCheckpoint, isSpare, !isSlow, isSpare && !isSlow && candidate == current,
			isFallback && !isSlow, live.Contains(candidate), !isOverloaded || candidate == leader,
			candidate != leader, mayHoldPartialCopy,
			copyCount == 0, copyCount <= 1, candidate == current,
			p.replicas[candidate].member.Group == r.member.Group,
		)
		// Among equals, the store with the least backlog has the most disk time to spare.
		sparePercent := maxPressurePercent - min(p.replicas[candidate].PressurePercent, maxPressurePercent)
		return flags*(maxPressurePercent+1) + sparePercent
	}
	best := leader
	for candidate := range (p.nodes.Without(node).Without(leader) &^ r.SilentSources).All() {
		peer := &p.replicas[candidate]
		// A replica that has reached the end of its source's log advances with it.
		isAhead := healthy.Contains(candidate) || peer.Durable > r.Received ||
			(r.feed.isStarved && (candidate == current || peer.Received >= r.Received))
		canServe := isAhead && p.states.IsReachable(now, candidate) && !peer.Rebuilding && !p.isFedBy(candidate, node)
		score, bestScore := computeScore(candidate), computeScore(best)
		if canServe && (score > bestScore || (score == bestScore && peer.Durable > p.replicas[best].Durable)) {
			best = candidate
		}
	}
	return best
}

// hasTooFewPeers reports whether the replicas that catch up from leader outnumber its peerCount live peers, or would with
// maxPeerCopyCount on each peer. They are then its main cohort, which relays feed at the cost of one copy. feeds omits
// one replica, which counts too.
func hasTooFewPeers(feeds *feedCounts, leader api.NodeID, peerCount int) bool {
	laggingCount := 1
	for _, feedCount := range feeds {
		laggingCount += int(feedCount)
	}
	return max(laggingCount-maxPeerCopyCount*peerCount, int(feeds[leader])+1) > peerCount
}

// isFedBy reports whether the directed sources lead from node to source. They form no cycle, in which no replica would
// have a feed from the leader.
func (p *Progress) isFedBy(node, source api.NodeID) bool {
	for node != source && p.IsRedirected(node) {
		node = p.replicas[node].directedSource
	}
	return node == source
}

type feedCounts [api.MaxMembers]uint8

// countFeeds returns for each source how many of nodes, other than node, have been told to catch up from it.
func (p *Progress) countFeeds(now host.Time, node api.NodeID, nodes api.NodeSet) (feeds feedCounts) {
	for other := range nodes.Without(node).All() {
		if p.replicas[other].isCatchingUp && p.states.IsReachable(now, other) {
			feeds[p.replicas[other].directedSource]++
		}
	}
	return feeds
}

// retainsNextEntry reports whether source has not trimmed the entry that follows the log of node.
func (p *Progress) retainsNextEntry(source, node api.NodeID) bool {
	return p.replicas[source].Base <= p.replicas[node].Received
}
