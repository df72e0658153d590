package engine

import (
	"cmp"
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/engine/txn"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/host"
)

// gatewayKey identifies a node's gateway, or a router's, whichever node its batches come from.
type gatewayKey struct {
	node   api.NodeID
	router uint64
}

func newGatewayKey(from api.NodeID, id forward.StreamID) gatewayKey {
	if id.Router != 0 {
		return gatewayKey{api.NoNode, id.Router}
	}
	return gatewayKey{node: from}
}

// streamSet holds the newest stream of each gateway. The zero value is ready.
type streamSet struct {
	byGateway map[gatewayKey]*stream
	// ready holds the streams that a pass visits: those with a batch, a response or an entry that is not safe.
	ready    []*stream
	expireAt host.Time
	// ended holds the streams that have ended, until their waiters are dropped.
	ended []*stream
	// deferralBytes counts the deferrals that routers have not acknowledged.
	deferralBytes fairshare.Accounts
}

// maxDeferralBytes is the limit of streamSet.deferralBytes. One user may hold two thirds of it.
const maxDeferralBytes, deferralHeadroomDivisor = 48 << 20, 2

func (set *streamSet) getDeferralAccount(user string) *fairshare.Account {
	set.deferralBytes.Limit = maxDeferralBytes
	set.deferralBytes.HeadroomDivisor = deferralHeadroomDivisor
	return set.deferralBytes.GetAccount(user)
}

// endStream releases what s holds. The caller removes it from ready.
func (set *streamSet) endStream(s *stream) {
	for s.batches.Len() > 0 {
		s.removeBatch(0)
	}
	s.isReplaced = true
	s.queue.Deferrals = txn.Deferrals{}
	s.chargeDeferrals()
	if !s.waiters.IsEmpty() {
		set.ended = append(set.ended, s)
	}
}

// dropEndedWaiters does one pass's part of its work, and reports whether any is left.
func (set *streamSet) dropEndedWaiters(tracker *commit.Tracker) bool {
	remainingCount := 2 * maxPassOperations // It outpaces the sequencing of their resends.
	set.ended = slices.DeleteFunc(set.ended, func(s *stream) bool {
		remainingCount -= tracker.DropWaiters(&s.waiters, remainingCount)
		return s.waiters.IsEmpty()
	})
	return len(set.ended) > 0
}

// findStream returns the gateway's newest stream, which is a new one if id is newer than the last.
func (set *streamSet) findStream(from api.NodeID, id forward.StreamID) *stream {
	key := newGatewayKey(from, id)
	if s := set.byGateway[key]; s != nil {
		if !s.reply.Stream.Precedes(id) {
			return s
		}
		set.endStream(s)
		set.ready = slices.DeleteFunc(set.ready, func(other *stream) bool { return other == s })
	}
	if set.byGateway == nil {
		set.byGateway = map[gatewayKey]*stream{}
	}
	set.byGateway[key] = newStream(set, from, id)
	return set.byGateway[key]
}

func (s *stream) markReady() {
	if !s.isReady {
		s.isReady = true
		s.set.ready = append(s.set.ready, s)
	}
}

func (s *stream) hasUnsentResponses() bool {
	return len(s.reply.Responses) > 0 || s.gate.hasResponses() || len(s.unrecorded.responses) > 0 ||
		s.reply.UnconfirmedTag != 0 || s.mirror.sentSequence > s.reply.Retention.MirroredSequence
}

// removeIdle follows the replies of a pass.
func (set *streamSet) removeIdle(now host.Time, safeIndex uint64) {
	set.ready = slices.DeleteFunc(set.ready, func(s *stream) bool {
		s.isReady = s.isReplyDue || s.hasUnsentResponses() || s.batches.Len() > 0 || s.lastIndex > safeIndex
		s.visitedAt = now
		if !s.chargeDeferrals() {
			set.endStream(s) // The gateway's next batch gets the reset.
			s.isReady = false
		}
		if !s.isReady && s.reply.Stream.Router != 0 && cap(s.reply.Responses) > maxIdleResponseCount {
			s.reply.Responses = nil
		}
		return !s.isReady
	})
	if now < set.expireAt {
		return
	}
	set.expireAt = now + forward.RouterStreamTimeout
	maps.DeleteFunc(set.byGateway, func(key gatewayKey, s *stream) bool {
		isExpired := key.router != 0 && now-s.visitedAt > forward.RouterStreamTimeout
		if isExpired {
			set.endStream(s)
		}
		return isExpired
	})
}

func (set *streamSet) hasOpenBatches() bool {
	return slices.ContainsFunc(set.ready, func(s *stream) bool { return s.openCount > 0 })
}

// listStreams returns every stream, in an order that does not depend on the map's.
func (set *streamSet) listStreams() []*stream {
	return slices.SortedFunc(maps.Values(set.byGateway), func(a, b *stream) int {
		return cmp.Or(cmp.Compare(a.reply.Stream.Router, b.reply.Stream.Router), cmp.Compare(a.node, b.node))
	})
}
