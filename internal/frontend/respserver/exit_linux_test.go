package respserver

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tervola/quorate/internal/flow/overload"
)

func getDescriptor(t *testing.T, tcp *net.TCPConn) (descriptor int) {
	raw, err := tcp.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(value uintptr) { descriptor = int(value) }))
	return descriptor
}

// F791: a server that had stalled took every timeout of its clients for a half-close, and ran all their requests.
func TestStalledServerTellsTimeoutsFromHalfCloses(t *testing.T) {
	const clientCount, command = 16, "PUT t k v"
	for name, c := range map[string]struct {
		closesAtOnce, receivesReply, isReaderWaiting bool
		expectedDroppedCount                         int
	}{
		"timeout":                        {expectedDroppedCount: clientCount},
		"half-close":                     {closesAtOnce: true},
		"half-close, and then its reply": {closesAtOnce: true, receivesReply: true},
		"timeout at a waiting reader":    {isReaderWaiting: true, expectedDroppedCount: clientCount},
		// F1320: the reader's own wait counted as the time between the last command and the close.
		"half-close at a waiting reader": {closesAtOnce: true, isReaderWaiting: true},
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
			require.NoError(t, err)
			defer func() { _ = listener.Close() }()
			var dialed, accepted [clientCount]*net.TCPConn
			for index := range clientCount {
				dialed[index], err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
				require.NoError(t, err)
				accepted[index], err = listener.AcceptTCP()
				require.NoError(t, err)
				t.Cleanup(func() { _, _ = dialed[index].Close(), accepted[index].Close() })
				if c.closesAtOnce {
					// The command and the close then share a segment, however busy the machine is.
					require.NoError(t, unix.Sendto(getDescriptor(t, dialed[index]), []byte(command), unix.MSG_MORE, nil))
					require.NoError(t, dialed[index].CloseWrite())
				} else {
					_, err = dialed[index].Write([]byte(command))
					require.NoError(t, err)
				}
			}
			time.Sleep(2 * overload.MinClientTimeout)

			m := newServerModel(t)
			m.loop.Time += time.Hour
			var clients [clientCount]*modelClient
			for index := range clientCount {
				if !c.closesAtOnce {
					require.NoError(t, dialed[index].Close())
				}
				if c.receivesReply {
					_, err = accepted[index].Write([]byte("+OK\r\n"))
					require.NoError(t, err)
					_, err = dialed[index].Read(make([]byte, 8))
					require.NoError(t, err)
				}
				input, err := io.ReadAll(accepted[index])
				require.NoError(t, err)
				clients[index] = m.connect("first")
				clients[index].socket.descriptor = getDescriptor(t, accepted[index])
				m.sendCommand(clients[index], string(input))
			}
			calls, droppedCount := m.listStartedCalls(), 0
			require.Len(t, calls, clientCount)
			if c.isReaderWaiting {
				m.loop.Time += saturationPollInterval
			}
			for _, client := range clients {
				if c.isReaderWaiting {
					client.observeClose()
				} else if client.mayHaveTimedOut(io.EOF) {
					client.endInput()
				}
			}
			for _, call := range calls {
				if call.IsAbandoned() {
					droppedCount++
				}
			}
			require.Equal(t, c.expectedDroppedCount, droppedCount)
		})
	}
}
