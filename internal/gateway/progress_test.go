package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestArrivingReplyIsNoSilence(t *testing.T) {
	f := newFixture(t, Config{})
	leader := f.gateway.view.State.Leader
	runWithProgress := func(from api.NodeID) {
		for range 100 {
			f.runPartitioned(100 * time.Millisecond)
			f.gateway.RecordReplyProgress(from)
		}
	}
	read := f.submitRequest(nil, newGet("page"))
	f.receiveRequests()
	write := f.submitRequest(nil, newPut("a", 1))
	runWithProgress(leader)
	require.Empty(t, f.done)
	require.False(t, f.gateway.getLeaderHealth(f.gateway.host.Now()).IsSilent)
	runWithProgress(leader + 1)
	f.requireCode(read, api.CodeRefused)
	f.requireCode(write, api.CodeUnknown)
}
