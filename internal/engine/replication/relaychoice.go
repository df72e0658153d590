package replication

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/host"
)

const (
	// suspicionDuration is how long a relay is avoided after a replica has missed its shard.
	suspicionDuration = time.Second
	// minBacklogDelay is the estimated queueing delay above which the cohort needs the link of every running relay.
	minBacklogDelay = 25 * time.Millisecond
)

type relayRecord struct {
	// turn is fanOut.turn when the node was last chosen.
	turn           uint64
	suspectedUntil host.Time
	// missedBy was the last replica to miss one of the node's shards, at missedAt.
	missedBy api.NodeID
	missedAt host.Time
	// forwardedAt is when a replica last reported a shard from the node.
	forwardedAt host.Time
}

// recordMiss suspects the relay after a report from one timely replica, or from any two.
func (r *relayRecord) recordMiss(now host.Time, replica api.NodeID, isTimely bool) {
	if isTimely || (replica != r.missedBy && now-r.missedAt < replicastate.SilenceTimeout) {
		r.suspectedUntil = now + suspicionDuration
	}
	r.missedBy = replica
	r.missedAt = now
}

// selectTimely returns those of nodes whose lag exceeds the median by at most half or hopDelay. There is at least one.
//
// While most nodes wait for a repair, their lags approach that of a failed one. So a node must also have followed the
// median's last confirmation. In case most nodes have failed, it must have confirmed something within minBacklogDelay
// of twice the lowest lag. Its lag would not do for that: a relay receives its own chunks first, and would stay the only
// timely node once they queue on its link.
func (f *fanOut) selectTimely(now host.Time, nodes api.NodeSet) api.NodeSet {
	states := f.progress.states
	lags, gaps := make([]time.Duration, 0, api.MaxMembers), make([]time.Duration, 0, api.MaxMembers)
	for node := range nodes.All() {
		lags = append(lags, states.GetLag(now, node))
		gaps = append(gaps, states.GetConfirmGap(now, node))
	}
	slices.Sort(lags)
	slices.Sort(gaps)
	medianLag, medianGap := lags[(len(lags)-1)/2], gaps[(len(gaps)-1)/2]
	lowestLag := lags[0] + f.estimateQueueDelay(nodes)
	maxGap := 2*lowestLag + minBacklogDelay
	for node := range nodes.All() {
		lag, gap := states.GetLag(now, node), states.GetConfirmGap(now, node)
		hasMissedConfirm := lag > medianLag && medianGap > hopDelay && gap > medianGap+hopDelay
		if lag > medianLag+max(medianLag/2, hopDelay) || gap > maxGap || hasMissedConfirm {
			nodes = nodes.Without(node)
		}
	}
	return nodes
}

// selectCandidates omits the nodes that are not live, are held or suspected, or feed a catch-up, unless that would
// leave all the forwarding to fewer than half of timely. During a backlog, a suspect that has forwarded a shard since
// counts as a candidate, because any relay may be late then.
func (f *fanOut) selectCandidates(now host.Time, timely api.NodeSet) api.NodeSet {
	states := f.progress.states
	candidates := timely & states.GetLive() &^ states.GetHeld()
	feedCounts := f.progress.countFeeds(now, f.self, f.progress.nodes)
	hasBacklog := f.estimateQueueDelay(timely) > minBacklogDelay
	for node := range candidates.All() {
		record := &f.relays[node]
		isSuspected := now < record.suspectedUntil && (!hasBacklog || record.forwardedAt <= record.missedAt)
		if isSuspected || feedCounts[node] > 0 {
			candidates = candidates.Without(node)
		}
	}
	if 2*candidates.Count() < timely.Count() {
		candidates = timely
	}
	if others := candidates &^ f.progress.selectBusyGateways(); others.Count() >= stripeWidth {
		return others
	}
	return candidates
}

// chooseRelays returns up to width of timely: those that have waited longest for a turn, in different groups where
// possible, so that a stripe outlasts a group.
func (f *fanOut) chooseRelays(now host.Time, timely api.NodeSet, width int) (relays api.NodeSet) {
	candidates := f.selectCandidates(now, timely)
	var preferred api.NodeSet
	for range min(width, candidates.Count()) {
		if preferred == 0 {
			preferred = candidates &^ relays
		}
		relay := api.NoNode
		for node := range preferred.All() {
			if relay == api.NoNode || f.relays[node].turn < f.relays[relay].turn {
				relay = node
			}
		}
		f.turn++
		f.relays[relay].turn = f.turn
		relays = relays.With(relay)
		preferred &^= f.links.groupNodes[relay].With(relay)
	}
	return relays
}
