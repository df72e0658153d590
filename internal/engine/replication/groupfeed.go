package replication

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// The link between two groups is the scarce one, so the log and a checkpoint should cross it once. The read replicas of a
// group, and the voters of a distant group that catch up, therefore form a tree in which only the root has a source in
// another group. Read replicas do so at any distance, because that also spares the voters.
//
// No plan is stored. Each replica prefers a member of its group that is not behind it, and the one that finds none is the
// root. So when a member fails, or feedMonitor finds its feed too slow, the others attach themselves elsewhere.
// See journal/read-replicas.md.

// chooseGroupSource returns the member of node's group that should feed it, or api.NoNode. needsCheckpoint says that the
// best other source lacks node's next entry.
func (p *Progress) chooseGroupSource(now host.Time, node api.NodeID, needsCheckpoint bool) api.NodeID {
	r, best := &p.replicas[node], api.NoNode
	candidates := p.selectGroupPeers(node) &^ r.SilentSources &^ r.feed.slowSources
	if candidates == 0 {
		return best
	}
	feeds := p.countFeeds(now, node, p.recipients)
	var bestScore uint64
	for candidate := range candidates.All() {
		peer, isCurrent := &p.replicas[candidate], candidate == r.getCurrentSource()
		isFed := peer.isCatchingUp || p.states.GetLive().Contains(candidate)
		if !isFed || !p.states.IsReachable(now, candidate) || peer.IsDiskFull || p.isFedBy(candidate, node) {
			continue
		}
		// A peer that is copying a checkpoint is worth waiting for only if node needs one too.
		hasNextEntry := !peer.awaitsCheckpoint() && p.retainsNextEntry(candidate, node)
		isUsable := (hasNextEntry && (isCurrent || !p.isBehind(peer, r))) || (!hasNextEntry && needsCheckpoint)
		if r.Rebuilding {
			isUsable = isCurrent
		}
		flags := encodeFlags(
			true, hasNextEntry, feeds[candidate] < maxPeerCopyCount, peer.isReadReplica(), isCurrent, !peer.awaitsCheckpoint(),
		)
		if score := flags*api.MaxMembers + api.MaxMembers - 1 - p.countHops(candidate); isUsable && score > bestScore {
			best, bestScore = candidate, score
		}
	}
	return best
}

// selectGroupPeers returns the nodes with which node shares one feed from other groups. A read replica never feeds a
// voter, which needs the uncommitted frames too.
func (p *Progress) selectGroupPeers(node api.NodeID) api.NodeSet {
	r, nodes := &p.replicas[node], p.recipients
	if !r.isReadReplica() {
		nodes = p.nodes
		if p.links == nil || p.links.isNear(node, p.log.options.SeparatesGroups) {
			return 0
		}
	}
	group := metadata.SelectMembers(p.state.Members, func(m *metadata.Member) bool { return m.Group == r.member.Group })
	return (nodes & group).Without(node).Without(p.state.Leader)
}

// isBehind reports whether peer trails r by more than the age of a report can explain.
func (p *Progress) isBehind(peer, r *replica) bool {
	if peer.Received >= r.Received {
		return false
	}
	peerAge, isKnown := p.log.frameTimes.findAge(peer.Received + 1)
	age, _ := p.log.frameTimes.findAge(r.Received + 1)
	return !isKnown || peerAge-age > maxInTransitExcess
}

// countHops returns the number of peers between node and the leader's stream.
func (p *Progress) countHops(node api.NodeID) (count uint64) {
	for ; p.IsRedirected(node); node = p.replicas[node].directedSource {
		count++
	}
	return count
}

// awaitsCheckpoint reports whether the replica's log is about to be replaced.
func (r *replica) awaitsCheckpoint() bool { return r.Rebuilding || r.lacksSource }

func (r *replica) isReadReplica() bool { return r.member.Role == metadata.RoleReadReplica }
