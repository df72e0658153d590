package kvstore

import (
	"errors"
	"fmt"
	"path"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/valuelog"
)

func openSeparatedWithFaults(t *testing.T, inject errorfs.InjectorFunc) *Store {
	return openSeparated(t, errorfs.Wrap(vfs.NewMem(), inject))
}

func TestStoreOutlastsALackOfDescriptors(t *testing.T) {
	var openCount atomic.Int64
	s := openSeparatedWithFaults(t, func(operation errorfs.Op) error {
		switch operation.Kind {
		case errorfs.OpOpen, errorfs.OpOpenDir, errorfs.OpCreate, errorfs.OpList:
			if openCount.Add(1)%3 == 0 {
				return syscall.EMFILE
			}
		}
		return nil
	})
	require.NoError(t, errors.Join(applyChurn(s, 60), s.Flush(), s.Scrub(func(int) error { return nil })))
	requireChurnRows(t, s)
	require.NoError(t, s.Close())
}

func TestCollectorRetriesAfterAnErrorThatIsNoDiskFailure(t *testing.T) {
	var rewriteCount atomic.Int64
	s := openSeparatedWithFaults(t, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, string(valuelog.RewriteCategory)) && rewriteCount.Add(1) == 1 {
			return syscall.ENOMEM
		}
		return nil
	})
	require.Eventually(t, func() bool {
		return errors.Join(applyChurn(s, 10), s.Flush()) != nil || rewriteCount.Load() > 1
	}, testTimeout, pollInterval)
	require.NoError(t, s.health.getFailure())
	requireChurnRows(t, s)
	require.NoError(t, s.Close())
}

func TestStoreOutlastsFailedMappings(t *testing.T) {
	mapAnonymous := tryMapMemory
	defer func() { tryMapMemory = mapAnonymous }()
	var callCount atomic.Int64
	var isHugeTableRefused atomic.Bool
	tryMapMemory = func(size int) ([]byte, error) {
		if callCount.Add(1)%2 == 1 || (isHugeTableRefused.Load() && size > chunkBytes) {
			return nil, syscall.ENOMEM
		}
		return mapAnonymous(size)
	}
	s := openSeparated(t, vfs.NewMem())
	require.NoError(t, errors.Join(applyChurn(s, 10), s.Flush()))
	requireChurnRows(t, s)
	require.NoError(t, s.Close())

	isHugeTableRefused.Store(true)
	require.Nil(t, newRecordTable(chunkBytes))
	filter := newKeyFilter(4 * chunkBytes)
	filter.addKeys([]uint64{7})
	require.True(t, filter.mayContain(7))
}

func TestFailedRenameInTheFlushOfAScrubIsNoDamage(t *testing.T) {
	var isFailing atomic.Bool
	s := openSeparatedWithFaults(t, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && path.Ext(operation.Path) == valuelog.Extension && isFailing.Load() {
			return syscall.EIO
		}
		return nil
	})
	defer s.Close()
	require.NoError(t, applyRows(s, 3, testValueBytes))
	isFailing.Store(true)
	err := s.Scrub(func(int) error { return nil })
	require.ErrorContains(t, err, syscall.EIO.Error())
	require.NotErrorIs(t, err, storage.ErrCorrupt)
}

func TestSnapshotsCopyNoRunOfTheWriteBuffer(t *testing.T) {
	const rowCount, snapshotCount = 50_000, 50
	s, err := Open(testDirectory, Options{FS: emptyBallastFS{vfs.NewMem()}, FlushInterval: testTimeout})
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()
	buffer, rows := s.database.(*writeBuffer), newTableSpan(prefixRow, 1)
	setRows := func(count int, value string) {
		require.NoError(t, buffer.update(func(changes batch) error {
			for number := range count {
				changes.set(encodeRowKey(uint64(number)), nil, []byte(value))
			}
			changes.deleteSpan(newTableSpan(prefixRow, 2))
			return nil
		}))
	}
	readFirstValue := func(source scanner) (first string) {
		require.NoError(t, source.scan(rows, ascending, func(_, value []byte) error {
			first = string(value)
			return errStopScan
		}))
		return first
	}
	setRows(rowCount, "first")
	var snapshots [snapshotCount]snapshotReader
	for i := range snapshots {
		setRows(1, fmt.Sprint(i))
		snapshots[i] = buffer.newSnapshot()
	}
	setRows(1, "last")
	require.Equal(t, "last", readFirstValue(buffer))

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for i, snapshot := range snapshots {
		require.Equal(t, fmt.Sprint(i), readFirstValue(snapshot))
		require.NoError(t, snapshot.close())
	}
	runtime.ReadMemStats(&after)
	// A run takes 4 bytes for each row. The background sort may allocate about 50 for each, once.
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(2*rowCount*snapshotCount))
}
