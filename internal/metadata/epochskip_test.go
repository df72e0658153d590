package metadata

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestSkippedEpochsAscendStayExactAndCountNoElection(t *testing.T) {
	const first = 500_000_000_003
	s, random := &State{Epoch: first, Leader: api.NoNode}, rand.New(rand.NewPCG(1, 0))
	for range 1_500_000 {
		if skip := s.DrawEpochSkip(random); s.skipEpochs(&skip) != nil {
			require.FailNow(t, "the skip was ignored", skip)
		}
	}
	require.LessOrEqual(t, s.Epoch, uint64(maxExactEpoch))
	require.Zero(t, api.CountElections(first, s.Epoch))
	require.Equal(t, []SkipEpochs{{From: first, To: s.Epoch}}, s.Skips)
}

func TestSkipAppliesOnlyToItsEpochBeforeTheElection(t *testing.T) {
	require.ErrorIs(t, (&State{Epoch: 3, Leader: api.NoNode}).skipEpochs(&SkipEpochs{From: 2, To: 1002}), errIgnored)
	require.ErrorIs(t, (&State{Epoch: 2, Leader: 0}).skipEpochs(&SkipEpochs{From: 2, To: 1002}), errIgnored)
}

// The cluster was restored from a backup of epoch 3, and has lost the end of its first epoch.
func TestSkipIsNotTakenForARestore(t *testing.T) {
	const first, skipped = 500_000_000, 100 * foreignEpochDistance
	s := &State{
		ClusterVersion: api.ClusterVersion5, UpgradeEpoch: first, Epoch: first + 1 + skipped,
		Skips:   []SkipEpochs{{From: first + 1, To: first + 1 + skipped}},
		History: History{{3, 1, 0}, {first, 11, 0}, {first + 1 + skipped, 21, 0}},
		Losses:  []Loss{{Epoch: first, AfterIndex: 15}},
	}
	require.False(t, s.IsForeign(api.Position{Epoch: first, Index: 25}))
	require.False(t, s.MayBeLost(api.Position{Epoch: first, Index: 16}))
	require.True(t, s.IsForeign(api.Position{Epoch: 3, Index: 11}))
	require.Equal(t, []uint64{3}, s.ListUnexaminedEpochs())
}

// Epoch 5002 has left no entry in the history, but its leader may have handed out positions.
func TestExactlyTheSkippedEpochsAreForeign(t *testing.T) {
	s := &State{
		Epoch: 9003, Skips: []SkipEpochs{{From: 2, To: 5002}, {From: 5003, To: 9003}},
		History: History{{1, 1, 0}, {9003, 11, 0}},
	}
	for epoch, expected := range map[uint64]bool{1: false, 2: true, 5001: true, 5002: false, 5003: true, 9003: false} {
		require.Equal(t, expected, s.IsForeign(api.Position{Epoch: epoch, Index: 20}), epoch)
	}
}
