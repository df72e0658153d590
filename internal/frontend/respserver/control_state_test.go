package respserver_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/metadata"
)

func TestLossesNeedsTheLeadersControlState(t *testing.T) {
	t.Parallel()
	node := respservertest.Start(t, respservertest.Config{Respond: func(*api.Request) api.Response {
		return api.Response{Value: []byte("7")}
	}})
	node.SetState(metadata.State{Version: 6})
	client := respservertest.Dial(t, node)
	require.Contains(t, client.RunInline("LOSSES"), "-REFUSED this node is behind")
	require.Contains(t, client.RunInline("ADMIN table.drop {}"), "-REFUSED this node is behind")
	require.Contains(t, client.RunInline("ADMIN status"), `"status"`)
	node.SetState(metadata.State{Version: 7, Losses: []metadata.Loss{{Epoch: 1, AfterIndex: 5, IsListed: true}}})
	require.Contains(t, client.RunInline("LOSSES"), "state lost")
}
