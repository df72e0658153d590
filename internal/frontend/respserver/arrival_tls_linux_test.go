package respserver

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata/auth"
)

// dialSecure completes a handshake with the server that startServer returns, and returns the client.
func dialSecure(t *testing.T, tcp net.Conn, startServer func(*tls.Config) *tls.Conn) *tls.Conn {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1", DynamicRecordSizingDisabled: true}
	config.RootCAs.AddCert(certificateSource.Certificate())
	client, server, result := tls.Client(tcp, config), startServer(certificateSource.TLS), make(chan error, 1)
	go func() { result <- client.Handshake() }()
	require.NoError(t, server.Handshake())
	require.NoError(t, <-result)
	return client
}

func (m *serverModel) connectSecure() (client *tls.Conn, c *connection) {
	m.loop.Time = time.Hour
	tcp, accepted := acceptLate(m.t, "", 0)
	client = dialSecure(m.t, tcp, func(config *tls.Config) *tls.Conn {
		var err error
		c, err = newConnection(m.Server, accepted, config)
		require.NoError(m.t, err)
		return c.stream.(*tls.Conn)
	})
	c.setIdentity(auth.Identity{Name: "first"})
	c.readsBeforePolling = 10
	return client, c
}

func TestMarkOfAFullRelayAdvancesAndPrecedesTheUnreadInput(t *testing.T) {
	const chunkBytes, socketChunkCount, pairChunkCount, stepCount = 4096, 8, 4, 100
	m := newServerModel(t)
	client, c := m.connectSecure()
	c.socket.resumeReading()
	mark, err := m.arrivalTables.allocateMark()
	require.NoError(t, err)
	stream := &plainTextStream{Conn: c.stream.(*tls.Conn), connection: c, mark: mark}
	stream.UpdateArrivalMark(0)
	var sentAt []time.Duration
	var markTime time.Duration
	for step := range stepCount {
		m.loop.Time += time.Hour
		sentAt = append(sentAt, m.loop.Time)
		_, err = client.Write(make([]byte, chunkBytes))
		require.NoError(t, err)
		chunkIndex := step - socketChunkCount
		if chunkIndex < 0 {
			continue
		}
		count, err := stream.Read(make([]byte, chunkBytes))
		require.NoError(t, err)
		require.Equal(t, chunkBytes, count)
		queuedChunkCount := min(chunkIndex, pairChunkCount)
		previousValue := mark.getValue().Load()
		stream.UpdateArrivalMark(queuedChunkCount * chunkBytes)
		// The system clock does not follow m.loop.Time, so a value converts correctly only in the step that stored it.
		if value := mark.getValue().Load(); value != previousValue {
			markTime = m.convertFromSystemTime(value)
		}
		require.Less(t, markTime, sentAt[chunkIndex-queuedChunkCount], "step %d", step)
	}
	require.Greater(t, markTime, sentAt[stepCount/2])
}

func TestWriteIsNotDatedByLaterBytesThatTLSHasRead(t *testing.T) {
	for name, trailingBytes := range map[string]string{
		"nothing": "", "close_notify": "", "partial header": "\x17\x03", "partial body": "\x17\x03\x03\x00\x40body",
	} {
		t.Run(name, func(t *testing.T) {
			m := newServerModel(t)
			client, c := m.connectSecure()
			_, err := client.Write([]byte("PUT t k v ID r\r\n"))
			require.NoError(t, err)
			_, err = client.NetConn().Write([]byte(trailingBytes))
			require.NoError(t, err)
			if name == "close_notify" {
				require.NoError(t, client.CloseWrite())
			}
			result := make(chan error, 1)
			go func() { result <- c.readCommands() }()
			require.Eventually(t, func() bool {
				m.mutex.Lock()
				defer m.mutex.Unlock()
				return len(m.inbox) == 1
			}, time.Minute, time.Millisecond)
			c.socket.stopReading()
			require.Error(t, <-result)
			require.Equal(t, name != "nothing", m.inbox[0].call.UnreadSince != 0)
		})
	}
}

func TestCloseNotifyWithoutFINClosesThePeer(t *testing.T) {
	client, c := newServerModel(t).connectSecure()
	require.NoError(t, client.CloseWrite())
	require.ErrorIs(t, c.readCommands(), io.EOF)
	require.True(t, c.socket.HasClosed())
}

// Correct: HasClosed is true, so that the gateway does not renew a write that the alert has made look new.
func TestKnownBugF217HTTPSWriteMissesACloseNotifyWithoutFIN(t *testing.T) {
	tcp, accepted := acceptLate(t, "", 0)
	var server *tls.Conn
	client := dialSecure(t, tcp, func(config *tls.Config) *tls.Conn {
		server = tls.Server(accepted, config)
		return server
	})
	require.NoError(t, client.CloseWrite())
	_, err := server.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.False(t, httpPeer{accepted}.HasClosed(), "F217 is fixed: make this a regression test")
}
