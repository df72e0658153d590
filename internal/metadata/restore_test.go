package metadata

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestRestoredEpochsAscendAndStayExact(t *testing.T) {
	epoch := uint64(3)
	for range 30_000 {
		next := DrawRestoredEpoch(epoch)
		require.Greater(t, next, epoch+foreignEpochDistance)
		epoch = next
	}
	require.LessOrEqual(t, epoch, uint64(maxExactEpoch))
}

func TestRestoredEpochFollowsTheRestartsOfTheOriginal(t *testing.T) {
	const backupEpoch, restartCount = 500_000_000_000, 100
	for range 1000 {
		require.Greater(t, DrawRestoredEpoch(backupEpoch), uint64(backupEpoch+restartCount*maxSkippedUnitCount*api.EpochSkipUnit))
	}
}

func TestOnlyPositionsOfOtherClustersAreForeign(t *testing.T) {
	const first = 500_000_000
	state := &State{Epoch: first + 1, History: History{{3, 1, 0}, {first, 11, 0}, {first + 1, 21, 0}}}
	for position, expected := range map[api.Position]bool{
		{}: false, {Epoch: 3, Index: 10}: false, {Epoch: first, Index: 25}: false, {Epoch: first + 2, Index: 30}: false,
		{Epoch: 3, Index: 11}: true, {Epoch: 4, Index: 12}: true, {Epoch: first / 2, Index: 12}: true,
		{Epoch: 2 * first, Index: 12}: true,
	} {
		require.Equal(t, expected, state.IsForeign(position), position)
	}
}

func TestRunsOfALossIncludeExactlyItsIndexes(t *testing.T) {
	loss := Loss{AfterIndex: 4, LastIndex: 20}
	loss.SetRuns([]uint64{5, 6, 8, 12, 13, 20})
	require.Equal(t, map[uint64]uint64{4: 6, 7: 8, 11: 13, 19: 20}, maps.Collect(loss.ScanRuns))
}

func TestForeignEpochsOmitEveryEpochNearTheClustersOwn(t *testing.T) {
	const unit, distance = 1000 * foreignEpochDistance, foreignEpochDistance
	state := &State{
		Epoch: 5 * unit, Skips: []SkipEpochs{{From: 2*unit + 2, To: 3 * unit}, {From: 3*unit + 1, To: 5 * unit}},
		History: History{{Epoch: 1}, {Epoch: unit + 1}, {Epoch: 2 * unit}, {Epoch: 2*unit + 1}},
	}
	require.Equal(t, [][2]uint64{
		{unit + distance + 2, 2*unit - distance - 1},
		{2*unit + distance + 2, 3*unit - distance - 1},
		{3*unit + distance + 1, 5*unit - distance - 1},
		{5*unit + distance + 1, maxExactEpoch},
	}, state.ListForeignEpochs(unit))
	require.Empty(t, (&State{Epoch: maxExactEpoch}).ListForeignEpochs(maxExactEpoch-1))
}

// The cluster was restored, and then restarted twice. A fork has removed the epoch between, and a merge has kept its writes.
func TestSecondRestoreDoesNotReportAMergedEpochAsForeign(t *testing.T) {
	const unit = 1000 * foreignEpochDistance
	const mergedEpoch = 3 * unit
	members := []Member{{Name: "a1", Group: "a"}}
	state, err := NewState("first", members, nil, nil)
	require.NoError(t, err)
	state.Epoch, state.History = 5*unit, History{{Epoch: 1, FirstIndex: 1}, {2 * unit, 11, 0}, {5 * unit, 21, 0}}
	state.Skips = []SkipEpochs{{From: 2*unit + 1, To: mergedEpoch}, {From: mergedEpoch + 1, To: 5 * unit}}
	for range 2 {
		state, err = NewRecoveredState("next", members, "a1", state, api.Position{Epoch: 5 * unit, Index: 30})
		require.NoError(t, err)
		for _, epochs := range state.ListForeignEpochs(unit) {
			require.False(t, epochs[0] <= mergedEpoch && mergedEpoch <= epochs[1], epochs)
		}
	}
}
