package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestPatchIsSentOnlyFromClusterVersion5On(t *testing.T) {
	f, patch := newFixture(t, Config{}), newPut("patch", 1)
	patch.Operations[0].Kind = api.OpPatch
	refused := f.submitRequest(nil, patch)
	f.submitRequest(nil, newPut("put", 1))
	require.Equal(t, []string{"put"}, getKeys(f.receiveRequests()))
	f.requireCode(refused, api.CodeErr)

	f.state.ClusterVersion = api.ClusterVersion5
	f.setLeader(1)
	f.submitRequest(nil, patch)
	require.Contains(t, getKeys(f.receiveRequests()), "patch")
}
