package respserver

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
)

func TestNewConnectionNeedsATurnOnlyWhileRequestsAreRefused(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isRefusing, hasTurns, isServed bool }{
		"idle": {false, false, true}, "refusing": {true, true, true}, "refusing without a turn": {true, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			m := newServerModel(t)
			if !test.hasTurns {
				m.registry.handshakes = new(fairshare.Handshakes)
			}
			if test.isRefusing {
				late := m.connect("first")
				late.inputDelay = time.Minute
				_, err := late.dispatchInput([]byte("PUT t k v\r\n"))
				require.NoError(t, err)
			}
			m.loop.Time += time.Second
			m.advanceServer()
			require.Equal(t, test.isRefusing, m.service.IsShedding())

			socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			require.NoError(t, err)
			defer m.Shutdown(t.Context())
			go func() { _ = m.Serve(clientlistener.New(socket, time.Minute, clientlistener.NewLimits(1000)), nil) }()
			client, err := new(net.Dialer).DialContext(t.Context(), "tcp", socket.Addr().String())
			require.NoError(t, err)
			defer client.Close()
			require.NoError(t, client.SetDeadline(time.Now().Add(time.Minute)))
			if test.isServed {
				require.Eventually(t, func() bool { return m.CountConnections() == 1 }, time.Minute, time.Millisecond)
				return
			}
			_, err = client.Read(make([]byte, 1))
			require.ErrorIs(t, err, io.EOF, "the wait for a turn must time out")
			require.Zero(t, m.CountConnections())
		})
	}
}
