package nonblocking

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func connectPair(t *testing.T) (dialed, accepted *Connection) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	first, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	second, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _, _ = listener.Close(), first.Close(), second.Close() })
	return WrapConnection(first).(*Connection), WrapConnection(second).(*Connection)
}

func TestPartialWritesDeliverEveryByte(t *testing.T) {
	for _, writeBytes := range []int{maxCallBytes, maxCallBytes + 1} {
		writer, reader := connectPair(t)
		require.NoError(t, writer.SetWriteBuffer(maxCallBytes/4))
		expected := make([]byte, 1<<20)
		_, _ = rand.Read(expected)
		go func() {
			for chunk := range slices.Chunk(expected, writeBytes) {
				count, err := writer.Write(chunk)
				assert.NoError(t, err)
				assert.Len(t, chunk, count)
			}
			_ = writer.Close()
		}()
		actual, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual))
	}
}

func TestErrorsMatchThoseOfPackageNet(t *testing.T) {
	peer, connection := connectPair(t)
	buffer := make([]byte, 1)
	require.NoError(t, connection.SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := connection.Read(buffer)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, connection.SetReadDeadline(time.Time{}))
	require.NoError(t, peer.SetLinger(0))
	require.NoError(t, peer.Close())
	count, err := connection.Read(buffer)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.Zero(t, count)

	_, err = peer.Write(buffer)
	require.ErrorIs(t, err, net.ErrClosed)
}
