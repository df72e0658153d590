package router

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

// answerProbes serves one connection of listener until the router closes it.
func answerProbes(listener net.Listener, isSilent bool) {
	connection, err := listener.Accept()
	if err != nil {
		return
	}
	defer func() { _ = connection.Close() }()
	if isSilent {
		_, _ = io.Copy(io.Discard, connection)
	} else {
		_, _ = io.Copy(connection, connection) // An answer has the kind and the tag of its query.
	}
}

// connectMockNode returns a connection of p to a node whose status is healthy.
func connectMockNode(t *testing.T, p *pool, name string, isSilent bool) *nodeConnection {
	return connectMockServer(t, p, name, func(listener net.Listener) { answerProbes(listener, isSilent) })
}

func connectMockServer(t *testing.T, p *pool, name string, serve func(net.Listener)) *nodeConnection {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go serve(listener)
	n := &nodeConnection{pool: p, address: listener.Addr().String()}
	skipHandshake := func(context.Context, net.Conn) error { return nil }
	connection, err := p.router.dialer.openSocket(t.Context(), n.address, fairshare.Owner{}, skipHandshake)
	require.NoError(t, err)
	n.ctx, n.close = context.WithCancelCause(p.ctx)
	n.link = n.newLink(connection)
	n.link.start(bufio.NewReader(n.link.source), n.deliverMessages)
	n.status.Store(&nodeStatus{
		Status:     routerlink.Status{NodeName: name, HasContact: true, Contact: api.Position{Epoch: 1}},
		receivedAt: time.Now().Add(time.Hour), // No stall of the test ages it.
	})
	return n
}

func TestRouterAvoidsANodeThatHasLostARace(t *testing.T) {
	s := newTestPool(t).newSelector()
	lagging := connectMockNode(t, s.pool, "a1", true)
	s.standbys = []*nodeConnection{lagging, connectMockNode(t, s.pool, "a2", false)}
	s.replaceFailedNodes()
	require.Same(t, lagging, s.active)
	require.Eventually(t, func() bool {
		s.leaveLaggingNode()
		return s.active != lagging
	}, 30*time.Second, time.Millisecond)
	require.NotEqual(t, rankHealthy, s.getRank(lagging))
}

// Logins go to the active node, and one that is cut off refuses those that it does not know.
func TestNodeThatIsCutOffWinsNoRace(t *testing.T) {
	r, err := newRouter(t.Context(), Options{Logger: slog.New(slog.DiscardHandler)}, 100, nil)
	require.NoError(t, err)
	t.Cleanup(func() { r.loop.Close() })
	s := r.newPool().newSelector()
	slow, cutOff := connectMockNode(t, s.pool, "a1", true), connectMockNode(t, s.pool, "a2", false)
	cutOff.status.Load().HasContact = false
	s.standbys = []*nodeConnection{slow, cutOff}
	s.replaceFailedNodes()
	s.leaveLaggingNode()
	require.Same(t, slow, s.active)
}
