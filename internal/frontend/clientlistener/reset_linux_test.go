package clientlistener

import (
	"crypto/tls"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tervola/quorate/internal/flow/fairshare"
)

// After a reset the socket has no remote address, but its ClientHello can still be read.
func TestResetBeforeOpenFailsWithoutAPanic(t *testing.T) {
	tcp, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer tcp.Close()
	listener := New(tcp.(*net.TCPListener), time.Minute, NewLimits(100))
	listener.DefersOpen = true
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", tcp.Addr().String())
	require.NoError(t, err)
	require.NoError(t, client.SetReadDeadline(time.Now()))
	err = tls.Client(client, &tls.Config{ServerName: "router"}).HandshakeContext(t.Context())
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	connection, err := listener.Accept()
	require.NoError(t, err)
	accepted := connection.(*Conn)
	require.NoError(t, client.(*net.TCPConn).SetLinger(0))
	require.NoError(t, client.Close())
	require.Eventually(t, func() bool {
		_, err := unix.Getpeername(accepted.descriptor)
		return err != nil
	}, time.Minute, time.Millisecond)

	if err = accepted.Open(); err == nil {
		err = tls.Server(accepted, fairshare.LimitHandshakes(new(tls.Config))).HandshakeContext(t.Context())
	}
	require.Error(t, err)
	require.NoError(t, accepted.Close())
	require.Zero(t, listener.limits.openWeight.Load())
}
