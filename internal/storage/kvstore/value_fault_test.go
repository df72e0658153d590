package kvstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/valuelog"
)

// One change of a value file fails in each run. The store may stop, but it neither gives a wrong row nor counts as damaged.
func TestFailedChangeOfAValueFileLeavesAPrefix(t *testing.T) {
	kinds := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpRename, errorfs.OpRemove}
	random := rand.New(rand.NewPCG(1, 0))
	for run := range 4 * len(kinds) {
		kind, errno := kinds[run%len(kinds)], []syscall.Errno{syscall.EIO, syscall.ENOSPC}[run%2]
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			var remainingCount atomic.Int64
			remainingCount.Store(1 + random.Int64N(8))
			s := openSeparated(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == kind && path.Ext(operation.Path) == valuelog.Extension && remainingCount.Add(-1) == 0 {
					return errno
				}
				return nil
			})))
			var err error
			var flushedIndex uint64
			for err == nil && remainingCount.Load() > 0 {
				if err = errors.Join(applyChurn(s, 5), s.Flush()); err == nil {
					flushedIndex = s.GetApplied().Index
				}
			}
			require.NotErrorIs(t, err, storage.ErrCorrupt)
			require.LessOrEqual(t, remainingCount.Load(), int64(0))
			if err == nil {
				requireChurnRows(t, s)
			}
			require.NotErrorIs(t, s.Close(), storage.ErrCorrupt)
			restarted := openSeparated(t, cloneAfterCrash(fs, random))
			require.GreaterOrEqual(t, restarted.GetApplied().Index, flushedIndex)
			require.NoError(t, applyChurn(restarted, 1))
			requireChurnRows(t, restarted)
			require.NoError(t, restarted.Close())
		})
	}
}

func TestCheckpointsScrubsAndCloseOverlapCollections(t *testing.T) {
	s, target := openSeparated(t, vfs.NewMem()), newPebbleFixture(t)
	var tasks sync.WaitGroup
	repeatUntilClosed := func(task func() error) {
		tasks.Go(func() {
			err := task()
			for err == nil {
				err = task()
			}
			assert.ErrorIs(t, err, ErrClosed)
		})
	}
	repeatUntilClosed(func() error { return applyChurn(s, 1) })
	repeatUntilClosed(func() error {
		_, err := s.GetMetrics()
		return errors.Join(err, s.Scrub(func(int) error { return nil }))
	})
	repeatUntilClosed(func() error {
		_, _, err := s.ReadRange(storage.RangeQuery{Table: 1, Limit: churnKeyCount, Reverse: true})
		return err
	})
	for id := uint64(1); id < 5 || s.GetApplied().Index < 200; id++ {
		manifest, stream := readCheckpoint(t, s, id)
		require.NoError(t, stageCheckpoint(t, target.Store, manifest, stream).Commit())
		requireChurnRows(t, target.Store)
	}
	require.NoError(t, s.Close())
	tasks.Wait()
}
