package router

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/codec/tagged"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

// answerProbes serves one connection of listener until the router closes it.
func answerProbes(listener net.Listener, isSilent bool) {
	connection, err := listener.Accept()
	if err != nil {
		return
	}
	defer func() { _ = connection.Close() }()
	for reader := resp.NewReader(connection, 4096); ; {
		request, err := reader.ReadValue()
		if err != nil {
			return
		}
		if header, err := tagged.DecodeHeader(request.Elements[1].Bytes); err == nil && !isSilent {
			output, start := tagged.StartReply(nil, header.Tag)
			_, _ = connection.Write(tagged.FinishReply(append(output, "+OK\r\n"...), start))
		}
	}
}

// connectMockNode returns a connection of p to a node whose status is healthy.
func connectMockNode(t *testing.T, p *pool, name string, isSilent bool) *nodeConnection {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go answerProbes(listener, isSilent)
	n := &nodeConnection{pool: p, address: listener.Addr().String()}
	skipHandshake := func(context.Context, net.Conn) error { return nil }
	connection, err := p.router.dialer.openSocket(t.Context(), n.address, fairshare.Owner{}, skipHandshake)
	require.NoError(t, err)
	n.ctx, n.close = context.WithCancelCause(p.ctx)
	n.links[smallLink] = startLink(n.ctx, n.close, connection, n.deliverReplies)
	n.status.Store(&nodeStatus{
		Status:     tagged.Status{NodeName: name, HasContact: true, Contact: api.Position{Epoch: 1}},
		receivedAt: time.Now().Add(time.Hour), // No stall of the test ages it.
	})
	return n
}

func TestNodeThatOneUserAvoidsKeepsAnotherUsersRoute(t *testing.T) {
	r, err := newRouter(t.Context(), Options{Logger: slog.New(slog.DiscardHandler)}, 100)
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
