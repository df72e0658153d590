package node_test

import (
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/node"
	"github.com/tervola/quorate/internal/transport"
)

// droppingListener closes its second connection.
type droppingListener struct {
	net.Listener
	acceptCount int
}

func (l *droppingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if l.acceptCount++; err == nil && l.acceptCount == 2 {
		_ = connection.Close()
		return l.Accept()
	}
	return connection, err
}

// The first call is the probe, and the second the reservation (F605).
func TestInitRepeatsAnUnansweredReservation(t *testing.T) {
	t.Parallel()
	nodes := configureNodes(t, "a1")
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", nodes[0].member.PeerAddress)
	require.NoError(t, err)
	t.Cleanup(transport.New(transport.Config{
		Name: "a1", Listener: &droppingListener{Listener: listener}, Logger: slog.New(slog.DiscardHandler),
		HandleCall: func(string, []byte) ([]byte, error) { return []byte(`{"empty": true}`), nil },
	}).Close)
	_, err = node.Initialize(t.Context(), getInitOptions(nodes))
	require.NoError(t, err)
}
