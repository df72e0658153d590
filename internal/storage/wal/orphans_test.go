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

// An expected failure: see journal/bug-f214-slow-orphan-copy.md. Correct: an append writes no earlier frame again.
func TestKnownBugF214EachAppendRewritesTheOrphanLog(t *testing.T) {
	frames := newRecordSizedFrames(4)
	log := openLog(t, "/log", getTestOptions(vfs.NewMem()))
	paths := map[string]bool{}
	for offset := range frames {
		_, err := log.AppendOrphans(frames[0].FirstIndex-1, frames[offset:offset+1])
		require.NoError(t, err)
		orphans, err := log.ReadOrphans(1, 0, math.MaxInt)
		require.NoError(t, err)
		require.True(t, areSameFrames(frames[:offset+1], orphans))
		paths[log.orphans[1].path] = true
	}
	require.Len(t, paths, len(frames), "each append has copied the orphan log to a new file")
}
