package txn

import (
	"errors"

	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

const maxSpillGroupBytes = 4 << 20

type spill struct {
	// index is the last spilled index; 0 while the store holds no spilled write.
	index     uint64
	isRunning bool
}

// AdvanceSpill moves resolved writes from the overlay to the store while the overlay exceeds maxBytes, and
// discards the spilled writes once all are applied.
func (s *Sequencer) AdvanceSpill(maxBytes int) {
	switch {
	case s.spill.isRunning:
	case s.spill.index != 0 && s.spill.index <= s.appliedIndex:
		s.DropSpill()
	case s.overlay.bytes > maxBytes && s.overlay.writes.Len() > 0 && s.overlay.writes.Front().index > s.getStoredIndex():
		s.spillOldest()
	}
}

// DropSpill discards the spilled writes. The end of an epoch requires it: they may become orphans, and a
// later epoch of this process would take their request IDs for committed. That epoch serves only after
// its first apply, which follows this work on the same queue.
func (s *Sequencer) DropSpill() {
	if s.spill != (spill{}) {
		s.spill = spill{isRunning: true}
		host.RunChecked(s.host, host.QueueApply, "discard spilled writes", s.store.DropSpill, func() {
			s.spill.isRunning = false
		})
	}
}

func (s *Sequencer) spillOldest() {
	var entries []storage.SpilledEntry
	var lastIndex uint64
	size := 0
	for record := range s.overlay.writes.Iter() {
		pending := record.pending
		if pending.State == commit.Pending || size >= maxSpillGroupBytes {
			break
		}
		if pending.State == commit.Committed && !pending.IsSuspended() {
			entries = append(entries, storage.SpilledEntry{Position: pending.Version, Entry: &pending.entry})
		}
		lastIndex = pending.Index
		size = size + pending.bytes
	}
	if lastIndex == 0 {
		return
	}
	s.spill.isRunning = true
	var err error
	s.host.Run(host.QueueApply, func() {
		// An apply may have been queued ahead of this work.
		for len(entries) > 0 && entries[0].Position.Index <= s.store.GetApplied().Index {
			entries = entries[1:]
		}
		err = s.store.Spill(entries)
	}, func() {
		s.spill.isRunning = false
		if !errors.Is(err, storage.ErrDiskFull) && host.CheckError(s.host, "spill unapplied writes", err) {
			s.host.CountEvent("overlay_spilled")
			s.spill.index = lastIndex
		}
	})
}
