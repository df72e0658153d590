package router

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/router/takeover"
)

func TestSuccessorKeepsConnectionsAfterALongWaitForItsOffer(t *testing.T) {
	clients, err := listenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer clients.Close()
	address := clients.Addr().(*net.TCPAddr)
	successors, err := takeover.Listen(address)
	require.NoError(t, err)
	defer successors.Close()
	previous := &predecessor{deadline: time.Now().Add(-time.Hour)}
	previous.inputContext, previous.discardInput = context.WithCancel(t.Context())
	previous.channel, err = takeover.Dial(address)
	require.NoError(t, err)
	accepted, err := successors.AcceptUnix()
	require.NoError(t, err)
	require.NoError(t, accepted.Close())
	r, err := newRouter(t.Context(), Options{Logger: slog.New(slog.DiscardHandler)}, 100, previous)
	require.NoError(t, err)
	t.Cleanup(func() { r.loop.Close() })

	readyAt := time.Now()
	require.NoError(t, r.importConnections(previous, nil))
	require.GreaterOrEqual(t, previous.deadline.Sub(readyAt), takeover.Timeout)
}
