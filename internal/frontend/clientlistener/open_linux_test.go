package clientlistener

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDeferredConnectionCanBeOpenedOrClosedUnread(t *testing.T) {
	tcp, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer tcp.Close()
	listener := New(tcp.(*net.TCPListener), time.Minute, NewLimits(100))
	listener.DefersOpen = true
	acceptUnopened := func() (net.Conn, *Conn) {
		for {
			client, err := new(net.Dialer).DialContext(t.Context(), "tcp", tcp.Addr().String())
			require.NoError(t, err)
			t.Cleanup(func() { _ = client.Close() })
			accepted, err := listener.Accept()
			require.NoError(t, err)
			require.Equal(t, "127.0.0.1", accepted.(*Conn).GetOwner().Address.String())
			if accepted.(*Conn).Socket == nil {
				return client, accepted.(*Conn)
			}
			// Accept ran before the kernel had queued the connection.
			require.NoError(t, accepted.Close())
		}
	}

	client, accepted := acceptUnopened()
	require.NoError(t, accepted.Open())
	require.True(t, accepted.Identify("user"))
	raw, err := accepted.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		timeout, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		require.NoError(t, err)
		require.EqualValues(t, time.Minute.Milliseconds(), timeout)
	}))
	_, err = io.WriteString(accepted, "reply")
	require.NoError(t, err)
	require.NoError(t, accepted.Close())
	output, err := io.ReadAll(client)
	require.NoError(t, err)
	require.Equal(t, "reply", string(output))

	client, accepted = acceptUnopened()
	listener.Discard()
	require.Error(t, accepted.Context.Err())
	require.NoError(t, accepted.Close())
	require.Error(t, accepted.Close())
	_, err = client.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.Zero(t, listener.limits.openWeight.Load())
}
