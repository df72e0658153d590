package replication

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// Direct fan-out needs no link between two replicas, so a network that lacks some must not fail when the leader turns
// to relays. One relay that reaches nobody is avoided as a suspect. A replica that several running relays do not reach
// is fed directly. The evidence is silence: a shard that is merely late still arrives, and clears its relay.
// A relay is silent if a replica has heard nothing from it for one to two periods of maxRepairDelay after missing its
// shard.

type reachability struct {
	// missed holds the unheard relays whose shards the replica has missed in the present period, then in the last.
	missed [2]api.NodeSet
	bypass holdTimer
}

func (r *reachability) recordHeard(relays api.NodeSet) {
	r.missed[0] &^= relays
	r.missed[1] &^= relays
}

func (f *fanOut) reviewReachability(now host.Time) {
	if now-f.reviewedAt < maxRepairDelay {
		return
	}
	f.reviewedAt = now
	var running api.NodeSet
	for node := range f.subscribed.All() {
		if now-f.subscribers[node].heardAt < maxRepairDelay/2 {
			running = running.With(node)
		}
	}
	for node := range f.subscribed.All() {
		r := &f.reachability[node]
		if running.Contains(node) && (r.missed[1]&running).Count() >= 2 && now >= r.bypass.endsAt {
			f.bypassRelays(now, node)
		}
		r.missed = [2]api.NodeSet{0, r.missed[0]}
	}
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
