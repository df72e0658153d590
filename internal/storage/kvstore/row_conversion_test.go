package kvstore

import (
	"errors"
	"math/rand/v2"
	"path"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

const (
	// convertedRowCount rows of oldValueBytes in oldTable take several spans. The churn writes to table 1.
	oldTable, convertedRowCount, oldValueBytes = 2, 3000, 700
	oldChurnCount                              = 30
)

// createOldStore returns a disk with a closed store in the format of release 0.4.0.
func createOldStore(t *testing.T) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	options := newTestOptions(emptyBallastFS{fs})
	options.RequiresOldFormat = requireOldFormat
	s, err := Open(testDirectory, options)
	require.NoError(t, err)
	for index := range uint64(oldChurnCount) {
		writes := listChurnWrites(index + 1)
		for number := index; number < convertedRowCount; number += oldChurnCount {
			writes = append(writes, newPut(oldTable, formatRowKey(number), formatRowValue(number, oldValueBytes)))
		}
		require.NoError(t, applyEntries(s, 0, newWriteEntry(writes...)))
	}
	require.NoError(t, s.Close())
	return fs
}

func requireOldRows(t *testing.T, s *Store) {
	for number := range uint64(convertedRowCount) {
		value, err := s.Get(oldTable, []byte(formatRowKey(number)), storedvalue.ReadOptions{})
		require.NoError(t, err)
		require.True(t, string(value.Data) == formatRowValue(number, oldValueBytes), "row %d", number)
		require.Equal(t, number%oldChurnCount+1, value.Version.Index)
	}
}

func isConverting(t *testing.T, s *Store) (hasCursor bool) {
	require.NoError(t, s.database.get(conversionCursorKey, func([]byte) error {
		hasCursor = true
		return nil
	}))
	return hasCursor
}

// startConversion applies the entry that raises the format version.
func startConversion(t *testing.T, s *Store) {
	require.NoError(t, errors.Join(applyChurn(s, 1), s.Flush()))
}

// requireConverted waits for the end of the conversion, after which Pebble holds no large row and nearly no blob.
func requireConverted(t *testing.T, s *Store) {
	buffer := s.database.(*writeBuffer)
	require.Eventually(t, func() bool {
		return !isConverting(t, s) && buffer.getMetrics().UnconvertedBytes == 0
	}, testTimeout, pollInterval)
	require.NoError(t, buffer.pebbleReader.scan(newPrefixSpan(prefixRow), ascending, func(key, value []byte) error {
		require.False(t, isSeparable(key, value), "Pebble still holds the row %q", key)
		return nil
	}))
	require.Less(t, buffer.db.Metrics().BlobFiles.ReferencedValueSize, uint64(oldValueBytes))
	requireChurnRows(t, s)
	requireOldRows(t, s)
}

func TestConversionMovesEveryRowBesideWritesAndSnapshots(t *testing.T) {
	s := openSeparated(t, createOldStore(t))
	for startConversion(t, s); isConverting(t, s); time.Sleep(pollInterval) {
		snapshot, err := s.OpenSnapshot()
		require.NoError(t, err)
		require.NoError(t, applyChurn(s, 3))
		requireChurnSnapshot(t, snapshot)
		requireChurnRows(t, s)
	}
	requireConverted(t, s)
	require.NoError(t, s.Close())
}

func TestEveryPowerLossDuringAConversionLeavesAPrefixThatResumes(t *testing.T) {
	fs, random := createOldStore(t), rand.New(rand.NewPCG(1, 0))
	var mutex sync.Mutex
	var images []*vfs.MemFS
	s := openSeparated(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && random.IntN(40) == 0 && len(images) < 40 {
			images = append(images, cloneAfterCrash(fs, random))
		}
		return nil
	})))
	for startConversion(t, s); isConverting(t, s); time.Sleep(pollInterval) {
		require.NoError(t, applyChurn(s, 1))
	}
	require.NoError(t, s.Close())
	require.Greater(t, len(images), 5)
	checkImages(t, images, func(t *testing.T, s *Store) {
		startConversion(t, s)
		requireConverted(t, s)
	})
}

// Each change happens between the converter's read of a row and its write.
func TestConversionRestoresNoRowThatHasChanged(t *testing.T) {
	drop := &logentry.Entry{Kind: logentry.KindCatalog, Catalog: &logentry.Catalog{NextTable: oldTable + 1}}
	for name, test := range map[string]struct {
		entry         *logentry.Entry
		expectedValue string
	}{
		"put":    {newWriteEntry(newPut(oldTable, formatRowKey(0), replacementValue)), replacementValue},
		"delete": {newWriteEntry(logentry.Write{Table: oldTable, Key: []byte(formatRowKey(0)), Delete: true}), ""},
		"drop":   {drop, ""},
	} {
		for _, isDrained := range []bool{false, true} {
			s := openSeparated(t, scarceFS{createOldStore(t)}) // The store's own converter waits for space.
			startConversion(t, s)
			buffer := s.database.(*writeBuffer)
			view, page := buffer.view.Load(), oldRowPage{}
			require.NoError(t, page.readRows(buffer.pebbleReader, newTableSpan(prefixRow, oldTable)))
			require.NoError(t, applyEntries(s, 0, test.entry))
			if isDrained {
				require.NoError(t, s.Flush())
			}
			_, err := buffer.converter.writeRows(view, page.rows)
			require.NoError(t, errors.Join(err, s.Flush()))
			value, err := s.Get(oldTable, []byte(formatRowKey(0)), storedvalue.ReadOptions{})
			require.NoError(t, err)
			require.True(t, test.expectedValue == string(value.Data), "%s, isDrained=%v", name, isDrained)
			require.NoError(t, s.Close())
		}
	}
}

