package txn

import (
	"slices"

	"github.com/tervola/quorate/internal/codec/forward"
)

// overlayBytesPerSlot sizes hintFilter: a million slots with the default budget.
const overlayBytesPerSlot = 512

// hintFilter tells whether a key has been written since a gateway read it, however long ago that was.
type hintFilter struct {
	// lastWrites holds, for each residue of a key's hash, the index of the last sequenced write. It is nil until the
	// leader first asks for hints.
	lastWrites []uint64
	// minIndex is at or above each write that lastWrites omits: those before its allocation, and the merged writes
	// to tables that are no longer fenced.
	minIndex uint64
}

func (f *hintFilter) getSlot(hash uint64) *uint64 {
	return &f.lastWrites[hash%uint64(len(f.lastWrites))]
}

// recordWrite notes that pending takes effect at index.
func (f *hintFilter) recordWrite(pending *pendingWrite, index uint64) {
	for i := 0; i < len(pending.links) && f.lastWrites != nil; i++ {
		*f.getSlot(pending.links[i].hash) = index
	}
}

// EnableHints makes the sequencer accept hints from now on.
func (s *Sequencer) EnableHints() {
	if s.hintFilter.lastWrites == nil {
		s.hintFilter.lastWrites = make([]uint64, s.overlayBytes.Limit/overlayBytesPerSlot+1)
		s.hintFilter.minIndex = s.appender.GetLastIndex()
	}
}

// AddHints ends the wait of the requests that hints cover, and starts the reads that those still need. It
// reports whether others still wait.
func (s *Sequencer) AddHints(batch *Batch, hints *forward.Hints) (isWaiting bool) {
	if s.areHintsRecent(hints) {
		s.host.CountEvent("read_hints_used")
		for i := range hints.Reads {
			s.applyHint(batch, &hints.Reads[i], hints.Applied.Index)
		}
	} else {
		s.host.CountEvent("read_hints_outdated")
	}
	s.endHintWait(batch, hints.FirstRequest, hints.EndRequest)
	return batch.hintWaitCount > 0
}

// ExpireHints starts the reads of the requests whose hints have not arrived.
func (s *Sequencer) ExpireHints(batch *Batch) {
	s.host.CountEvent("read_hints_overdue")
	s.endHintWait(batch, 0, len(batch.requests))
}

func (s *Sequencer) areHintsRecent(hints *forward.Hints) bool {
	if hints.Applied.Epoch != s.state.Epoch || hints.Applied.Index < s.hintFilter.minIndex {
		return false
	}
	return s.hintFilter.lastWrites != nil
}

// applyHint uses a hint that was read after appliedIndex, if it is as recent as the leader's own store.
func (s *Sequencer) applyHint(batch *Batch, hint *forward.Hint, appliedIndex uint64) {
	if hint.Request >= len(batch.requests) {
		return
	}
	r := &batch.requests[hint.Request]
	if !r.awaitsHints || hint.Operation >= len(r.keys) || !r.keys[hint.Operation].needsValue {
		return
	}
	key := &r.keys[hint.Operation]
	_, options := r.describeRead(hint.Operation)
	isSufficient := hint.Table == key.table && (options.VersionOnly || !hint.VersionOnly)
	isUnchanged := *s.hintFilter.getSlot(key.hash) <= appliedIndex
	if isUnchanged && isSufficient && !slices.Contains(s.catalog.logged.Fenced, hint.Table) {
		r.setValue(key, hint.Value)
	}
}

func (s *Sequencer) endHintWait(batch *Batch, firstOffset, endOffset int) {
	jobs := jobBuilder{sequencer: s, batch: batch}
	for i := firstOffset; i < min(endOffset, len(batch.requests)); i++ {
		if r := &batch.requests[i]; r.awaitsHints {
			r.awaitsHints = false
			batch.hintWaitCount--
			jobs.addRequest(r)
		}
	}
	jobs.startJob()
}
