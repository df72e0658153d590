package clientlistener

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testDescriptorCount = 20

// newAcceptor returns a function that dials and accepts a connection, of which testDescriptorCount can be open.
func newAcceptor(t *testing.T) func() *Conn {
	tcp, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = tcp.Close() })
	listener := New(tcp.(*net.TCPListener), time.Minute, NewLimits(testDescriptorCount))
	return func() *Conn {
		client, err := new(net.Dialer).DialContext(t.Context(), "tcp", tcp.Addr().String())
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
		accepted.(*Conn).OnDiscard(func() { _ = accepted.Close() })
		return accepted.(*Conn)
	}
}

func TestFloodFromItsOwnAddressReplacesNoLoginInProgress(t *testing.T) {
	acceptConnection := newAcceptor(t)
	loggingIn, silent := acceptConnection(), acceptConnection()
	loggingIn.MarkQueued("user")
	for range 2 * testDescriptorCount {
		acceptConnection()
	}
	for range 2 * testDescriptorCount {
		acceptConnection().MarkQueued("other")
	}
	require.False(t, silent.Identify("user"))
	require.True(t, loggingIn.Identify("user"))
}

func TestLoginsOfAUserAtTheLimitReplaceNoSlowClient(t *testing.T) {
	acceptConnection := newAcceptor(t)
	slow := acceptConnection()
	for range slow.limits.identified.Limit {
		require.True(t, acceptConnection().Identify("flood"))
	}
	time.Sleep(floodSilence)
	for range testDescriptorCount {
		acceptConnection().MarkQueued("flood")
		require.NoError(t, acceptConnection().Close())
	}
	require.True(t, slow.Identify("user"))
}

func TestSilentConnectionsAreReplacedOnlyOnceTheyAreAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const descriptorCount = 200
		listener := &Listener{limits: NewLimits(descriptorCount)}
		admitConnection := func() *Conn {
			c := &Conn{limits: listener.limits, descriptor: -1}
			listener.admitConnection(t.Context(), c)
			c.OnDiscard(func() { _ = c.Close() })
			return c
		}
		for range listener.limits.identified.Limit {
			require.True(t, admitConnection().Identify("idle"))
		}
		for range descriptorCount {
			slow := admitConnection()
			time.AfterFunc(floodSilence/2, func() {
				assert.NoError(t, slow.Context.Err())
				_ = slow.Close()
			})
		}
		time.Sleep(floodSilence)

		startTime := time.Now()
		for range 2 * descriptorCount {
			admitConnection()
		}
		require.Less(t, time.Since(startTime), 2*floodSilence)
	})
}