func TestConversionWaitsForAnOlderSnapshotAndMovesWithACheckpoint(t *testing.T) {
	s, target := openSeparated(t, createOldStore(t)), openSeparated(t, vfs.NewMem())
	snapshot, err := s.OpenSnapshot()
	require.NoError(t, err)
	startConversion(t, s)
	const spanBytes = conversionSpanBuffers * (128 << 10)
	require.Eventually(t, func() bool { return getValueLog(s).GetTotals().ByteCount > spanBytes }, testTimeout, pollInterval)
	time.Sleep(suspensionTime)
	metrics, err := s.GetMetrics()
	require.NoError(t, err)
	require.Less(t, metrics.ValueLogBytes, uint64(2*spanBytes))
	require.InEpsilon(t, convertedRowCount*oldValueBytes, metrics.UnconvertedBytes, 0.5)

	manifest, stream := readCheckpoint(t, s, 1)
	require.NoError(t, stageCheckpoint(t, target, manifest, stream).Commit())
	requireConverted(t, target)
	requireChurnSnapshot(t, snapshot)
	requireConverted(t, s)
	require.NoError(t, errors.Join(s.Close(), target.Close()))
}

func TestStoreClosesAtAnyPointOfAConversion(t *testing.T) {
	fs, random := createOldStore(t), rand.New(rand.NewPCG(1, 0))
	for isRunning := true; isRunning; {
		s := openSeparated(t, fs)
		startConversion(t, s)
		time.Sleep(time.Duration(random.Int64N(int64(s.GetApplied().Index-oldChurnCount) * int64(5*time.Millisecond))))
		if isRunning = isConverting(t, s); !isRunning {
			requireConverted(t, s)
		}
		require.NoError(t, s.Close())
	}
}

func TestConversionContinuesAfterAFailedCompaction(t *testing.T) {
	var failureCount atomic.Int64
	var buffer atomic.Pointer[writeBuffer]
	s := openSeparated(t, errorfs.Wrap(createOldStore(t), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if w := buffer.Load(); w != nil && operation.Kind == errorfs.OpFileWrite && path.Ext(operation.Path) == tableExtension &&
			w.scheduler.runningCount.Load() > 0 && failureCount.Add(1) <= 3 {
			return syscall.ENOSPC
		}
		return nil
	})))
	startConversion(t, s)
	buffer.Store(s.database.(*writeBuffer))
	requireConverted(t, s)
	require.Greater(t, failureCount.Load(), int64(3))
	require.NoError(t, s.Close())
}

func TestConversionReportsADamagedRow(t *testing.T) {
	fs := createOldStore(t)
	directory := fs.PathJoin(testDirectory, dataName)
	names, err := fs.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		if path.Ext(name) == blobExtension {
			damageFirstBlock(t, fs, fs.PathJoin(directory, name))
		}
	}
	s := openSeparated(t, fs)
	_ = errors.Join(applyChurn(s, 1), s.Flush()) // A compaction may find the damage first.
	require.Eventually(t, func() bool { return errors.Is(s.health.getFailure(), storage.ErrCorrupt) }, testTimeout, pollInterval)
	require.ErrorIs(t, s.Close(), storage.ErrCorrupt)
}

func TestNewStoreWritesNoBlobFileAndNeedsNoConversion(t *testing.T) {
	s := openSeparated(t, vfs.NewMem())
	entry := newWriteEntry(listChurnWrites(1)...)
	entry.ID = newRequestID(1)
	require.NoError(t, errors.Join(applyEntries(s, 0, entry), applyChurn(s, 20), s.Flush()))
	require.False(t, isConverting(t, s))
	require.Zero(t, s.database.(*writeBuffer).db.Metrics().BlobFiles.LiveCount)
	require.NoError(t, s.Close())
}

func TestOnlyAStoreOfBlobFilesHasSmallUpperLevels(t *testing.T) {
	for expected, names := range map[int][]string{30: {"1.sst", "2.blob"}, 0: {"1.sst", "2.blob", "3.values"}} {
		var settings pebble.Options
		adaptLevelsToBlobFiles(&settings, names)
		require.Equal(t, expected, settings.Experimental.LevelMultiplier)
	}
}
