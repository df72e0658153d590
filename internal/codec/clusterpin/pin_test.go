package clusterpin

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
)

// newPin has the seeds a, b and c. One that clusterIDs lacks is silent.
func newPin(expectedID string, clusterIDs map[string]string) *Pin {
	return New(expectedID, []string{"a", "b", "c"}, func(ctx context.Context, address string) (string, error) {
		if clusterIDs[address] == "" {
			<-ctx.Done()
		}
		return clusterIDs[address], ctx.Err()
	})
}

func TestSilentSeedDelaysOnlyTheFirstConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, startTime := newPin("", map[string]string{"b": "own"}), time.Now()
		require.NoError(t, p.CheckNode(t.Context(), "a", "own"))
		require.NoError(t, p.CheckNode(t.Context(), "b", "own"))
		require.ErrorIs(t, p.CheckNode(t.Context(), "c", "other"), ErrOtherCluster)
		require.ErrorIs(t, p.CheckNode(t.Context(), "c", UnstatedID), ErrOtherCluster)
		require.Equal(t, seedTimeout, time.Since(startTime))
	})
}

func TestMixedSeedsPinNothingUntilEachHasAgreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clusterIDs := map[string]string{"a": "other", "b": "own", "c": "own"}
		p := newPin("", clusterIDs)
		require.ErrorContains(t, p.CheckNode(t.Context(), "a", "other"), `"other" at a and "own" at b,c`)
		clear(clusterIDs)
		require.ErrorIs(t, p.CheckNode(t.Context(), "a", "other"), ErrMixedSeeds)
		require.Empty(t, p.GetID())
		require.NoError(t, p.CheckNode(t.Context(), "a", "own"))
	})
}

func TestExpectedIDOverridesTheSeeds(t *testing.T) {
	p := newPin("own", map[string]string{"a": "other", "b": "other", "c": "own"})
	require.ErrorIs(t, p.CheckNode(t.Context(), "a", "other"), ErrOtherCluster)
	require.NoError(t, p.CheckNode(t.Context(), "c", "own"))
}

func TestClusterWithoutAnIDIsPinnedAfterItsUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mixed := newPin("", map[string]string{"b": "own"})
		require.ErrorIs(t, mixed.CheckNode(t.Context(), "a", UnstatedID), ErrMixedSeeds)

		clusterIDs := map[string]string{"b": UnstatedID}
		p := newPin("", clusterIDs)
		require.NoError(t, p.CheckNode(t.Context(), "a", UnstatedID))
		delete(clusterIDs, "b") // An upgrade stops every node first.
		require.NoError(t, p.CheckNode(t.Context(), "a", "own"))
		require.ErrorIs(t, p.CheckNode(t.Context(), "c", "other"), ErrOtherCluster)
	})
}

func TestOnlyAMissingCommandMeansAnUnstatedID(t *testing.T) {
	for text, expected := range map[string]bool{
		"NOAUTH authentication required": true, `ERR unknown command "CLUSTERID"`: true,
		"REFUSED no leader": false, "ERR max number of clients reached": false,
	} {
		_, ok := DecodeReply(resp.Value{Type: resp.TypeError, Bytes: []byte(text)})
		require.Equal(t, expected, ok, text)
	}
}

func TestAnIDIsNotPinnedWhileTheClusterWithoutOneAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clusterIDs := map[string]string{"a": UnstatedID, "b": UnstatedID}
		p := newPin("", clusterIDs)
		require.NoError(t, p.CheckNode(t.Context(), "a", UnstatedID))
		require.ErrorIs(t, p.CheckNode(t.Context(), "c", "other"), ErrOtherCluster)
		require.NoError(t, p.CheckNode(t.Context(), "b", UnstatedID))

		// The upgrade stops every node, and the other cluster's node has gone.
		clear(clusterIDs)
		require.NoError(t, p.CheckNode(t.Context(), "a", "own"))
		require.Equal(t, "own", p.GetID())
	})
}
