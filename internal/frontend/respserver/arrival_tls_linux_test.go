package respserver

import (
	"crypto/tls"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/frontend/arrival/tlstest"
	"github.com/tervola/quorate/internal/metadata/auth"
)

func (m *serverModel) connectSecure() (client *tlstest.Client, c *connection) {
	m.loop.Time = time.Hour
	tcp, accepted := acceptLate(m.t, "", 0)
	client = tlstest.Connect(m.t, tcp, func(config *tls.Config) error {
		var err error
		c, err = newConnection(m.Server, accepted, config)
		require.NoError(m.t, err)
		return c.stream.(*tls.Conn).Handshake()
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
	for _, trailer := range append(tlstest.ListTrailers(), "nothing") {
		// A write of idleBufferBytes ends the first read, and its trailer is in the second one.
		for _, writeBytes := range []int{100, idleBufferBytes, 40_000} {
			t.Run(fmt.Sprint(trailer, "/", writeBytes), func(t *testing.T) {
				m := newServerModel(t)
				client, c := m.connectSecure()
				const format = "PUT t k %s ID r\r\n"
				input := fmt.Sprintf(format, strings.Repeat("v", writeBytes-len(format)+len("%s")))
				client.Send(input, trailer)
				m.loop.Time += time.Hour
				result := make(chan error, 1)
				go func() { result <- c.readCommands() }()
				require.Eventually(t, func() bool {
					return len(m.listStartedCalls()) == 1
				}, time.Minute, time.Millisecond)
				c.socket.stopReading()
				require.Error(t, <-result)
				require.Equal(t, trailer == "nothing", m.cluster.calls[0].ArrivedAt > time.Hour)
			})
		}
	}
}

func TestCloseNotifyWithoutFINClosesThePeer(t *testing.T) {
	client, c := newServerModel(t).connectSecure()
	require.NoError(t, client.CloseWrite())
	require.ErrorIs(t, c.readCommands(), io.EOF)
	require.True(t, c.socket.HasClosed())
}
