package kvstore

import (
	"context"
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/storage"
)

func createClosedStore(t *testing.T) vfs.FS {
	fs := vfs.NewMem()
	s, err := Open(testDirectory, newTestOptions(fs))
	require.NoError(t, err)
	require.NoError(t, applyRows(s, 100, testValueBytes))
	require.NoError(t, s.Close())
	return fs
}

func TestStoreOpensInTheSpaceOfItsBallast(t *testing.T) {
	fs := createClosedStore(t)
	ballast, err := fs.Stat(fs.PathJoin(testDirectory, ballastName))
	require.NoError(t, err)
	require.GreaterOrEqual(t, ballast.Size(), int64(minBallastBytes))
	// The disk has room only from the deletion of the ballast until the creation of the next.
	var hasSpace atomic.Bool
	s := openWithInjector(t, fs, func(operation errorfs.Op) error {
		if path.Base(operation.Path) == ballastName {
			hasSpace.Store(operation.Kind == errorfs.OpRemove)
		}
		if operation.Kind == errorfs.OpFileWrite && !hasSpace.Load() {
			return syscall.ENOSPC
		}
		return nil
	})
	require.EqualValues(t, 100, s.GetApplied().Index)
	require.NoError(t, verifyRows(s, testValueBytes))
	hasSpace.Store(true)
	require.NoError(t, s.Close())
}

func TestOpenWaitsForSpaceUntilCanceled(t *testing.T) {
	for _, shouldCancel := range []bool{false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		var failureCount atomic.Int32
		options := newTestOptions(errorfs.Wrap(createClosedStore(t), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileWrite || (failureCount.Add(1) > 3 && !shouldCancel) {
				return nil
			}
			if failureCount.Load() == 3 && shouldCancel {
				cancel()
			}
			return syscall.ENOSPC
		})))
		options.CancelOpen = ctx.Done()
		s, err := Open(testDirectory, options)
		if shouldCancel {
			require.ErrorContains(t, err, syscall.ENOSPC.Error())
		} else {
			require.NoError(t, err)
			require.NoError(t, verifyRows(s, testValueBytes))
			require.NoError(t, s.Close())
		}
		cancel()
	}
}

// The caller must be able to tell a cancelled wait from damage, whichever write of Open has met the full disk.
func TestCancelledOpenReportsAFullDisk(t *testing.T) {
	cancelled := make(chan struct{})
	close(cancelled)
	for _, prefix := range []string{"MANIFEST", "temporary"} {
		fs := createClosedStore(t)
		options := newTestOptions(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && strings.HasPrefix(path.Base(operation.Path), prefix) {
				return syscall.ENOSPC
			}
			return nil
		})))
		options.CancelOpen = cancelled
		_, err := Open(testDirectory, options)
		require.ErrorIs(t, err, syscall.ENOSPC, prefix)
		require.NotErrorIs(t, err, storage.ErrCorrupt, prefix)
	}
}
