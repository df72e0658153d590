package wal

import (
	"sync"
	"sync/atomic"

	"github.com/tervola/quorate/internal/storage/diskio"
)

// maxPendingRemovals is the backlog at which removals no longer pause.
const maxPendingRemovals = 16

// remover deletes surplus files within the budget, one at a time, so that the allocator need not wait.
type remover struct {
	options      Options
	mutex        sync.Mutex
	pendingCount atomic.Int64
	goroutines   sync.WaitGroup
	isClosing    atomic.Bool
}

// removeFile deletes the free file at path. It does so before it returns if there is no budget, or space is low.
func (r *remover) removeFile(path string) error {
	if r.options.Budget == nil || r.options.GetUsableBytes() == 0 {
		return r.options.FS.Remove(path)
	}
	r.pendingCount.Add(1)
	r.goroutines.Go(func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		defer r.pendingCount.Add(-1)
		task := diskio.Task{Budget: r.options.Budget, GetPressure: r.getPressure}
		_ = diskio.RemoveFile(r.options.FS, path, &task) // The next Open removes what is left.
	})
	return nil
}

func (r *remover) getPressure() float64 {
	if r.isClosing.Load() || r.options.GetUsableBytes() == 0 {
		return 1
	}
	return float64(r.pendingCount.Load()-1) / maxPendingRemovals
}

func (r *remover) close() {
	r.isClosing.Store(true)
	r.goroutines.Wait()
}
