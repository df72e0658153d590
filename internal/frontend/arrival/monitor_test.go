package arrival

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
)

type watchedSocket struct {
	Tracker
	descriptor, peer int
}

func newWatchedSocket(t *testing.T, monitor *Monitor) *watchedSocket {
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	require.NoError(t, err)
	s := &watchedSocket{descriptor: pair[0], peer: pair[1]}
	t.Cleanup(func() { _, _ = syscall.Close(s.descriptor), syscall.Close(s.peer) })
	s.Initialize(monitor, s.descriptor)
	s.StartWatch(s.descriptor)
	return s
}

func (s *watchedSocket) sendBytes(t *testing.T, count int) {
	_, err := syscall.Write(s.peer, make([]byte, count))
	require.NoError(t, err)
}

func (s *watchedSocket) readLowerBound(t *testing.T, count int) host.Time {
	_, err := s.Read(syscall.Read, s.descriptor, make([]byte, count))
	require.NoError(t, err)
	return s.GetLowerBound()
}

func TestInputCountsFromTheLastPollThatFoundItsOwnSocketEmpty(t *testing.T) {
	const socketCount = 100
	now := time.Second
	monitor := &Monitor{ReadClock: func() host.Time { return now }, IsManual: true}
	var sockets []*watchedSocket
	for range socketCount {
		sockets = append(sockets, newWatchedSocket(t, monitor))
	}
	for range 2 {
		sentAt := map[*watchedSocket]host.Time{}
		for _, s := range sockets {
			s.sendBytes(t, 1)
			sentAt[s] = now
			now += time.Second
			require.True(t, monitor.Poll())
		}
		for _, s := range sockets {
			s.sendBytes(t, 1)
			require.Equal(t, sentAt[s], s.readLowerBound(t, 10))
		}
		now += time.Hour
		require.True(t, monitor.Poll())
	}
	for _, s := range sockets {
		s.Close()
	}
	require.False(t, monitor.Poll())
}

func TestLowerBoundOfAFullSocketAdvancesAndPrecedesItsInput(t *testing.T) {
	const chunkBytes, queuedCount = 100, 5
	now := time.Second
	s := newWatchedSocket(t, &Monitor{ReadClock: func() host.Time { return now }, IsManual: true})
	for step := range 100 {
		now += time.Second
		s.sendBytes(t, chunkBytes)
		if step >= queuedCount {
			bound := s.readLowerBound(t, chunkBytes)
			require.Less(t, bound, now-queuedCount*time.Second)
			require.GreaterOrEqual(t, bound, now-(2*queuedCount+1)*time.Second)
		}
	}
}

func TestMonitorPollsAgainAfterItsLastSocketHasClosed(t *testing.T) {
	startTime := time.Now()
	monitor := &Monitor{ReadClock: func() host.Time { return time.Since(startTime) }}
	for range 2 {
		s, watchedAt := newWatchedSocket(t, monitor), monitor.ReadClock()
		require.Eventually(t, func() bool { return s.watch.getEmptyTime() > watchedAt }, time.Minute, time.Millisecond)
		s.Close()
		require.Eventually(t, func() bool {
			monitor.mutex.Lock()
			defer monitor.mutex.Unlock()
			return monitor.set == nil
		}, time.Minute, time.Millisecond)
	}
}
