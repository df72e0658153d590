package txn

import (
	"encoding/binary"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/metadata"
)

// A client that gets no reply, or UNKNOWN, resends its write through another gateway, and may get REFUSED or ABORTED.
// If the first attempt then committed, that reply would be wrong. A retry has the same bytes and may commit, but it
// follows that reply. Two checks precede the logging of a write under a client's ID.
//
// The write states its arrival at its node or router on this leader's clock. It is refused unless that follows every
// failed attempt of its request on this leader, and on the earlier ones as far as
// control/refusals.go can tell them from those of other requests. See journal/bugs/f25-held-attempt.md.
//
// Its batch says what the gateway had heard from this leader before the write arrived. Unless that includes every
// other attempt, the write is deferred, and its gateway sends it again only if its client still awaits the reply. That
// needs no clock, and is the only check before cluster version 4. See journal/delayed-attempts.md.

// GetUnloggedCount returns forward.Contact.UnloggedCount.
func (s *Sequencer) GetUnloggedCount() uint64 { return s.failed.count }

// checkHeldAttempt returns an error if r had arrived before another attempt of its request failed.
func (s *Sequencer) checkHeldAttempt(r *prefetchedRequest) *api.Error {
	arrivedAt := s.ElectedAt + r.ArrivalTime
	attempt := &s.caller.Attempt
	precedesEarlierRefusal := r.ArrivalTime <= 0 &&
		s.EarlierRefusals.HasRefusalSince(attempt.RequestHash, metadata.EventTime{Local: arrivedAt, Leader: r.FormerArrival})
	if !r.HasArrivalTime || (!precedesEarlierRefusal && !s.failed.hasAttemptSince(r.User, attempt, arrivedAt)) {
		return nil
	}
	s.host.CountEvent("held_attempt_refused")
	return forward.ErrHeldAttempt
}

// mayPrecedeOtherAttempt reports whether r may have been sent before the leader saw another attempt under its ID.
func (s *Sequencer) mayPrecedeOtherAttempt(r *prefetchedRequest) bool {
	known, loggedIndex := r.batch.Known, r.record.Index
	if aborted := s.findAttempt(r); aborted != nil {
		loggedIndex = max(loggedIndex, aborted.Index)
	}
	return loggedIndex > known.LastIndex || s.failed.hasAttemptAfter(r.User, &s.caller.Attempt, known.UnloggedCount)
}

// sequenceAttempt is sequenceWrite, and records an attempt that fails at once. One that waits and is aborted is recorded
// through commit.Tracker.ObserveAbort.
func (s *Sequencer) sequenceAttempt(r *prefetchedRequest) *api.Error {
	if r.Origin == 0 || s.hasFinalOutcome(r) {
		return s.sequenceWrite(r)
	}
	queue, waitingCount := r.batch.queue, s.tracker.WaitingCount
	if queue.number == 0 {
		s.failed.queueCount++
		queue.number = s.failed.queueCount
	}
	s.caller.Attempt = commit.Attempt{
		RequestHash: max(binary.LittleEndian.Uint64(r.key[:])^r.Fingerprint, 1),
		Source:      commit.AttemptSource{Origin: r.Origin, Stream: queue.number, Session: r.Session},
	}
	s.caller.IsOpenRequest = s.state.GetClusterVersion() >= api.ClusterVersion4
	err := s.sequenceWrite(r)
	isPostponed := r.state != stateSequenced
	if !isPostponed && s.tracker.WaitingCount == waitingCount && (err == nil || err.DeniesEffect()) {
		s.failed.addAttempt(r.User, &s.caller.Attempt, s.now)
	}
	return err
}

// hasFinalOutcome reports whether the reply to r was settled before it, so that no delayed attempt can contradict it.
func (s *Sequencer) hasFinalOutcome(r *prefetchedRequest) bool {
	hasConflict := r.record.Conflict != nil && r.record.Fingerprint == r.Fingerprint
	return hasConflict || r.record.IsCommitted() || r.record.Cancelled || hasCommitted(s.findAttempt(r)) ||
		hasCommitted(s.outcomes.conflicts[conflictKey{r.key, r.Fingerprint}])
}
