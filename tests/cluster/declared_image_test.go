package cluster_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

// The image is taken after the partition, so no stamp refutes it. It returns while the loss still awaits reports.
func TestImageThatReturnsAfterDeclareLostGetsALossRecord(t *testing.T) {
	// The first leader must stay, also on a slow machine.
	f := startFixture(t, devcluster.Options{Settings: []string{"lease=5s"}}, "strict", "async")
	holder := f.waitUntilHealthy()
	gateway := f.connectClient(holder)
	f.waitUntil("the leader has a grant for events", func() bool {
		_, err := f.putKey(gateway, "events", "replicated", "async")
		require.NoError(t, err)
		status, err := gateway.GetStatus(t.Context())
		require.NoError(t, err)
		hasEvents := func(grant client.GrantStatus) bool { return slices.Contains(grant.Tables, "events") }
		return slices.ContainsFunc(status.Grants, hasEvents)
	})
	f.injectFault("stall-log", holder)
	f.injectFault("save-image", holder)
	lost, err := f.putKey(gateway, "events", "lost", "async")
	require.NoError(t, err)
	f.injectFault("wipe", holder)
	f.injectFault("restore-image", holder)
	f.waitForFailover(holder)
	f.injectFault("heal")
	_, err = f.DeclareLost(t.Context(), holder)
	require.NoError(t, err)
	f.injectFault("start", holder)

	losses := f.checkHistory().Losses
	require.Len(t, losses, 1)
	assert.Contains(t, losses[0].Tables, "events")
	assert.Equal(t, lost.Position.Epoch, losses[0].Epoch)
	assert.Greater(t, lost.Position.Index, losses[0].AfterIndex)
	assert.False(t, f.getItem("events", "lost").Found)
	_, err = f.Admin.Await(t.Context(), lost.Position, "")
	require.ErrorIs(t, err, client.ErrLost)
}
