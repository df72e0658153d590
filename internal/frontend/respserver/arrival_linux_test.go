package respserver

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// acceptLate returns both ends of a connection that has sent input, and has then waited for delay to be accepted.
func acceptLate(t *testing.T, input string, delay time.Duration) (net.Conn, *clientlistener.Conn) {
	tcp, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer tcp.Close()
	client, err := net.Dial("tcp", tcp.Addr().String())
	require.NoError(t, err)
	_, err = client.Write([]byte(input))
	require.NoError(t, err)
	time.Sleep(delay)
	accepted, err := clientlistener.New(tcp, time.Minute, clientlistener.NewLimits(1000)).Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
	return client, accepted.(*clientlistener.Conn)
}

// The gateway trusts UnreadSince only back to its own last sample, which says nothing about the accept backlog.
func TestPipelinedWriteFromTheAcceptBacklogArrivedBeforeTheAccept(t *testing.T) {
	const delay = 200 * time.Millisecond
	m := newServerModel(t)
	m.loop.Time = time.Hour
	client, accepted := acceptLate(t, "PUT t k v ID r\r\nPING\r\n", delay)
	require.NoError(t, client.(*net.TCPConn).CloseWrite())
	c, err := newConnection(m.Server, accepted, nil)
	require.NoError(t, err)
	c.setIdentity(auth.Identity{Name: "first"})
	c.readsBeforePolling = 10
	require.ErrorContains(t, c.readCommands(), "EOF")
	require.Len(t, m.inbox, 1)
	require.Less(t, m.inbox[0].call.ArrivedAt, m.loop.Time-delay/2)
}

// A throttled process can take samples while it leaves a socket unread.
func TestPipelinedWriteThatWasReadLateDoesNotRelyOnTheGatewaysSamples(t *testing.T) {
	m := newServerModel(t)
	m.loop.Time = time.Hour
	client, accepted := acceptLate(t, "", 0)
	c, err := newConnection(m.Server, accepted, nil)
	require.NoError(t, err)
	c.setIdentity(auth.Identity{Name: "first"})
	c.readsBeforePolling = 10
	_, err = client.Write([]byte("PUT t k v ID r\r\nPUT t k v ID s\r\nPING\r\n"))
	require.NoError(t, err)
	require.NoError(t, client.(*net.TCPConn).CloseWrite())
	time.Sleep(2 * maxPromptInputAge)
	require.ErrorContains(t, c.readCommands(), "EOF")
	require.Len(t, m.inbox, 2)
	for _, submitted := range m.inbox {
		require.Less(t, submitted.call.ArrivedAt, m.loop.Time-maxPromptInputAge)
		require.True(t, submitted.call.IsRelayed)
	}
}

func TestHTTPWriteSeesThatItsClientHasClosed(t *testing.T) {
	client, accepted := acceptLate(t, "unread", 0)
	call := &gateway.Call{Request: api.Request{Kind: api.KindWrite}, IDText: []byte("r"), Session: new(gateway.Session)}
	call.Request.ID = api.HashRequestID(call.IDText)
	newServerModel(t).admitSingleCall(accepted.GetRequestContext(), call)
	require.NotNil(t, call.Session.Peer)
	require.False(t, call.Session.Peer.HasClosed())
	require.NoError(t, client.Close())
	require.Eventually(t, call.Session.Peer.HasClosed, time.Minute, time.Millisecond)
}
