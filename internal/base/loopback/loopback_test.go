package loopback_test

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/base/loopback/loopbacktest"
)

func TestAServerCanRestartOnAReservedAddress(t *testing.T) {
	address := loopbacktest.ReserveAddress(t)
	for range 3 {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
		require.NoError(t, err)
		client, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		server, err := listener.Accept()
		require.NoError(t, err)
		require.NoError(t, server.Close())
		require.NoError(t, client.Close())
		require.NoError(t, listener.Close())
	}
}

func TestTheKernelNeverSelectsAReservedPort(t *testing.T) {
	isReserved := map[string]bool{}
	for range 100 {
		isReserved[loopbacktest.ReserveAddress(t)] = true
	}
	require.Len(t, isReserved, 100)
	for range 3000 {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		require.NoError(t, listener.Close())
		require.False(t, isReserved[listener.Addr().String()])
	}
}
