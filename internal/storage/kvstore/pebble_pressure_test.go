package kvstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestPressureIsFullBeforePebbleStalls(t *testing.T) {
	var options Options
	options.setDefaults()
	settings, bufferBytes := newPebbleOptions(options, modePrimary), uint64(options.WriteBufferBytes)
	var metrics pebble.Metrics
	metrics.Levels[0].Sublevels = int32(settings.L0CompactionThreshold / 2) // Pebble starts to compact here.
	metrics.Levels[5].FillFactor = 1
	metrics.BlobFiles.ValueSize = 1000 * bufferBytes
	metrics.BlobFiles.ReferencedValueSize = (1 - targetGarbageRatio) * 1000 * bufferBytes
	normal := computePressures(&metrics, bufferBytes/4, options.WriteBufferBytes)
	require.Negative(t, max(normal.flush, normal.compaction, normal.removal))

	computeAfter := func(change func(*pebble.Metrics)) pressures {
		changed := metrics
		change(&changed)
		return computePressures(&changed, 0, options.WriteBufferBytes)
	}
	for _, pressure := range []float64{
		computePressures(&metrics, bufferBytes, options.WriteBufferBytes).flush,
		computeAfter(func(m *pebble.Metrics) {
			m.Levels[0].Sublevels = int32(settings.L0StopWritesThreshold / 2)
		}).compaction,
		computeAfter(func(m *pebble.Metrics) { m.Levels[5].FillFactor = 3 }).compaction,
		computeAfter(func(m *pebble.Metrics) { m.BlobFiles.ReferencedValueSize /= 2 }).compaction,
		computeAfter(func(m *pebble.Metrics) { m.BlobFiles.ObsoleteSize = 32 * bufferBytes }).removal,
	} {
		require.GreaterOrEqual(t, pressure, 1.0)
	}
}

func TestAdmissionPressureFollowsL0AndReclaimableSpace(t *testing.T) {
	const bufferBytes, largeDiskBytes = 1 << 20, 1 << 40
	var metrics pebble.Metrics
	metrics.Levels[0].Sublevels = 10
	metrics.BlobFiles.ValueSize = 1000 * bufferBytes
	metrics.BlobFiles.ReferencedValueSize = 800 * bufferBytes
	require.Less(t, computeAdmissionPressure(&metrics, 0, bufferBytes, bufferBytes), 0.5)

	metrics.BlobFiles.ValueSize *= 2
	require.Less(t, computeAdmissionPressure(&metrics, 0, largeDiskBytes, bufferBytes), 0.5)
	require.Greater(t, computeAdmissionPressure(&metrics, 0, bufferBytes, bufferBytes), 0.99)
	atReserve := computeUsableBytes(vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: largeDiskBytes})
	require.Greater(t, computeAdmissionPressure(&metrics, 0, atReserve, bufferBytes), 0.99)

	metrics.Levels[0].EstimatedReferencesSize = maxL0FlushCount * bufferBytes
	require.InDelta(t, 1, computeAdmissionPressure(&metrics, 0, largeDiskBytes, bufferBytes), 0.01)
}

func TestPressureRisesWhileADrainIsBlocked(t *testing.T) {
	s, err := Open(testDirectory, Options{FS: emptyBallastFS{vfs.NewMem()}, WriteBufferBytes: 1 << 20})
	require.NoError(t, err)
	buffer := s.database.(*writeBuffer)
	buffer.filter.commitMutex.Lock()
	buffer.writeMutex.Lock()
	require.NoError(t, buffer.startDrain())
	buffer.writeMutex.Unlock()
	require.Zero(t, s.GetPressure())
	require.NoError(t, applyRows(s, 6, 100<<10))
	require.Greater(t, s.GetPressure(), 0.5)
	buffer.filter.commitMutex.Unlock()
	require.NoError(t, s.Flush())
	require.Zero(t, s.GetPressure())
	require.NoError(t, s.Close())
}
