package replication

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// Direct fan-out needs no link between two replicas, so a network that lacks some must not fail when the leader turns
// to relays. One relay that reaches nobody is avoided as a suspect. A replica that several running relays do not reach
// is fed directly. The evidence is silence: a shard that is merely late still arrives, and clears its relay.
//
// A shard can wait for seconds on the leader's link, which would then be least able to feed every replica directly. So
// the silence counts only from when the relay has the shard, and must outlast what forwarding takes on such a link.

// forwardingFactor times the duration of a shard's way to its relay is allowed for the relay's copies.
const forwardingFactor = 3

type reachability struct {
	// missed holds the relays whose shards the replica has missed, and that it has not heard since.
	missed api.NodeSet
	shards [api.MaxMembers]missedShard
	bypass holdTimer
}

// missedShard is the first that a replica has missed of one relay.
type missedShard struct {
	sentAt host.Time
	// dueAt is 0 until the relay has the shard.
	dueAt host.Time
}

func (r *reachability) recordMissed(relays api.NodeSet, sentAt host.Time) {
	for relay := range (relays &^ r.missed).All() {
		r.shards[relay] = missedShard{sentAt: sentAt}
	}
	r.missed |= relays
}

func (r *reachability) recordHeard(relays api.NodeSet) { r.missed &^= relays }

func (f *fanOut) reviewReachability(now host.Time) {
	if now-f.reviewedAt < maxRepairDelay/2 {
		return
	}
	f.reviewedAt = now
	running := f.selectRunning(now)
	for node := range f.progress.nodes.All() {
		r := &f.reachability[node]
		r.missed &= running
		if !running.Contains(node) {
			r.missed = 0
		}
		if f.selectOverdue(now, r).Count() >= 2 && now >= r.bypass.endsAt {
			r.missed = 0
			f.bypassRelays(now, node)
		}
	}
}

// selectRunning returns the subscribers that have confirmed within maxRepairDelay.
func (f *fanOut) selectRunning(now host.Time) (running api.NodeSet) {
	for node := range f.subscribed.All() {
		if now-f.subscribers[node].heardAt < maxRepairDelay {
			running = running.With(node)
		}
	}
	return running
}

// selectOverdue returns the relays whose missed shards should have arrived.
func (f *fanOut) selectOverdue(now host.Time, r *reachability) (overdue api.NodeSet) {
	for relay := range r.missed.All() {
		switch shard := &r.shards[relay]; {
		case f.subscribers[relay].echo < shard.sentAt:
		case shard.dueAt == 0:
			shard.dueAt = now + maxRepairDelay + forwardingFactor*(now-shard.sentAt)
		case now >= shard.dueAt:
			overdue = overdue.With(relay)
		}
	}
	return overdue
}

func (f *fanOut) bypassRelays(now host.Time, node api.NodeID) {
	f.log.host.CountEvent("relays_bypassed")
	f.reachability[node].bypass.start(now, retestInterval)
	for chunk := range f.chunks.Iter() {
		if (f.selectLacking(chunk) &^ chunk.repaired).Contains(node) {
			f.resendChunk(now, chunk, node, false)
		}
	}
}
