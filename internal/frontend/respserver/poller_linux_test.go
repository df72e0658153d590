package respserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestConnectionThatWaitsForLongHasNoEventsUntilItIsRead(t *testing.T) {
	m := newServerModel(t)
	set, err := newPollSet()
	require.NoError(t, err)
	defer set.close()
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer func() { _, _ = unix.Close(descriptors[0]), unix.Close(descriptors[1]) }()
	c := m.connect("first").connection
	c.socket.descriptor = descriptors[0]
	p := &poller{set: set, connections: make([]*connection, c.socket.descriptor+1)}
	p.connections[c.socket.descriptor] = c
	require.NoError(t, set.addDescriptor(c.socket.descriptor))

	now := time.Second
	countEvents := func() int {
		now += time.Second
		events, _ := set.collectEvents(false)
		p.queueEvents(events, now)
		return len(events)
	}
	sendInput := func() {
		_, err := unix.Write(descriptors[1], []byte("GET t k\r\n"))
		require.NoError(t, err)
	}
	for range 2 {
		// The classifier needs the first arrival and two late ones.
		for _, expectedCount := range []int{1, 1, 1, 0, 0} {
			sendInput()
			require.Equal(t, expectedCount, countEvents())
		}
		p.selectRound(now)
		require.Equal(t, []*connection{c}, p.round)
		_, err = unix.Read(c.socket.descriptor, make([]byte, 100))
		require.NoError(t, err)
		c.classifyRead(true)
		require.Zero(t, countEvents())
	}

	for range 3 {
		sendInput()
		countEvents()
	}
	require.True(t, c.isMuted)
	require.NoError(t, unix.Shutdown(descriptors[1], unix.SHUT_WR))
	require.Equal(t, 1, countEvents())
	require.True(t, c.hasHungUp)
}
