package repair

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

func TestFilesOutliveALossCheckOfTheirEpoch(t *testing.T) {
	view := &metadata.View{State: &metadata.State{
		Epoch: 4, Members: []metadata.Member{{CaughtUp: true}},
		LossChecks: []metadata.LossCheck{{Loss: metadata.Loss{Epoch: 3}}},
	}}
	require.False(t, IsReleased(EpochRange{First: 3, Last: 3}, view))
	require.True(t, IsReleased(EpochRange{First: 2, Last: 2}, view))
}

// The inspection reports no lost end, because it has taken the unreadable tail for the spare.
func TestFilesOutliveTheFenceIfTheStampIsAheadOfTheLog(t *testing.T) {
	inspectedEnd := api.Position{Epoch: 3, Index: 10}
	view := &metadata.View{State: &metadata.State{
		Epoch: 4, Members: []metadata.Member{{CaughtUp: true}}, Fences: []metadata.Fence{{Epoch: 3}},
	}}
	for stampedIndex, isReleased := range map[uint64]bool{10: true, 11: false} {
		plan := Decide(&Findings{
			Control: &control.DiskInfo{Extent: metadata.Extent{Last: api.Position{Epoch: 3, Index: stampedIndex}}},
			Log:     storage.LogInspection{Runs: []storage.LogRun{{EpochEnds: []api.Position{inspectedEnd}}}},
		})
		require.Equal(t, isReleased, IsReleased(plan.Unmerged, view), "stamped index %d", stampedIndex)
	}
}

// The second run follows a gap, and proves no commit up to its base. So it can neither be kept nor be merged.
func TestRunBehindAGapIsSaved(t *testing.T) {
	applied := api.Position{Epoch: 3, Index: 10}
	selection := selectRun(&Findings{Applied: applied, Log: storage.LogInspection{Runs: []storage.LogRun{
		{EpochEnds: []api.Position{applied}},
		{Base: api.Position{Epoch: 3, Index: 12}, EpochEnds: []api.Position{{Epoch: 3, Index: 14}}, CommitIndex: 10},
	}}})
	require.Equal(t, 0, selection.KeptRun)
	require.Equal(t, []int{1}, selection.DetachedRuns)
}
