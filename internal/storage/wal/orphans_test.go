package wal

import (
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestAppendedOrphansLeaveNoGapAndSurviveARestart(t *testing.T) {
	fs, frames := vfs.NewMem(), newRecordSizedFrames(6)
	log := openLog(t, "/log", getTestOptions(fs))
	forkIndex := frames[0].LastIndex
	for _, step := range []struct{ first, end, expectedCount int }{{2, 4, 0}, {0, 3, 3}, {4, 6, 0}, {2, 6, 6}, {1, 6, 0}} {
		end, err := log.AppendOrphans(forkIndex, frames[step.first:step.end])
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
