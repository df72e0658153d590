package respserver_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// startWithoutLeader returns a node that queues every call until SetState, and counts the writes that it sends.
func startWithoutLeader(t *testing.T) (*respservertest.Node, *atomic.Int64) {
	writeCount := new(atomic.Int64)
	node := respservertest.Start(t, respservertest.Config{Respond: func(request *api.Request) api.Response {
		if request.Kind == api.KindWrite {
			writeCount.Add(1)
		}
		return respservertest.EchoKey(request)
	}})
	node.SetState(metadata.State{Leader: api.NoNode})
	return node, writeCount
}

func TestWritesOfAPoolThatHasTimedOutAreNotSent(t *testing.T) {
	node, writeCount := startWithoutLeader(t)
	clients := make([]*testClient, 64)
	for i := range clients {
		clients[i] = dialNode(t, node)
	}
	for _, client := range clients {
		client.sendText("PUT t k v\r\n")
	}
	waitUntil(t, func() bool { return node.Server.GetStats().QueuedCount == len(clients) })
	time.Sleep(100 * time.Millisecond) // This is the pool's timeout.
	for _, client := range clients {
		// The server cannot tell this from Close, but the test can read the result.
		require.NoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	}
	waitUntil(t, func() bool { return node.Server.CountEndedInputs() == len(clients) })
	node.SetState(metadata.State{})
	for _, client := range clients {
		require.Contains(t, client.readReply(), "-REFUSED")
	}
	require.Zero(t, writeCount.Load())
}

func TestWriteOfOneResetConnectionIsNotSent(t *testing.T) {
	node, writeCount := startWithoutLeader(t)
	client := dialNode(t, node)
	client.sendText("PUT t k v\r\n")
	waitUntil(t, func() bool { return node.Server.GetStats().QueuedCount == 1 })
	require.NoError(t, client.Conn.(*net.TCPConn).SetLinger(0))
	require.NoError(t, client.Close())
	waitUntil(t, func() bool { return node.Server.GetStats().ConnectionCount == 0 })
	node.SetState(metadata.State{})
	waitUntil(t, func() bool { return node.Server.GetStats().QueuedCount == 0 })
	require.Zero(t, writeCount.Load())
}

func TestHalfClosedConnectionIsServedAfterAFailover(t *testing.T) {
	const commandCount = 100
	node, writeCount := startWithoutLeader(t)
	client := dialNode(t, node)
	client.sendText(strings.Repeat("PUT t k v\r\n", commandCount))
	waitUntil(t, func() bool { return node.Server.GetStats().QueuedCount == commandCount })
	time.Sleep(100 * time.Millisecond) // The input ends later than the last command, as in a shell pipeline.
	require.NoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	waitUntil(t, func() bool { return node.Server.CountEndedInputs() == 1 })
	node.SetState(metadata.State{})
	for range commandCount {
		require.Equal(t, expectedReceipt, client.readReply())
	}
	require.EqualValues(t, commandCount, writeCount.Load())
}

func TestWriteOfACancelledHTTPRequestIsNotSent(t *testing.T) {
	node, writeCount := startWithoutLeader(t)
	access, err := node.Server.GetAccess(auth.Identity{})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		operation := api.Operation{Kind: api.OpPut, Table: []byte("t"), Key: []byte("k")}
		_, err := access.Execute(ctx, &api.Request{Kind: api.KindWrite, Operations: []api.Operation{operation}}, nil)
		result <- err
	}()
	waitUntil(t, func() bool { return node.Server.GetStats().QueuedCount == 1 })
	cancel()
	require.Error(t, <-result)
	node.SetState(metadata.State{})
	waitUntil(t, func() bool { return node.Server.GetStats().QueuedCount == 0 })
	require.Zero(t, writeCount.Load())
}
