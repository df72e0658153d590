package clientlistener

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func listen(t *testing.T, silenceTimeout time.Duration) *Listener {
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { _ = tcp.Close() })
	return New(tcp, silenceTimeout, NewLimits(200))
}

func sendText(t *testing.T, listener *Listener, text string) *net.TCPConn {
	client, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	require.NoError(t, client.SetDeadline(time.Now().Add(time.Minute)))
	_, err = client.Write([]byte(text))
	require.NoError(t, err)
	return client
}

func acceptConnection(t *testing.T, listener *Listener) *Conn {
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = accepted.Close() })
	return accepted.(*Conn)
}

func requireClosed(t *testing.T, client net.Conn) {
	_, err := client.Read(make([]byte, 1))
	require.Regexp(t, "EOF|reset", err)
}

func TestDiscardEndsAcceptedAndWaitingConnections(t *testing.T) {
	listener := listen(t, time.Minute)
	clients := []net.Conn{sendText(t, listener, "old")}
	old := acceptConnection(t, listener)
	old.OnDiscard(func() { _ = old.Socket.Close() })
	for range 20 {
		clients = append(clients, sendText(t, listener, "old"))
	}
	listener.Discard()
	require.Error(t, old.Context.Err())

	accepted := make(chan net.Conn)
	go func() {
		connection, err := listener.Accept()
		assert.NoError(t, err)
		accepted <- connection
	}()
	for _, client := range clients {
		requireClosed(t, client)
	}
	// A connection that arrives while the backlog is drained may be closed too.
	var next net.Conn
	for next == nil {
		require.NoError(t, sendText(t, listener, "new").Close())
		select {
		case next = <-accepted:
		case <-time.After(100 * time.Millisecond):
		}
	}
	defer func() { _ = next.Close() }()
	require.NoError(t, next.(*Conn).Context.Err())
	text, err := io.ReadAll(next)
	require.NoError(t, err)
	require.Equal(t, "new", string(text))
}

// A socket filter on the client drops every packet from the node, as a partition does.
func TestConnectionEndsWhenTheClientIsCutOff(t *testing.T) {
	for name, output := range map[string]string{"idle": "", "unacknowledged output": "reply"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			listener := listen(t, 2*time.Second)
			raw, err := sendText(t, listener, "").SyscallConn()
			require.NoError(t, err)
			accepted := acceptConnection(t, listener)
			dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
			require.NoError(t, raw.Control(func(descriptor uintptr) {
				assert.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll))
			}))
			_, err = accepted.Write([]byte(output))
			require.NoError(t, err)
			require.NoError(t, accepted.SetDeadline(time.Now().Add(time.Minute)))
			_, err = accepted.Read(make([]byte, 1))
			require.ErrorIs(t, err, unix.ETIMEDOUT)
		})
	}
}
