package node

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/transport"
)

// F967: with TLS, a call to a node that is 350 ms away takes three round trips.
func TestProbeWaitsForADistantNode(t *testing.T) {
	t.Parallel()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(transport.New(transport.Config{
		Name: "a1", Listener: listener, Logger: slog.New(slog.DiscardHandler),
		HandleCall: func(string, []byte) ([]byte, error) {
			time.Sleep(3 * 350 * time.Millisecond)
			return []byte("{}"), nil
		},
	}).Close)
	replica, addresses := caller{self: transport.Peer{Name: "r1"}}, map[string]string{"a1": listener.Addr().String()}
	require.NoError(t, joinErrors(replica.callNodes(t.Context(), addresses, callRequest{}, probeTimeout)))
}
