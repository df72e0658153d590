package kvstore

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/storage"
)

// The disk becomes full at each creation or write of the scrub's checkpoint in turn.
func TestCheckpointFailsOnAFullDiskInsteadOfWaiting(t *testing.T) {
	const maxFailureCount = 10
	var remainingCount atomic.Int32
	s := openWithInjector(t, vfs.NewMem(), func(operation errorfs.Op) error {
		needsSpace := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpCreate
		if !needsSpace || !strings.Contains(operation.Path, checkpointsName) {
			return nil
		}
		if count := remainingCount.Add(-1); count < 0 && count >= -maxFailureCount {
			return syscall.ENOSPC
		}
		return nil
	})
	require.NoError(t, applyRows(s, 100, testValueBytes))
	for successCount := int32(0); ; successCount++ {
		remainingCount.Store(successCount)
		err := s.Scrub(func(int) error { return nil })
		if remainingCount.Load() >= 0 {
			require.NoError(t, err)
			require.Positive(t, successCount)
			break
		}
		require.ErrorIs(t, err, storage.ErrDiskFull, successCount)
		require.NotErrorIs(t, err, storage.ErrCorrupt, successCount)
	}
	require.NoError(t, verifyRows(s, testValueBytes))
	require.NoError(t, s.Close())
}
