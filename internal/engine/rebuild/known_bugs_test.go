package rebuild

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// This is an expected failure. Correct: the target stages at most usableBytes, and reports the space that it lacks.
func TestKnownBugF963TargetStagesACheckpointThatDoesNotFit(t *testing.T) {
	const usableBytes = 1000
	c := newClusterWithFiles(t, smallChunks)
	c.target.SetUsableBytes(usableBytes)
	result := c.startAttempt(0)
	c.runUntilHalfStaged()
	stagedBytes, _ := c.target.GetProgress()
	require.Greater(t, stagedBytes, int64(2*usableBytes))
	c.requireInstalled(result) // The test's disk has no limit.
}
