package wal

import (
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
)

func TestRestartsDoNotShortenTheRetainedLog(t *testing.T) {
	const segmentBytes = 8 * minReadBytes
	options := Options{FS: vfs.NewMem(), FirstSegmentBytes: segmentBytes, SegmentBytes: segmentBytes}
	var expected []logentry.Frame
	for _, maxValueBytes := range []int{100, minReadBytes, 3000, 100, 2 * minReadBytes, 100} {
		log := openLog(t, "/log", options)
		expected = append(expected, appendFrames(t, log, 2, maxValueBytes)...)
		_, err := log.Trim(math.MaxUint64, segmentBytes)
		require.NoError(t, err)
		require.True(t, areSameFrames(expected, readAllFrames(t, log)), "the log starts at %s", log.segments[0].base)
		require.NoError(t, log.Close())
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

// F416: a scan for the last record would read all of a nearly empty segment, and its errors would stop the start.
func TestOpenReadsOnlyTheHeadersOfSealedSegments(t *testing.T) {
	const segmentBytes = 8 * minReadBytes
	fs := newHookedFS(vfs.NewMem())
	options := Options{FS: fs, FirstSegmentBytes: segmentBytes, SegmentBytes: segmentBytes}
	var paths []string
	for range 4 {
		log := openLog(t, "/log", options)
		appendFrames(t, log, 2, 100)
		require.NoError(t, log.Close())
		paths = append(paths, log.getTail().path)
	}
	sealedPaths := paths[:len(paths)-1]
	fs.setHook(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Offset >= 2*blockBytes &&
			slices.Contains(sealedPaths, operation.Path) {
			return errorfs.ErrInjected
		}
		return nil
	})
	require.Len(t, openLog(t, "/log", options).segments, len(paths))
}

func TestSegmentsOfEarlierRunsAreTrimmedOnceNewFramesFillTheRetention(t *testing.T) {
	const retainBytes = 2 * testSegmentBytes
	options := getTestOptions(vfs.NewMem())
	for range 3 {
		log := openLog(t, "/log", options)
		appendFrames(t, log, 50, 100) // Each append takes a block.
		_, err := log.Trim(math.MaxUint64, retainBytes)
		require.NoError(t, err)
		require.GreaterOrEqual(t, log.GetSize(), int64(retainBytes))
		// A segment grows beyond testSegmentBytes while no spare is ready, so the bound uses the actual sizes.
		oldest, tail := log.segments[0], log.getTail()
		require.Less(t, log.GetSize()-oldest.fileBytes-(tail.fileBytes-tail.end), int64(retainBytes))
		require.NoError(t, log.Close())
	}
}

func TestNoNumberOfRestartsOrTruncationsShortensTheRetainedLog(t *testing.T) {
	const roundCount, retainBytes = 4 * maxUnusedSegmentCount, 16 * testSegmentBytes
	options := Options{FS: vfs.NewMem(), FirstSegmentBytes: testSegmentBytes, SegmentBytes: testSegmentBytes}
	var expected []logentry.Frame
	for range roundCount {
		log := openLog(t, "/log", options)
		kept := appendFrames(t, log, 1, 100)[:1]
		require.NoError(t, log.Truncate(kept[0].Last(), nil))
		expected = slices.Concat(expected, kept, appendFrames(t, log, 1, 100))
		_, err := log.Trim(math.MaxUint64, retainBytes)
		require.NoError(t, err)
		require.True(t, areSameFrames(expected, readAllFrames(t, log)), "the log starts at %s", log.segments[0].base)
		require.NoError(t, log.Scrub(func(int) error { return nil }))
		require.NoError(t, log.Close())
	}
	inspection, err := InspectLog("/log", options)
	require.NoError(t, err)
	require.Len(t, inspection.Runs, 1)
	require.False(t, inspection.IsEndLost)
}

// The files only claim their sizes. The allocator does not run, so every released file stays in its backlog.
func TestTrimOfALongLogBoundsTheBacklogOfDeletions(t *testing.T) {
	const segmentBytes, segmentCount = 64 << 20, 100
	log := newLog("/log", Options{FS: vfs.NewMem()})
	log.allocator = new(allocator)
	for index := range uint64(segmentCount) {
		next := &segment{fileBytes: segmentBytes}
		next.base.Index, next.last.Index = index, index+1
		log.segments = append(log.segments, next)
	}
	requireBase := func(expectedIndex uint64) {
		t.Helper()
		base, err := log.Trim(math.MaxUint64, 0)
		require.NoError(t, err)
		require.Equal(t, expectedIndex, base.Index)
	}
	requireBase(8)
	requireBase(8)
	log.allocator.released = nil
	requireBase(16)
	log.untrimmedBytes = 20 * segmentBytes
	requireBase(36)
}
