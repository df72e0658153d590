package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// One of two data nodes serves alone, and rolls back. It then gets a later image, whose log has the lost frames.
func TestKnownBugF1054RejectedImageAppliesAFrameOutsideTheHistory(t *testing.T) {
	t.Parallel()
	failure := RunSeed(2000002811, nil).Failure
	require.NotNil(t, failure)
	require.Equal(t, CheckerOrder, failure.Checker, failure.Message)
}
