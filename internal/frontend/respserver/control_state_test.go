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
	client := dialNode(t, node)
	require.Contains(t, client.runInline("LOSSES"), "-REFUSED this node is behind")
	require.Contains(t, client.runInline("ADMIN table.drop {}"), "-REFUSED this node is behind")
	require.Contains(t, client.runInline("ADMIN status"), `"status"`)
	node.SetState(metadata.State{Version: 7, Losses: []metadata.Loss{{Epoch: 1, AfterIndex: 5}}})
	require.Contains(t, client.runInline("LOSSES"), "state lost")
}
