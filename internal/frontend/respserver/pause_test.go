package respserver_test

import (
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

func TestDeepPipelinesWaitInTheirSockets(t *testing.T) {
	const connectionCount, depth = 20, 1000
	gate := make(chan struct{})
	openGate := sync.OnceFunc(func() { close(gate) })
	node := respservertest.Start(t, respservertest.Config{Respond: func(request *api.Request) api.Response {
		<-gate
		return respservertest.EchoKey(request)
	}})
	defer openGate()
	var clients []*testClient
	for range connectionCount {
		client := dialNode(t, node)
		client.sendText(strings.Repeat("PUT t k v\r\n", depth))
		clients = append(clients, client)
	}
	waitUntil(t, func() bool { return node.Server.GetStats().PausedCount >= connectionCount/2 })
	require.Less(t, node.Server.GetStats().Backlog, int64(connectionCount*depth/2))
	openGate()
	for _, client := range clients {
		for range depth {
			require.Equal(t, expectedReceipt, client.readReply())
		}
	}
}
