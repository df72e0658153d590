package client

import (
	"bufio"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// deadlineCounter accepts every write.
type deadlineCounter struct {
	net.Conn
	deadlineCount int
}

func (*deadlineCounter) Write(data []byte) (int, error) { return len(data), nil }

func (d *deadlineCounter) SetReadDeadline(time.Time) error {
	d.deadlineCount++
	return nil
}

func TestUploadRestartsTheTimeoutOnlyOfItsOwnAttempt(t *testing.T) {
	const chunkCount = 8
	socket := new(deadlineCounter)
	c, large := &connection{socket: socket}, &command{arguments: make([]byte, chunkCount*bufferBytes)}
	for range 2 {
		next := &attempt{command: large}
		c.pushAttempt(next)
		require.NoError(t, c.writeArguments(bufio.NewWriter(socket), next))
		require.Equal(t, 1+chunkCount, socket.deadlineCount)
	}
}
