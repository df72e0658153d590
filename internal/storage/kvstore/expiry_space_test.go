package kvstore

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
)

// reportedSpaceFS reports availableBytes, and refuses no write.
type reportedSpaceFS struct {
	vfs.FS
	availableBytes *atomic.Uint64
}

func (fs reportedSpaceFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: fs.availableBytes.Load(), TotalBytes: 1 << 40}, nil
}

// F1190.
func TestWritesPaceTheSweepWhileACompactionLacksSpace(t *testing.T) {
	const rowCount, writeCount = 2 * maxSweepKeyCount, expiryPageKeyCount
	fs := reportedSpaceFS{vfs.NewMem(), new(atomic.Uint64)}
	fs.availableBytes.Store(1 << 40)
	options := newTestOptions(emptyBallastFS{fs})
	options.WriteBufferBytes = 16 << 20 // L0 gets one flush, and no compaction.
	store, err := Open(testDirectory, options)
	require.NoError(t, err)
	s := &fixture{Store: store, t: t}
	putExpiringRows(s, 1, rowCount, 0, distantMillis)
	require.NoError(t, s.Close())
	s.Store, err = Open(testDirectory, options)
	require.NoError(t, err)
	defer func() { require.NoError(t, s.Close()) }()
	s.runBackground = func(work func()) { work() }
	buffer := s.database.(*writeBuffer)
	setAvailableBytes := func(byteCount uint64) {
		fs.availableBytes.Store(byteCount)
		buffer.measurePressures(0, buffer.collector.estimateExcessBytes, options.WriteBufferBytes)
	}
	var unixMillis int64
	runRounds := func() {
		for range 10 {
			unixMillis += sweepIntervalMillis
			require.NoError(t, applyEntries(s.Store, unixMillis, &logentry.Entry{}))
		}
	}

	buffer.recordBackgroundError(syscall.ENOSPC)
	setAvailableBytes(1)
	// The first round has not yet found the table, so these writes give no credit.
	putExpiringRows(s, 1, rowCount, 0, 0)
	runRounds()
	require.Equal(t, rowCount, s.countKeys(prefixExpiry))

	putExpiringRows(s, 1, writeCount, unixMillis, 0)
	runRounds()
	require.Equal(t, rowCount-keptKeysPerWrite*writeCount, s.countKeys(prefixExpiry))

	setAvailableBytes(1 << 40)
	runRounds()
	require.Zero(t, s.countKeys(prefixExpiry))
}
