package rebuild

import (
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

// A target requests chunks only while the rest of the copy fits. Otherwise it reports the shortage, so that its node
// can delete what it no longer needs. See journal/bugs/f963-rebuild-does-not-check-its-space.md.

// shortageSettleTime without a decrease shows that those deletions have ended, and that the free space was measured since.
const shortageSettleTime = 5 * time.Second

// shortage is the disk space that an attempt lacks.
type shortage struct {
	// byteCount is 0 while the copy fits.
	byteCount int64
	// lowestBytes is the lowest byteCount since then, which was first seen at lowestAt.
	lowestBytes int64
	lowestAt    host.Time
}

func (t *target) updateShortage(current *attempt, now host.Time) {
	s := &current.shortage
	wasShort, byteCount := s.byteCount > 0, max(current.window.missingBytes-t.stagingBytes, 0)
	s.byteCount = byteCount
	if !wasShort || byteCount < s.lowestBytes {
		s.lowestBytes, s.lowestAt = byteCount, now
	}
	if byteCount > 0 && !wasShort {
		t.host.CountEvent("rebuild_lacks_space")
		t.host.Logger().Warn("the checkpoint does not fit on the disk; waiting for free space", "lacking_bytes", byteCount,
			"checkpoint_bytes", current.totalBytes, "staged_bytes", current.getStagedBytes(),
			"outdated_store_bytes", current.replacedBytes)
	}
}

func (s *shortage) newError() error {
	return fmt.Errorf("%w: the checkpoint needs %d more bytes", storage.ErrDiskFull, s.byteCount)
}

// SetStagingBytes records the free space of the store's disk above the node's reserve.
func (t *Transfer) SetStagingBytes(byteCount int64) { t.target.stagingBytes = byteCount }

// GetShortage returns the disk space that the current attempt lacks, or 0. needsStoreSpace says that only the deletion
// of this node's store would free it.
func (t *Transfer) GetShortage() (byteCount int64, needsStoreSpace bool) {
	current := t.target.attempt
	if current == nil || current.shortage.byteCount == 0 {
		return 0, false
	}
	s := &current.shortage
	return s.byteCount, s.byteCount <= current.replacedBytes && t.target.host.Now()-s.lowestAt >= shortageSettleTime
}
