package kvstore

import (
	"path"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/valuelog"
)

func TestRangesLoadLargeRowsOnlyWithAPermit(t *testing.T) {
	const maxCount, rangeCount, rowCount = 2, 16, 3
	var isMeasured atomic.Bool
	var readCount, excessCount atomic.Int64
	options := Options{MaxLargeRangeCount: maxCount, RequiresOldFormat: isOldFormatTested}
	options.FS = errorfs.Wrap(emptyBallastFS{vfs.NewMem()}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isMeasured.Load() && isRead(operation) && path.Ext(operation.Path) == valuelog.Extension {
			if readCount.Add(1) > maxCount+1 { // One read may be a background task's.
				excessCount.Add(1)
			}
			time.Sleep(time.Millisecond) // Unlimited reads would overlap.
			readCount.Add(-1)
		}
		return nil
	}))
	s, err := Open(testDirectory, options)
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()
	require.NoError(t, applyRows(s, rowCount, 2*largeRowBytes))
	require.NoError(t, applyEntries(s, 0, newWriteEntry(newPut(2, "small", formatRowValue(0, largeRowBytes/2)))))
	require.NoError(t, s.Flush())

	// A range of smaller rows ends although no permit is free.
	for range maxCount {
		s.largeRanges <- struct{}{}
	}
	rows, _, err := s.ReadRange(storage.RangeQuery{Table: 2, Limit: rowCount})
	for range maxCount {
		<-s.largeRanges
	}
	require.NoError(t, err)
	require.Len(t, rows, 1)

	isMeasured.Store(true)
	var readers errgroup.Group
	var rowCounts [rangeCount]int
	for i := range rowCounts {
		readers.Go(func() error {
			rows, _, err := s.ReadRange(storage.RangeQuery{Table: 1, Limit: 1 + i%rowCount, Reverse: i%2 == 0})
			rowCounts[i] = len(rows)
			return err
		})
	}
	require.NoError(t, readers.Wait())
	for i, count := range rowCounts {
		require.Equal(t, 1+i%rowCount, count)
	}
	require.Zero(t, excessCount.Load())
	require.Empty(t, s.largeRanges)
}
