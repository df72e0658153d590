package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// A node may answer each new link's probe, and then close the link because of the batch that follows.
func TestCallThatLosesEveryConnectionEndsAsUnknown(t *testing.T) {
	f := newFixture(t, Config{})
	call := f.submitRequest(new(Session), newPut("k", 1))
	require.Len(t, f.runConnected(time.Minute), 1)
	for range maxLostConnectionCount {
		f.gateway.ReopenStream()
		require.Len(t, f.runConnected(time.Minute), 1)
	}
	require.Empty(t, f.done)
	for range 2 {
		f.gateway.ReopenStream()
		f.runConnected(time.Second)
	}
	f.requireCode(call, api.CodeUnknown)
}

func TestGatewaysShareOneMemoryBudget(t *testing.T) {
	const budgetBytes = 16 << 20
	config := Config{Memory: NewMemory(budgetBytes)}
	heavy, light, session := newFixture(t, config), newFixture(t, config), new(Session)
	for len(heavy.done) == 0 {
		heavy.submitRequest(session, withUser("heavy", newPut("k", 1000)))
	}
	heavyBytes := light.gateway.GetStats().UsedBytes
	require.Greater(t, heavyBytes, budgetBytes/2)
	light.submitRequest(new(Session), withUser("light", newPut("k", 500<<10)))
	require.Empty(t, light.done)
	require.Greater(t, heavy.gateway.GetStats().UsedBytes, heavyBytes)
	require.LessOrEqual(t, heavy.gateway.GetStats().UsedBytes, budgetBytes)
}

func TestDrainEndsAtItsTimeoutAndSendsNoFurtherCall(t *testing.T) {
	f, session := newFixture(t, Config{}), new(Session)
	f.submitRequest(session, newPut("k", 1))
	f.submitRequest(session, newPut("k", 2))
	require.Len(t, f.runConnected(time.Second), 2)
	require.False(t, f.gateway.DrainStream())
	f.submitRequest(new(Session), newPut("other", 1))
	require.Empty(t, f.runConnected(suspectTimeout))
	require.True(t, f.gateway.DrainStream())
}
