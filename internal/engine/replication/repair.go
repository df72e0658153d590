package replication

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/host"
)

// When a relay fails, all its recipients miss the same chunks, and ask for the first at about the same time. The leader
// answers the first request by sending those chunks to the replica that asked, which has just shown that it runs, to be
// forwarded to the rest. So a repair costs the leader one copy, however many replicas there are.
//
// A replica that asks again later gets a copy of its own. If that does not help either, or the frame was never relayed,
// the leader sends an Append that reveals the gap, and the replica subscribes again.

// windowDrainDuration is how long a congested path is assumed to take for Options.WindowBytes.
const windowDrainDuration = 2 * maxQueueDelay

type relayedChunk struct {
	frames             []logentry.Frame
	recipients, relays api.NodeSet
	// dueAt is when the bytes that were in flight at sentAt should have arrived.
	sentAt, dueAt host.Time
	// copyDuration is how long a relay may take to send every recipient the bytes in flight. It is 0 without a backlog,
	// since the links then have capacity for a needless repair.
	copyDuration time.Duration
	// repaired have been sent the whole chunk directly. forwarder is the last that was asked to forward it, at forwardedAt.
	repaired    api.NodeSet
	forwarder   api.NodeID
	forwardedAt host.Time
}

func (c *relayedChunk) getLastIndex() uint64 { return c.frames[len(c.frames)-1].LastIndex }

// isLostWith reports whether the chunk cannot be decoded without the shards of the failed relays.
func (c *relayedChunk) isLostWith(failed api.NodeSet) bool {
	return (c.relays &^ failed).Count() < max(c.relays.Count()-1, 1)
}

// isInTransit reports whether the nodes that forward the chunk may still be sending their copies. failed holds the relays
// whose shards are missing.
func (c *relayedChunk) isInTransit(now host.Time, failed, running api.NodeSet) bool {
	if c.forwardedAt != 0 && now-c.forwardedAt < c.copyDuration && running.Contains(c.forwarder) {
		return true
	}
	dataCount := time.Duration(max(c.relays.Count()-1, 1))
	return now-c.sentAt < c.copyDuration/dataCount && !c.isLostWith(failed&^running)
}

// allowForCopies sets the copyDuration of the chunks that were just sent to cohort. The first ones of a burst precede
// the backlog that they are part of.
func (f *fanOut) allowForCopies(now host.Time, cohort, timely api.NodeSet) {
	delay := f.estimateQueueDelay(timely)
	if delay <= minBacklogDelay {
		return
	}
	for offset := f.chunks.Len() - 1; offset >= 0 && now-f.chunks.At(offset).sentAt <= hopDelay; offset-- {
		if chunk := f.chunks.At(offset); chunk.recipients == cohort {
			chunk.copyDuration = max(chunk.copyDuration, delay*time.Duration(cohort.Count()))
		}
	}
}

func (f *fanOut) selectLacking(chunk *relayedChunk) (lacking api.NodeSet) {
	for node := range (chunk.recipients & f.subscribed).All() {
		if f.subscribers[node].receivedIndex < chunk.getLastIndex() {
			lacking = lacking.With(node)
		}
	}
	return lacking
}

// estimateQueueDelay returns an upper estimate of the time to deliver the bytes that are in flight to all of nodes.
// Unlike a measured delay, it rises as soon as a burst is sent.
func (f *fanOut) estimateQueueDelay(nodes api.NodeSet) time.Duration {
	windowBytes := f.log.options.WindowBytes
	queuedBytes := windowBytes
	for node := range nodes.All() {
		queuedBytes = min(queuedBytes, f.subscribers[node].flow.inFlightBytes)
	}
	return windowDrainDuration * time.Duration(queuedBytes) / time.Duration(windowBytes)
}

func (f *fanOut) releaseChunks() {
	for f.chunks.Len() > 0 && (f.chunkBytes > 2*f.log.options.WindowBytes || f.selectLacking(f.chunks.Front()) == 0) {
		f.chunkBytes -= sumFrameBytes(f.chunks.PopFront().frames)
	}
}

// HandleRepairRequest sends the frames that a relay has failed to deliver.
func (s *Sender) HandleRepairRequest(now host.Time, from api.NodeID, session Session, request *RepairRequest) {
	if s.fanOut == nil || !s.subscribed.Contains(from) {
		return
	}
	target := s.subscribers[from]
	if target.session == session && target.receivedIndex < request.Index && request.Index < target.nextIndex {
		target.repairRequestedAt = now
		s.fanOut.repair(now, target, request)
	}
}

func (f *fanOut) repair(now host.Time, target *subscriber, request *RepairRequest) {
	offset := f.chunks.RIndex(func(chunk *relayedChunk) bool {
		return chunk.recipients.Contains(target.node) &&
			chunk.frames[0].FirstIndex <= request.Index && request.Index <= chunk.getLastIndex()
	})
	if offset < 0 || f.chunks.At(offset).repaired.Contains(target.node) {
		// This follows the frame on the same connection, so it is harmless unless the frame was lost.
		f.sendAppend(target, &Append{NextIndex: request.Index + 1})
		return
	}
	missing := f.chunks.At(offset)
	if now < missing.dueAt || now-missing.sentAt < 2*f.links.queueDelay {
		return // The shards may still be in a queue, which a repair would lengthen.
	}
	failed := (missing.relays &^ request.Senders).Without(target.node)
	running := f.selectRunning(now)
	if missing.isInTransit(now, failed, running) {
		return // A repair would cost the leader's link and another relay's as much as the copies that are in transit.
	}
	f.reachability[target.node].recordMissed(failed, missing.sentAt)
	// A replica that is slow itself cannot replace a relay, nor prove anything about one.
	isTimely := f.selectTimely(now, missing.recipients&f.subscribed).Contains(target.node)
	for relay := range failed.All() {
		f.relays[relay].recordMiss(now, target.node, isTimely)
	}
	if missing.forwardedAt != 0 && now-missing.forwardedAt < f.estimator.getRoundTrip(target.node)+2*hopDelay {
		return
	}
	f.log.host.CountEvent("relay_repaired")
	// A relay that still forwards may only be late, so its later chunks are not sent again before they are due.
	silent := f.selectSilent(failed, missing.sentAt+(now-missing.sentAt)/2)
	for ; offset < f.chunks.Len(); offset++ {
		chunk := f.chunks.At(offset)
		isPending := chunk.recipients.Contains(target.node) && chunk.repaired == 0
		isLost := chunk.isLostWith(silent) || (now >= chunk.dueAt && chunk.isLostWith(failed))
		if chunk == missing || (isTimely && isPending && isLost && !chunk.isInTransit(now, failed, running)) {
			f.resendChunk(now, chunk, target.node, isTimely)
		}
	}
}

// selectSilent returns those of relays from which no replica has reported a shard after since.
func (f *fanOut) selectSilent(relays api.NodeSet, since host.Time) api.NodeSet {
	for relay := range relays.All() {
		if f.relays[relay].forwardedAt > since {
			relays = relays.Without(relay)
		}
	}
	return relays
}

func (f *fanOut) resendChunk(now host.Time, chunk *relayedChunk, node api.NodeID, shouldForward bool) {
	shard := f.newShard(chunk.frames, 1)
	chunk.repaired = chunk.repaired.With(node)
	if shouldForward {
		shard.Recipients = f.selectLacking(chunk) &^ chunk.repaired
		chunk.forwarder, chunk.forwardedAt = node, now
	}
	f.log.host.Send(node, host.ChannelReplication, shard.encodeHeader(f.epoch), joinFrames(chunk.frames))
}
