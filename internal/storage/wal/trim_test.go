package wal

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
)

func TestRestartsDoNotShortenTheRetainedLog(t *testing.T) {
	const segmentBytes = 8 * minReadBytes
	options := Options{FS: vfs.NewMem(), FirstSegmentBytes: segmentBytes, SegmentBytes: segmentBytes}
	var expected []logentry.Frame
	var usedBytes []int64
	// The largest values give records that are longer than a window of findLastRecordEnd.
	for _, maxValueBytes := range []int{100, minReadBytes, 3000, 100, 2 * minReadBytes, 100} {
		log := openLog(t, "/log", options)
		expected = append(expected, appendFrames(t, log, 2, maxValueBytes)...)
		for i, expectedBytes := range usedBytes {
			require.Equal(t, expectedBytes, log.segments[i].usedBytes, "segment %d", i)
		}
		_, err := log.Trim(math.MaxUint64, segmentBytes)
		require.NoError(t, err)
		require.True(t, areSameFrames(expected, readAllFrames(t, log)), "the log starts at %s", log.segments[0].base)
		require.NoError(t, log.Close())
		usedBytes = append(usedBytes, log.getTail().end)
	}
}

func TestRestartLoopKeepsTheLogsSizeBounded(t *testing.T) {
	const retainBytes = 4 * testSegmentBytes
	options := Options{FS: vfs.NewMem(), FirstSegmentBytes: testSegmentBytes, SegmentBytes: testSegmentBytes}
	for range 40 {
		log := openLog(t, "/log", options)
		appendFrames(t, log, 1, 100)
		_, err := log.Trim(math.MaxUint64, retainBytes)
		require.NoError(t, err)
		require.LessOrEqual(t, log.GetSize(), retainBytes+log.getMaxUnusedBytes()+2*testSegmentBytes)
		require.NoError(t, log.Close())
	}
}

func TestRepeatedTruncationsKeepTheLogsSizeBounded(t *testing.T) {
	const retainBytes = 4 * testSegmentBytes
	log := openLog(t, "/log", Options{FS: vfs.NewMem(), FirstSegmentBytes: testSegmentBytes, SegmentBytes: testSegmentBytes})
	for range 40 {
		frames := appendFrames(t, log, 1, 100)
		require.NoError(t, log.Truncate(frames[0].Last(), nil))
		_, err := log.Trim(math.MaxUint64, retainBytes)
		require.NoError(t, err)
		require.LessOrEqual(t, log.GetSize(), retainBytes+log.getMaxUnusedBytes()+2*testSegmentBytes)
	}
}
