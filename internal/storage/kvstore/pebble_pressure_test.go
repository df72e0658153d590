package kvstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestPressureIsFullBeforePebbleStalls(t *testing.T) {
	var options Options
	options.setDefaults()
	settings, bufferBytes := newPebbleOptions(options, modePrimary), uint64(options.WriteBufferBytes)
	var metrics pebble.Metrics
	metrics.Levels[0].Sublevels = int32(settings.L0CompactionThreshold / 2) // Pebble starts to compact here.
	metrics.Levels[5].FillFactor = 1
	metrics.BlobFiles.ValueSize, metrics.BlobFiles.ReferencedValueSize = 1000*bufferBytes, 700*bufferBytes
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
