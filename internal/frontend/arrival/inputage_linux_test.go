package arrival

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
)

// The waits cover each phase of a kernel tick, and are shorter than the longest one.
func TestInputIsNeverDatedAfterItsArrival(t *testing.T) {
	startedAt := time.Now()
	monitor := &Monitor{ReadClock: func() host.Time { return time.Hour + time.Since(startedAt) }, IsManual: true}
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	for wait := 100 * time.Microsecond; wait < 10*time.Millisecond; wait += 300 * time.Microsecond {
		client, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		_, err = client.Write([]byte("x"))
		require.NoError(t, err)
		accepted, err := listener.AcceptTCP()
		require.NoError(t, err)
		raw, err := accepted.SyscallConn()
		require.NoError(t, err)
		require.NoError(t, raw.Read(func(descriptor uintptr) bool { return CountUnreadBytes(int(descriptor)) > 0 }))
		receivedAt := monitor.ReadClock()
		time.Sleep(wait)

		var tracker Tracker
		var lastByteAt host.Time
		require.NoError(t, raw.Control(func(descriptor uintptr) {
			tracker.Initialize(monitor, int(descriptor))
			_, err = tracker.Read(syscall.Read, int(descriptor), make([]byte, 2))
			lastByteAt = tracker.MeasureLastByteTime(int(descriptor))
		}))
		require.NoError(t, err)
		require.LessOrEqual(t, tracker.GetLowerBound(), receivedAt, "lower bound after a wait of %v", wait)
		require.LessOrEqual(t, lastByteAt, receivedAt, "time of the last byte after a wait of %v", wait)
		_, _ = client.Close(), accepted.Close()
	}
}
