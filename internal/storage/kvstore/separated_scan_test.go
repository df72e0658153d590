package kvstore

import (
	"errors"
	"path"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/valuelog"
)

const interleavedRowCount, interleavedValueBytes = 8000, 200

// openInterleavedStore returns a store in which adjacent keys belong to different runs of the value log.
func openInterleavedStore(t *testing.T) (s *Store, readCount *atomic.Int64) {
	const runCount = 20
	readCount = new(atomic.Int64)
	s, err := Open(testDirectory, Options{FS: errorfs.Wrap(emptyBallastFS{vfs.NewMem()}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isRead(operation) && path.Ext(operation.Path) == valuelog.Extension {
			readCount.Add(1)
		}
		return nil
	}))})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, s.Close()) })
	for run := range uint64(runCount) {
		var writes []logentry.Write
		for number := run; number < interleavedRowCount; number += runCount {
			writes = append(writes, newPut(1, formatRowKey(number), formatRowValue(number, interleavedValueBytes)))
		}
		require.NoError(t, errors.Join(applyEntries(s, 0, newWriteEntry(writes...)), s.Flush()))
	}
	return s, readCount
}

func TestScanReadsEachBlockOfTheValueLogAboutOnce(t *testing.T) {
	s, readCount := openInterleavedStore(t)
	snapshot, err := s.OpenSnapshot()
	require.NoError(t, err)
	readCount.Store(0)
	var number uint64
	require.NoError(t, snapshot.Scan(1, func(key []byte, value storedvalue.Value) error {
		require.Equal(t, formatRowKey(number), string(key))
		require.True(t, formatRowValue(number, interleavedValueBytes) == string(value.Data))
		number++
		return nil
	}))
	require.Equal(t, uint64(interleavedRowCount), number)
	// A page has two blocks, and about 18 rows.
	require.Less(t, readCount.Load(), int64(interleavedRowCount/6))
	require.NoError(t, snapshot.Close())
}

func TestRangeHasTheSameRowsWhateverItExpects(t *testing.T) {
	s, _ := openInterleavedStore(t)
	for _, query := range []storage.RangeQuery{
		{Limit: 1}, {Limit: 100}, {Limit: 1000}, {Limit: 1000, StopBytes: 5000}, {Limit: 600, SpareCount: 590, StopBytes: 50_000},
	} {
		for _, query.Reverse = range []bool{false, true} {
			query.Table, query.Start, query.End = 1, nil, nil
			for number := uint64(0); number < 2000; {
				rows, next, err := s.ReadRange(query)
				require.NoError(t, err)
				for _, row := range rows {
					expected := map[bool]uint64{false: number, true: interleavedRowCount - 1 - number}[query.Reverse]
					require.Equal(t, formatRowKey(expected), string(row.Key))
					require.True(t, formatRowValue(expected, interleavedValueBytes) == string(row.Value))
					number++
				}
				if query.Reverse {
					query.End = next
				} else {
					query.Start = next
				}
			}
		}
	}
}
