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
	"github.com/tervola/quorate/internal/gateway"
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
	clients := make([]*respservertest.Client, 64)
	for i := range clients {
		clients[i] = respservertest.Dial(t, node)
	}
	for _, client := range clients {
		client.SendText("PUT t k v\r\n")
	}
	respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().QueuedCount == len(clients) })
	time.Sleep(100 * time.Millisecond) // This is the pool's timeout.
	for _, client := range clients {
		// The server cannot tell this from Close, but the test can read the result.
		require.NoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	}
	// F961: the connections end without a leader too.
	for _, client := range clients {
		require.Contains(t, client.ReadReply(), "-"+gateway.ErrAbandoned.Error())
	}
	respservertest.WaitUntil(t, func() bool { return node.RESP.CountConnections() == 0 })
	node.SetState(metadata.State{})
	require.Equal(t, expectedReceipt, respservertest.Dial(t, node).RunInline("PUT t k v"))
	require.EqualValues(t, 1, writeCount.Load())
}

func TestWriteOfOneResetConnectionIsNotSent(t *testing.T) {
	node, writeCount := startWithoutLeader(t)
	client := respservertest.Dial(t, node)
	client.SendText("PUT t k v\r\n")
	respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().QueuedCount == 1 })
	require.NoError(t, client.Conn.(*net.TCPConn).SetLinger(0))
	require.NoError(t, client.Close())
	respservertest.WaitUntil(t, func() bool { return node.RESP.CountConnections() == 0 })
	node.SetState(metadata.State{})
	respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().QueuedCount == 0 })
	require.Zero(t, writeCount.Load())
}

func TestHalfClosedConnectionIsServedAfterAFailover(t *testing.T) {
	const commandCount = 100
	node, writeCount := startWithoutLeader(t)
	client := respservertest.Dial(t, node)
	client.SendText(strings.Repeat("PUT t k v\r\n", commandCount))
	respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().QueuedCount == commandCount })
	time.Sleep(100 * time.Millisecond) // The input ends later than the last command, as in a shell pipeline.
	require.NoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	respservertest.WaitUntil(t, func() bool { return node.RESP.CountEndedInputs() == 1 })
	node.SetState(metadata.State{})
	for range commandCount {
		require.Equal(t, expectedReceipt, client.ReadReply())
	}
	require.EqualValues(t, commandCount, writeCount.Load())
}

func TestWriteOfACancelledHTTPRequestIsNotSent(t *testing.T) {
	node, writeCount := startWithoutLeader(t)
	access, err := node.Service.GetAccess(auth.Identity{})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		operation := api.Operation{Kind: api.OpPut, Table: []byte("t"), Key: []byte("k")}
		_, err := access.Execute(ctx, &api.Request{Kind: api.KindWrite, Operations: []api.Operation{operation}}, nil)
		result <- err
	}()
	respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().QueuedCount == 1 })
	cancel()
	require.Error(t, <-result)
	node.SetState(metadata.State{})
	respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().QueuedCount == 0 })
	require.Zero(t, writeCount.Load())
}
