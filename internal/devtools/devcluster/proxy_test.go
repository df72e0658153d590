package devcluster

import (
	"context"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/node/config"
	"github.com/tervola/quorate/internal/transport"
)

func listenOnLoopback(t *testing.T) *net.TCPListener {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener.(*net.TCPListener)
}

func TestProxyReleasesAbandonedConnectionsToAPausedNode(t *testing.T) {
	const backlog, attemptCount = 1, 8
	paused, proxy := listenOnLoopback(t), listenOnLoopback(t)
	socket, err := paused.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		require.NoError(t, syscall.Listen(int(descriptor), backlog))
	}))
	target := config.Node{Name: "a1", PeerAddress: paused.Addr().String()}
	n := newNetwork([]config.Node{target}, 0)
	// The test fails if a connection is held until this context ends, which is before the kernel gives up a dial.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for range attemptCount {
		callContext, cancelCall := context.WithCancel(ctx)
		go func() {
			_, _ = transport.Call(callContext, nil, "", transport.Peer{Name: "a2"},
				transport.Peer{Name: "a1", Address: proxy.Addr().String()},
				nil)
		}()
		client, err := proxy.Accept()
		require.NoError(t, err)
		time.AfterFunc(50*time.Millisecond, cancelCall)
		n.proxyConnection(ctx, client, target)
		require.NoError(t, ctx.Err())
	}
}
