package history

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/metadata"
)

func formatEvents(s *Store) (texts []string) {
	for _, event := range s.ListRecentEvents(100, nil) {
		texts = append(texts, fmt.Sprint(time.UnixMilli(event.UnixMillis).Sub(testTime), " ", event.Message))
	}
	return texts
}

func newLeaderState(t *testing.T, epoch uint64) *metadata.State {
	state, err := metadata.NewState("test", []metadata.Member{{Name: "a1", Group: "a"}, {Name: "a2", Group: "a"}}, nil, nil)
	require.NoError(t, err)
	state.Epoch, state.Leader = epoch, state.FindMember("a1").ID
	return state
}

func TestRestartedLeaderHasNotResigned(t *testing.T) {
	previous, next := newLeaderState(t, 1), newLeaderState(t, 2)
	next.Leader, next.Resigned, next.Successor = api.NoNode, true, api.NoNode
	require.Equal(t, "a1 no longer leads: epoch 1 has ended", ListChanges(previous, next)[0].Message)
	next.Successor = next.FindMember("a2").ID
	require.Equal(t, "a1 has resigned as the leader of epoch 1", ListChanges(previous, next)[0].Message)
}

func TestCrashAndStopAreListedAtTheirTimes(t *testing.T) {
	now, directory := testTime, t.TempDir()
	runProcess := func() *Files {
		now = now.Add(time.Minute)
		files := &Files{Store: newTestStore(&now), Directory: directory, ClusterID: "test"}
		require.NoError(t, files.Load())
		if files.RecordCrash("a1") {
			files.RecordRestart("a1", 0)
		}
		now = now.Add(time.Second)
		files.MarkRunning()
		return files
	}
	require.False(t, runProcess().HasUrgentRecords())
	files := runProcess()
	require.True(t, files.HasUrgentRecords())
	files.RecordStop("a1")
	require.NoError(t, files.Save())
	require.Equal(t, []string{
		"1m1s a1 has crashed, was killed, or has lost power", "2m1s a1 has started again", "2m2s a1 has stopped",
		"3m2s a1 has started again",
	}, formatEvents(runProcess().Store))
}

func TestNewLeaderEndsTheDegradeOfItsPredecessor(t *testing.T) {
	now := testTime
	store := newTestStore(&now)
	for _, name := range []string{"restored", "degraded"} {
		store.AddEvent(DescribeTransition(1, api.ScopeEvent{Scope: name, Degraded: true, UnixMicros: now.UnixMicro()}))
	}
	var watch ScopeWatch
	summaries := []telemetry.ScopeSummary{{Name: "restored", Rule: "ALL CLUSTER"}, {Name: "degraded", IsDegraded: true}}
	for elapsed := 5 * time.Second; elapsed < 12*time.Second; elapsed += time.Second {
		now = testTime.Add(elapsed)
		watch.ObserveScopes(store, elapsed, 2, summaries)
	}
	require.Equal(t, []string{
		"5s Scope restored restored to ALL CLUSTER (the leader of epoch 2 has begun at the first step)",
	}, formatEvents(store)[2:])
}

func TestPossibleLossIsWordedAsSuchUntilItIsConfirmed(t *testing.T) {
	possible := &metadata.State{Losses: []metadata.Loss{{Epoch: 1, AfterIndex: 5, IsPossible: true}}}
	confirmed := &metadata.State{Losses: []metadata.Loss{{Epoch: 1, AfterIndex: 5}}}
	first, second := ListChanges(&metadata.State{}, possible), ListChanges(possible, confirmed)
	require.Len(t, first, 1)
	require.Contains(t, first[0].Message, "may be lost")
	require.Len(t, second, 1)
	require.Contains(t, second[0].Message, "are lost")
	require.NotEqual(t, first[0].ID, second[0].ID)
}
