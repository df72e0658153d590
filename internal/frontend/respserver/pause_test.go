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
	var clients []*respservertest.Client
	for range connectionCount {
		client := respservertest.Dial(t, node)
		client.SendText(strings.Repeat("PUT t k v\r\n", depth))
		clients = append(clients, client)
	}
	respservertest.WaitUntil(t, func() bool { return node.RESP.CountPausedConnections() >= connectionCount/2 })
	require.Less(t, node.Service.GetStats().Backlog, int64(connectionCount*depth/2))
	openGate()
	for _, client := range clients {
		for range depth {
			require.Equal(t, expectedReceipt, client.ReadReply())
		}
	}
}
