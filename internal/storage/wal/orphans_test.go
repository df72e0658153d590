package wal

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
)

func TestAppendedOrphansLeaveNoGapAndSurviveARestart(t *testing.T) {
	fs, frames := vfs.NewMem(), newRecordSizedFrames(6)
	log := openLog(t, "/log", getTestOptions(fs))
	forkIndex := frames[0].LastIndex
	for _, step := range []struct{ first, end, expectedCount int }{{2, 4, 0}, {0, 3, 3}, {4, 6, 0}, {2, 6, 6}, {1, 6, 0}} {
		end, err := log.AppendOrphans(forkIndex, frames[step.end-1].LastIndex, frames[step.first:step.end])
		require.NoError(t, err)
		if step.expectedCount == 0 {
			require.Zero(t, end)
		} else {
			require.Equal(t, frames[step.expectedCount-1].Last(), end)
		}
	}
	require.NoError(t, log.Close())
	orphans, err := openLog(t, "/log", getTestOptions(fs)).ReadOrphans(1, 0, math.MaxInt)
	require.NoError(t, err)
	require.True(t, areSameFrames(frames[1:], orphans), "%d orphans", len(orphans))
}

func TestAppendedOrphansAreWrittenAtMostThreeTimes(t *testing.T) {
	frames := newRecordSizedFrames(50)
	log := openLog(t, "/log", getTestOptions(vfs.NewMem()))
	var writtenBytes int64
	durableCount := 0
	for offset := range frames {
		end, err := log.AppendOrphans(frames[0].FirstIndex-1, frames[len(frames)-1].LastIndex, frames[offset:offset+1])
		require.NoError(t, err)
		if end.Index != 0 {
			require.Equal(t, frames[offset].Last(), end)
			durableCount, writtenBytes = offset+1, writtenBytes+log.orphans[1].fileBytes
		}
		requireOrphans(t, log, frames[:durableCount])
	}
	require.Equal(t, len(frames), durableCount)
	require.LessOrEqual(t, writtenBytes, 3*log.orphans[1].fileBytes)
}

func requireOrphans(t *testing.T, log *Log, expected []logentry.Frame) {
	orphans, err := log.ReadOrphans(1, 0, math.MaxInt)
	require.NoError(t, err)
	require.True(t, areSameFrames(expected, orphans), "%d orphans, expected %d", len(orphans), len(expected))
}

func TestStagedOrphansEndWithTheirOrphanLogOrProcess(t *testing.T) {
	frames := newRecordSizedFrames(7)
	stageFrame := func(fs vfs.FS) *Log {
		log := openLog(t, "/log", getTestOptions(fs))
		for _, batch := range [][]logentry.Frame{frames[:4], frames[4:5]} {
			_, err := log.AppendOrphans(0, math.MaxUint64, batch)
			require.NoError(t, err)
		}
		requireOrphans(t, log, frames[:4])
		return log
	}
	requireNoStagedFile := func(log *Log) {
		files, err := log.directory.listFiles()
		require.NoError(t, err)
		require.Empty(t, files[temporaryExtension])
	}

	fs := vfs.NewCrashableMem()
	log := stageFrame(fs)
	recovered := openLog(t, "/log", getTestOptions(fs.CrashClone(vfs.CrashCloneCfg{})))
	requireOrphans(t, recovered, frames[:4])
	requireNoStagedFile(recovered)
	end, err := log.AppendOrphans(0, frames[4].LastIndex, frames[4:5]) // A later copy ends within the staged frames.
	require.NoError(t, err)
	require.Equal(t, frames[4].Last(), end)
	requireOrphans(t, openLog(t, "/log", getTestOptions(fs.CrashClone(vfs.CrashCloneCfg{}))), frames[:5])

	log = stageFrame(vfs.NewMem())
	require.NoError(t, log.DeleteOrphans(1))
	requireNoStagedFile(log)

	log = stageFrame(vfs.NewMem())
	require.NoError(t, log.Append(frames))
	require.NoError(t, log.Truncate(frames[0].Last(), []uint64{1}))
	requireNoStagedFile(log)
	_, err = log.AppendOrphans(0, frames[5].LastIndex, frames[5:6])
	require.NoError(t, err)
	requireOrphans(t, log, frames)
}
