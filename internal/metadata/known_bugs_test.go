package metadata

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// This expected failure asserts the wrong behaviour in journal/bug-f119-creation-after-missed-drop.md. A node that has
// missed both the finalization and the drop sends neither DropSequence nor ReplacesAfter.
// Correct: the creation fails with ErrMissedDrop, or the table has a ReplacesAfter that ends the old table's cursors.
func TestKnownBugF119CreationThroughANodeThatMissedTheFinalizationEndsNoCursor(t *testing.T) {
	state := newServingState(t)
	require.GreaterOrEqual(t, state.GetClusterVersion(), api.ClusterVersion4)
	require.NoError(t, state.applyCommand(&Command{DropTable: "events"}))
	require.NoError(t, state.applyCommand(&Command{CreateTable: &Table{Name: "events"}}))
	require.True(t, state.WasTableDropped("events"))
	require.Zero(t, state.FindTable("events").ReplacesAfter)
}
