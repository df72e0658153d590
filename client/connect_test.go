package client_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
)

func TestConnectLeavesAPausedNodeBeforeDialTimeout(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0") // Only the kernel accepts.
	require.NoError(t, err)
	defer listener.Close()
	paused := &mockNode{address: listener.Addr().String()}
	c := newClient(t, client.Options{DialTimeout: time.Hour}, paused, startPositionNode(t, nil))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	require.NoError(t, c.Connect(ctx))
}
