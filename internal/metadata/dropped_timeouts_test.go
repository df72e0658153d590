package metadata

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/scope"
)

func TestFenceOfDroppedTablesExpiresOnlyIfEachHadATimeout(t *testing.T) {
	fence := &Fence{Grants: []Grant{{Rule: scope.Rule{Async: true}, Tables: []api.TableID{1, 2}}}}
	state := &State{DroppedTimeouts: map[api.TableID]time.Duration{1: time.Second}}
	require.Zero(t, state.GetFenceTimeout(fence))
	state.DroppedTimeouts[2] = time.Minute
	require.Equal(t, time.Minute, state.GetFenceTimeout(fence))
}

func TestDroppedTableCountsBesideAnExistingOne(t *testing.T) {
	fence := &Fence{Grants: []Grant{{Rule: scope.Rule{Async: true}, Tables: []api.TableID{1, 2}}}}
	state := &State{Tables: []Table{{ID: 1, DeclareLostAfter: time.Minute}}}
	require.Zero(t, state.GetFenceTimeout(fence))
	for droppedTimeout, expected := range map[time.Duration]time.Duration{time.Second: time.Minute, time.Hour: time.Hour} {
		state.DroppedTimeouts = map[api.TableID]time.Duration{2: droppedTimeout}
		require.Equal(t, expected, state.GetFenceTimeout(fence))
	}
}
