package metadata

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// mockMarkers holds the markers of one epoch. Both slices are ascending.
type mockMarkers struct{ skipped, copied []uint64 }

func (m *mockMarkers) ListAborted(firstIndex, lastIndex uint64) ([]uint64, error) {
	start, _ := slices.BinarySearch(m.skipped, firstIndex)
	end, _ := slices.BinarySearch(m.skipped, lastIndex+1)
	return m.skipped[start:end], nil
}

func (m *mockMarkers) GetMergedIndex(version api.Position) (uint64, error) {
	if _, isCopied := slices.BinarySearch(m.copied, version.Index); isCopied {
		return 1 << 40, nil
	}
	return 0, nil
}

func (m *mockMarkers) GetLastMerged(uint64) (uint64, error) {
	return slices.Max(append([]uint64{0}, m.copied...)), nil
}

// newEndedState returns a state whose epoch 1 has ended at historyEnd.
func newEndedState(historyEnd uint64) *State {
	return &State{History: History{{Epoch: 1, FirstIndex: 1}, {Epoch: 2, FirstIndex: historyEnd + 1}}}
}

// readAllRuns returns the runs of every page of loss, and the number of pages.
func readAllRuns(t *testing.T, state *State, store MarkerStore, loss *Loss) (runs []IndexRun, pageCount int) {
	for afterIndex := uint64(0); pageCount == 0 || afterIndex != 0; pageCount++ {
		page, err := state.ReadLossPage(store, loss, afterIndex)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.Runs), loss.getMaxRunCount())
		require.True(t, page.NextAfterIndex == 0 || page.NextAfterIndex > afterIndex, "the cursor must advance")
		runs, afterIndex = append(runs, page.Runs...), page.NextAfterIndex
	}
	return runs, pageCount
}

func containsIndex(runs []IndexRun, index uint64) bool {
	return slices.ContainsFunc(runs, func(run IndexRun) bool {
		return run.AfterIndex < index && (run.LastIndex == 0 || index <= run.LastIndex)
	})
}

func TestPagesSeparateTheRunsThatTheStateHasJoined(t *testing.T) {
	store, expected := &mockMarkers{}, []IndexRun{}
	for i := range uint64(maxRunCount + 1) {
		store.skipped, expected = append(store.skipped, 3*i+1), append(expected, IndexRun{3 * i, 3*i + 1})
	}
	loss := &Loss{Epoch: 1, LastIndex: 3*maxRunCount + 1}
	loss.SetRuns(store.skipped)
	require.Len(t, maps.Collect(loss.ScanRuns), maxRunCount)

	runs, pageCount := readAllRuns(t, newEndedState(loss.LastIndex), store, loss)
	require.Equal(t, expected, runs)
	require.Equal(t, 2, pageCount)
}

func TestLongMergeIsReadInPages(t *testing.T) {
	const fork, lastMerged = 10, 2*maxPageLookupCount + 100
	store := &mockMarkers{}
	for index := uint64(fork + 2); index <= lastMerged; index++ {
		store.copied = append(store.copied, index)
	}
	runs, pageCount := readAllRuns(t, newEndedState(fork), store, &Loss{Epoch: 1, AfterIndex: fork})
	require.Equal(t, []IndexRun{{fork, fork + 1}, {lastMerged, 0}}, runs)
	require.Equal(t, 3, pageCount)
}

func TestPagesIncludeExactlyTheLostIndexesOfARecord(t *testing.T) {
	const indexCount = 60
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		historyEnd, store := random.Uint64N(indexCount), &mockMarkers{}
		isLost := map[uint64]bool{}
		var recorded []uint64
		for index := uint64(1); index <= indexCount; index++ {
			isLost[index] = index > historyEnd || random.IntN(2) == 0
			if isLost[index] && index <= historyEnd {
				store.skipped = append(store.skipped, index)
			}
			if isLost[index] && random.IntN(3) == 0 {
				store.copied, isLost[index] = append(store.copied, index), false
			}
			if random.IntN(2) == 0 {
				recorded = append(recorded, index)
			}
		}
		// So many tables limit the record, and each page, to at most 31 runs.
		tableCount := maxRunTableCount / (1 + random.IntN(30))
		loss := &Loss{Epoch: 1, AfterIndex: recorded[0] - 1, Tables: make([]api.TableID, tableCount)}
		if seed%2 == 0 {
			loss.LastIndex = recorded[len(recorded)-1]
			loss.SetRuns(recorded)
		}
		var bounds []IndexRun
		for afterIndex, lastIndex := range loss.ScanRuns {
			bounds = append(bounds, IndexRun{afterIndex, lastIndex})
		}
		runs, _ := readAllRuns(t, newEndedState(historyEnd), store, loss)
		isLost[indexCount+1] = true
		for index, isIndexLost := range isLost {
			require.Equal(t, isIndexLost && containsIndex(bounds, index), containsIndex(runs, index), "seed %d, index %d", seed, index)
		}
	}
}

func TestRecordOfAnUndoneMergeOmitsTheCopiesThatHaveSurvived(t *testing.T) {
	state := newEndedState(10)
	state.ClusterVersion = api.ClusterVersion5
	state.LiftedMerges = []LiftedMerge{{1, 10, []api.TableID{1}, MergedCopies{LastCopy: api.Position{Epoch: 2, Index: 14}}}}
	state.History = append(state.History, EpochStart{Epoch: 3, FirstIndex: 14})
	state.recordLostMerges()
	require.Len(t, state.Losses, 1)
	runs, _ := readAllRuns(t, state, &mockMarkers{copied: []uint64{11, 12}}, &state.Losses[0])
	require.Equal(t, []IndexRun{{12, 0}}, runs)
}

func TestMarkersAreFinalAfterTheLastCopyAndTheFirstFrameOfTheEpoch(t *testing.T) {
	state := newEndedState(10)
	require.False(t, state.HasFinalMarkers(api.Position{Epoch: 1, Index: 10}))
	require.True(t, state.HasFinalMarkers(api.Position{Epoch: 2, Index: 11}))
	state.LiftedMerges = []LiftedMerge{{MergedCopies: MergedCopies{LastCopy: api.Position{Epoch: 2, Index: 14}}}}
	require.False(t, state.HasFinalMarkers(api.Position{Epoch: 2, Index: 13}))
	require.True(t, state.HasFinalMarkers(api.Position{Epoch: 2, Index: 14}))
}
