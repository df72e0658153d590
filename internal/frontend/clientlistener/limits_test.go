package clientlistener

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFloodFromItsOwnAddressReplacesNoLoginInProgress(t *testing.T) {
	const descriptorCount = 20
	tcp, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer tcp.Close()
	listener := New(tcp.(*net.TCPListener), time.Minute, NewLimits(descriptorCount))
	acceptConnection := func() *Conn {
		client, err := new(net.Dialer).DialContext(t.Context(), "tcp", tcp.Addr().String())
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
		accepted.(*Conn).OnDiscard(func() { _ = accepted.Close() })
		return accepted.(*Conn)
	}
	loggingIn, silent := acceptConnection(), acceptConnection()
	loggingIn.StartLogin("user")
	for range 2 * descriptorCount {
		acceptConnection()
	}
	for range 2 * descriptorCount {
		acceptConnection().StartLogin("other")
	}
	require.False(t, silent.Identify("user"))
	require.True(t, loggingIn.Identify("user"))
}
