package txn

import "github.com/tervola/quorate/internal/api"

// A gateway that loses its leader answers UNKNOWN, but its batch may still be in the network. The client resends
// through another gateway and gets REFUSED or ABORTED. If the batch then arrived and committed, that reply would be
// wrong.
//
// So each batch says what its gateway had heard from this leader before its writes arrived. A write is logged only if that
// includes every other attempt under its ID. Otherwise it is deferred, and its gateway sends it again only if it
// can be a retry. Nothing here is durable, because a batch is valid in one epoch. See
// journal/delayed-attempts.md.

// unloggedSlotCount bounds the memory of unloggedAttempts. Three IDs that share a slot can cost one of them a deferral.
const unloggedSlotCount = 1 << 16

// unloggedAttempts numbers the attempts under clients' IDs that have not become a write in the log.
type unloggedAttempts struct {
	count uint64
	// slots is nil while count is 0.
	slots []unloggedSlot
}

// unloggedSlot holds the number of the last attempt under keyHash, and that of the last one under any other of its IDs.
type unloggedSlot struct{ keyHash, number, otherNumber uint64 }

func (u *unloggedAttempts) addAttempt(keyHash uint64) {
	if u.slots == nil {
		u.slots = make([]unloggedSlot, unloggedSlotCount)
	}
	u.count++
	slot := &u.slots[keyHash%unloggedSlotCount]
	if slot.keyHash != keyHash {
		slot.keyHash, slot.otherNumber = keyHash, slot.number
	}
	slot.number = u.count
}

// hasAttemptAfter reports whether an attempt with keyHash may have followed the first knownCount ones.
func (u *unloggedAttempts) hasAttemptAfter(knownCount, keyHash uint64) bool {
	if u.count <= knownCount {
		return false
	}
	slot := &u.slots[keyHash%unloggedSlotCount]
	return slot.otherNumber > knownCount || (slot.keyHash == keyHash && slot.number > knownCount)
}

// GetUnloggedCount returns forward.Contact.UnloggedCount.
func (s *Sequencer) GetUnloggedCount() uint64 { return s.unlogged.count }

// mayPrecedeOtherAttempt reports whether r may have been sent before the leader saw another attempt under its ID.
func (s *Sequencer) mayPrecedeOtherAttempt(r *prefetchedRequest) bool {
	known, loggedIndex := r.batch.Known, r.record.Index
	if aborted := s.findAttempt(r); aborted != nil {
		loggedIndex = max(loggedIndex, aborted.Index)
	}
	return loggedIndex > known.LastIndex || s.unlogged.hasAttemptAfter(known.UnloggedCount, r.keyHash)
}

// sequenceAttempt is sequenceWrite, and records an attempt that leaves no write in the log.
func (s *Sequencer) sequenceAttempt(r *prefetchedRequest) *api.Error {
	err := s.sequenceWrite(r)
	// A lookup prefers the ID's conflict to an aborted write, and so would not show the index of this one.
	isInLookup := r.pending.Index != 0 && r.record.Conflict == nil && s.outcomes.firstConflicts[r.key] == nil
	if r.Origin != 0 && !r.needsRenewal && !r.isUnconfirmed && !isInLookup && !s.hasFinalOutcome(r) {
		s.unlogged.addAttempt(r.keyHash)
	}
	return err
}

// hasFinalOutcome reports whether the reply to r was settled before it, so that no delayed attempt can contradict it.
func (s *Sequencer) hasFinalOutcome(r *prefetchedRequest) bool {
	hasConflict := r.record.Conflict != nil && r.record.Fingerprint == r.Fingerprint
	return hasConflict || r.record.IsCommitted() || r.record.Cancelled || hasCommitted(s.findAttempt(r)) ||
		hasCommitted(s.outcomes.conflicts[conflictKey{r.key, r.Fingerprint}])
}
