package kvstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestStoresThatFlushTogetherOnceDoNotStayInPhase(t *testing.T) {
	const storeCount, pollInterval = 10, 100 * time.Millisecond
	delays := map[time.Duration]bool{}
	for range storeCount {
		synctest.Test(t, func(t *testing.T) {
			s, err := Open(testDirectory, Options{FS: emptyBallastFS{vfs.NewMem()}, WriteBufferBytes: 1 << 20})
			require.NoError(t, err)
			require.NoError(t, s.Flush())
			buffer := s.database.(*writeBuffer)
			firstView, startTime := buffer.view.Load(), time.Now()
			for buffer.view.Load() == firstView {
				time.Sleep(pollInterval)
			}
			require.LessOrEqual(t, time.Since(startTime), buffer.flushInterval+pollInterval)
			delays[time.Since(startTime).Round(time.Second)] = true
			require.NoError(t, s.Close())
		})
	}
	require.Greater(t, len(delays), 1)
}
