package frontend_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/auth"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/frontend/frontendtest"
)

// startWithoutLeader returns a node that queues every call until SetState, and counts the writes that it sends.
func startWithoutLeader(t *testing.T) (*frontendtest.Node, *atomic.Int64) {
	writeCount := new(atomic.Int64)
	node := frontendtest.Start(t, frontendtest.Config{Respond: func(request *api.Request) api.Response {
		if request.Kind == api.KindWrite {
			writeCount.Add(1)
		}
		return frontendtest.EchoKey(request)
	}})
	node.SetState(control.State{Leader: api.NoNode})
	return node, writeCount
}

func TestWriteOfAClientThatHasTimedOutIsNotSent(t *testing.T) {
	node, writeCount := startWithoutLeader(t)
	client := dialNode(t, node)
	client.sendText("PUT t k v\r\n")
	waitUntil(t, func() bool { return node.Server.GetStats().QueuedCount == 1 })
	time.Sleep(100 * time.Millisecond) // This is the client's timeout.
	// The server cannot tell this from Close, but the test can read the result.
	require.NoError(t, client.Conn.(*net.TCPConn).CloseWrite())
	waitUntil(t, func() bool { return node.Server.CountAbandonedConnections() == 1 })
	node.SetState(control.State{})
	require.Contains(t, client.readReply(), "-REFUSED")
	require.Zero(t, writeCount.Load())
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
	node.SetState(control.State{})
	waitUntil(t, func() bool { return node.Server.GetStats().QueuedCount == 0 })
	require.Zero(t, writeCount.Load())
}
