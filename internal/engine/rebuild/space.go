package rebuild

import (
	"fmt"

	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

// A target requests chunks only while the rest of the copy fits. Otherwise it reports the shortage, so that its node
// can delete what it no longer needs. That excludes the outdated store, whose writes were confirmed as being on this
// node. See journal/bugs/f963-rebuild-does-not-check-its-space.md.

// shortage is the disk space that an attempt lacks.
type shortage struct {
	// byteCount is 0 while the copy fits.
	byteCount int64
	startedAt host.Time
}

func (t *target) updateShortage(current *attempt, now host.Time) {
	s, missingBytes := &current.shortage, current.window.missingBytes
	wasShort := s.byteCount > 0
	s.byteCount = 0
	if missingBytes > 0 {
		s.byteCount = max(missingBytes-t.stagingBytes, 0)
	}
	if s.byteCount > 0 && !wasShort {
		s.startedAt = now
		t.host.CountEvent("rebuild_lacks_space")
		t.host.Logger().Warn("the checkpoint does not fit on the disk; waiting for free space", "lacking_bytes", s.byteCount,
			"checkpoint_bytes", current.totalBytes, "staged_bytes", current.getStagedBytes())
	}
}

func (s *shortage) newError() error {
	return fmt.Errorf("%w: the checkpoint needs %d more bytes", storage.ErrDiskFull, s.byteCount)
}

// SetStagingBytes records the free space of the store's disk above the node's reserve. It is negative below that.
func (t *Transfer) SetStagingBytes(byteCount int64) { t.target.stagingBytes = byteCount }

// GetLackingBytes returns the disk space that the current attempt lacks, or 0.
func (t *Transfer) GetLackingBytes() int64 {
	if t.target.attempt == nil {
		return 0
	}
	return t.target.attempt.shortage.byteCount
}
