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
	n.link.start(bufio.NewReader(n.link.source), p.deliverMessages)
	n.status.Store(&nodeStatus{
		Status:     routerlink.Status{NodeName: name, HasContact: true, Contact: api.Position{Epoch: 1}},
		receivedAt: time.Now().Add(time.Hour), // No stall of the test ages it.
	})
	return n
}

func TestNodeThatOneUserAvoidsKeepsAnotherUsersNode(t *testing.T) {
	r, err := newRouter(t.Context(), Options{Logger: slog.New(slog.DiscardHandler)}, 100, nil)
	require.NoError(t, err)
	t.Cleanup(func() { r.loop.Close() })
	startOnFirstNode := func(user string, isLagging bool) (s *selector, first *nodeConnection) {
		s = r.newPool(credentials{user: user}).newSelector()
		first = connectMockNode(t, s.pool, "a1", isLagging)
		s.standbys = []*nodeConnection{first, connectMockNode(t, s.pool, "a2", false)}
		s.replaceFailedNodes()
		require.Same(t, first, s.active)
		return s, first
	}
	lagging, avoided := startOnFirstNode("batch", true)
	other, kept := startOnFirstNode("booking", false)

	require.Eventually(t, func() bool {
		lagging.leaveLaggingNode()
		return lagging.active != avoided
	}, 30*time.Second, time.Millisecond)
	require.NotEqual(t, rankHealthy, lagging.getRank(avoided))

	other.reviewNodes()
	require.Same(t, kept, other.active)
	_, _ = startOnFirstNode("later", false) // A new pool does not avoid the node either.
}

// Logins go to the node of the anonymous pool, and one that is cut off refuses those that it does not know.
func TestNodeThatIsCutOffWinsNoRace(t *testing.T) {
	r, err := newRouter(t.Context(), Options{Logger: slog.New(slog.DiscardHandler)}, 100, nil)
	require.NoError(t, err)
	t.Cleanup(func() { r.loop.Close() })
	s := r.newPool(credentials{}).newSelector()
	slow, cutOff := connectMockNode(t, s.pool, "a1", true), connectMockNode(t, s.pool, "a2", false)
	cutOff.status.Load().HasContact = false
	s.standbys = []*nodeConnection{slow, cutOff}
	s.replaceFailedNodes()
	s.leaveLaggingNode()
	require.Same(t, slow, s.active)
}
