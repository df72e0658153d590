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
