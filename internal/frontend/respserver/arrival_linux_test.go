package respserver

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/arrival"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/host"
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

// singleListener accepts connection.
type singleListener struct {
	net.Listener
	connection net.Conn
}

func (l singleListener) Accept() (net.Conn, error) { return l.connection, nil }

func TestHTTPWriteSeesThatItsClientHasClosed(t *testing.T) {
	m := newServerModel(t)
	m.loop.Time = time.Hour
	client, accepted := acceptLate(t, "unread", 0)
	listener := clientlistener.HTTPListener{Listener: singleListener{connection: accepted}, Monitor: &m.arrivalMonitor}
	stream, err := listener.Accept()
	require.NoError(t, err)
	defer stream.Close()
	_, err = stream.Read(make([]byte, 2)) // It dates the request, and leaves input in the socket.
	require.NoError(t, err)
	access, err := m.service.GetAccess(auth.Identity{Name: "first"})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(stream.(*clientlistener.HTTPStream).GetRequestContext())
	m.onSubmit = func() {
		m.advanceServer()
		cancel()
	}
	write := &api.Request{Operations: []api.Operation{{Table: []byte("t"), Key: []byte("k")}}}
	_, _ = access.Execute(ctx, write, []byte("r"))
	call := m.cluster.calls[0]
	require.Positive(t, call.ArrivedAt)
	require.NotNil(t, call.Session.Peer)
	require.False(t, call.Session.Peer.HasClosed())
	require.NoError(t, client.Close())
	require.Eventually(t, call.Session.Peer.HasClosed, time.Minute, time.Millisecond)
}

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
	require.Len(t, m.listStartedCalls(), 1)
	require.Less(t, m.cluster.calls[0].ArrivedAt, m.loop.Time-delay/2)
}

// A throttled process polls while it leaves a socket unread, whose client keeps sending.
func TestPipelinedWriteCountsFromTheLastPollThatFoundItsSocketEmpty(t *testing.T) {
	m := newServerModel(t)
	m.loop.Time = time.Hour
	client, accepted := acceptLate(t, "", 0)
	c, err := newConnection(m.Server, accepted, nil)
	require.NoError(t, err)
	c.setIdentity(auth.Identity{Name: "first"})
	c.readsBeforePolling = 10
	c.socket.tracker.StartWatch(c.socket.descriptor)
	sentBytes := 0
	for _, input := range []string{"", "", "PUT t k v ID r\r\n", "", "PING\r\n"} {
		count, err := client.Write([]byte(input))
		require.NoError(t, err)
		sentBytes += count
		waitForUnreadBytes(t, c, sentBytes)
		m.loop.Time += time.Hour
		m.arrivalMonitor.Poll()
	}
	require.NoError(t, client.(*net.TCPConn).CloseWrite())
	require.ErrorContains(t, c.readCommands(), "EOF")
	require.Len(t, m.listStartedCalls(), 1)
	require.Equal(t, 3*time.Hour, m.cluster.calls[0].ArrivedAt)
}

// Without a watch, the write would count from the previous read, and seem to precede every failure since then.
func TestStartedConnectionIsWatchedUntilItCloses(t *testing.T) {
	m := newServerModel(t)
	var now atomic.Int64
	now.Store(int64(time.Hour))
	m.loop.Time = 3 * time.Hour
	m.arrivalMonitor.ReadClock = func() host.Time { return host.Time(now.Load()) }
	client, accepted := acceptLate(t, "", 0)
	c, err := newConnection(m.Server, accepted, nil)
	require.NoError(t, err)
	c.setIdentity(auth.Identity{Name: "first"})
	c.readsBeforePolling = 10
	require.True(t, m.registry.addConnection(c))
	c.start(t.Context())

	now.Store(int64(2 * time.Hour))
	require.True(t, m.arrivalMonitor.Poll(), "the monitor watches no socket")
	_, err = client.Write([]byte("PUT t k v ID r\r\nP")) // The trailing byte hides the kernel's time of the write.
	require.NoError(t, err)
	var arrivedAt host.Time
	require.Eventually(t, func() bool {
		if len(m.listStartedCalls()) > 0 {
			arrivedAt = m.cluster.calls[0].ArrivedAt
		}
		return len(m.listStartedCalls()) > 0
	}, time.Minute, time.Millisecond)
	require.Equal(t, 2*time.Hour, arrivedAt)

	c.abort()
	require.Eventually(t, func() bool { return !m.arrivalMonitor.Poll() }, time.Minute, time.Millisecond)
}

func waitForUnreadBytes(t *testing.T, c *connection, expectedBytes int) {
	require.Eventually(t, func() bool { return arrival.CountUnreadBytes(c.socket.descriptor) >= expectedBytes },
		time.Minute, time.Millisecond)
}

func TestArrivalTableIsClosedWithItsLastConnection(t *testing.T) {
	relay, successor := newServerModel(t), newServerModel(t)
	var connections []*connection
	for range 2 {
		mark, err := relay.arrivalTables.allocateMark()
		require.NoError(t, err)
		descriptor, index := mark.GetLocation()
		duplicate, err := syscall.Dup(descriptor)
		require.NoError(t, err)
		_, accepted := acceptLate(t, "", 0)
		c, err := newConnection(successor.Server, accepted, nil)
		require.NoError(t, err)
		c.arrivalMark, err = successor.OpenArrivalMark(os.NewFile(uintptr(duplicate), "table"), index)
		require.NoError(t, err)
		connections = append(connections, c)
	}
	file := connections[0].arrivalMark.table.file
	connections[0].closeSocket()
	require.Zero(t, connections[1].arrivalMark.getValue().Load())
	connections[1].closeSocket()
	require.Empty(t, successor.arrivalTables.imported)
	require.ErrorIs(t, file.Close(), os.ErrClosed)
}
