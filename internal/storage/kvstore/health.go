package kvstore

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/storage"
)

// retryInterval is the pause before a failed file operation, flush or compaction is retried.
const retryInterval = 100 * time.Millisecond

// health records the disk errors of Pebble's background work, for the store's callers.
type health struct {
	// failure is the first unrecoverable error.
	failure atomic.Pointer[error]
	// blockedCount counts the file operations that are waiting for disk space.
	blockedCount atomic.Int32
}

func (h *health) setFailure(err error) { h.failure.CompareAndSwap(nil, &err) }

func (h *health) getFailure() error {
	if failure := h.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// runUntilBlocked runs operation through start. It returns the operation's result, or the disk error that
// may block the operation indefinitely.
func (h *health) runUntilBlocked(start func(work func()), operation func() error) error {
	result := make(chan error, 1)
	start(func() { result <- operation() })
	ticker := time.NewTicker(retryInterval)
	defer ticker.Stop()
	for {
		select {
		case err := <-result:
			return cmp.Or(err, h.getFailure())
		case <-ticker.C:
			if err := h.getFailure(); err != nil {
				return err
			}
			if h.blockedCount.Load() > 0 {
				return storage.ErrDiskFull
			}
		}
	}
}
