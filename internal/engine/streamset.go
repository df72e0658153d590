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
	// ready holds the streams that each pass visits: those with a batch, or a response that may leave. A stream whose
	// writes wait for their scope is in no list, because the tracker's response makes it ready.
	ready []*stream
	// parked holds those that wait for the progress of the log or for a proof of the epoch. They are visited only when
	// progress changes, which is a few times for each frame, however many batches arrive. A stream can be in both lists.
	parked   []*stream
	progress streamProgress
	expireAt host.Time
	// ended holds the streams that have ended, until their waiters are dropped.
	ended []*stream
	// deferralBytes counts the deferrals that routers have not acknowledged.
	deferralBytes fairshare.Accounts
	recycler      batchRecycler
}

// streamProgress is everything that a parked stream waits for.
type streamProgress struct {
	proof                  epochProof
	framedIndex, safeIndex uint64
	needsTableGrant        bool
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
	return len(s.reply.Responses) > 0 || len(s.unrecorded.responses) > 0 ||
		s.mirror.sentSequence > s.reply.Retention.MirroredSequence
}

func (s *stream) awaitsProof() bool { return s.gate.hasResponses() || s.reply.UnconfirmedTag != 0 }

// setProgress precedes the replies of a pass, and makes the parked streams ready that progress concerns.
func (set *streamSet) setProgress(now host.Time, progress streamProgress) {
	previous := set.progress
	if progress == previous {
		return
	}
	set.progress = progress
	set.parked = slices.DeleteFunc(set.parked, func(s *stream) bool {
		s.journal.MarkProgress(progress.framedIndex, progress.safeIndex, now)
		// holdUnrecorded records the gateway of a weak write together with its grant.
		needsRecord := progress.needsTableGrant && !previous.needsTableGrant && s.weakIndex > progress.safeIndex
		if !s.isReplaced && (needsRecord || (s.awaitsProof() && progress.proof != previous.proof)) {
			s.markReady()
		}
		s.isParked = s.needsProgress()
		return !s.isParked
	})
}

func (s *stream) needsProgress() bool {
	return !s.isReplaced && (s.awaitsProof() || s.lastIndex > s.set.progress.safeIndex)
}

// removeIdle follows the replies of a pass.
func (set *streamSet) removeIdle(now host.Time) {
	set.ready = slices.DeleteFunc(set.ready, func(s *stream) bool {
		s.isReady = s.isReplyDue || s.hasUnsentResponses() || s.batches.Len() > 0
		s.visitedAt = now
		if !s.chargeDeferrals() {
			set.endStream(s) // The gateway's next batch gets the reset.
			s.isReady = false
		}
		if !s.isParked && s.needsProgress() {
			s.isParked = true
			set.parked = append(set.parked, s)
		}
		if !s.isReady && !s.isParked && s.reply.Stream.Router != 0 && cap(s.reply.Responses) > maxIdleResponseCount {
			s.reply.Responses = nil
		}
		return !s.isReady
	})
	if now < set.expireAt {
		return
	}
	set.expireAt = now + forward.RouterStreamTimeout
	maps.DeleteFunc(set.byGateway, func(key gatewayKey, s *stream) bool {
		isExpired := key.router != 0 && !s.isParked && now-s.visitedAt > forward.RouterStreamTimeout
		if isExpired {
			set.endStream(s)
		}
		return isExpired
	})
}

// isDrained reports whether every response has been sent.
func (set *streamSet) isDrained() bool {
	isBlocking := func(s *stream) bool { return !s.isReplaced && (s.hasUnsentResponses() || s.awaitsProof()) }
	return !slices.ContainsFunc(set.ready, isBlocking) && !slices.ContainsFunc(set.parked, isBlocking)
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
