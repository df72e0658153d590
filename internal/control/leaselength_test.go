package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// getLeaseLength returns the length of the leader's last heartbeat.
func (c *testCluster) getLeaseLength() time.Duration {
	return c.getNode(c.getLeaderName()).process.lease.length.length
}

func TestLeaseFollowsStalls(t *testing.T) {
	options := Options{}.WithDefaults()
	c := startCluster(t, threeNodes, 1)
	require.Equal(t, options.Lease, c.getLeaseLength())
	c.runFor(settlingTime)
	require.Equal(t, options.MinLease, c.getLeaseLength())

	// Each stall would have ended the lease before the previous one.
	for _, stall := range []time.Duration{140 * millisecond, 210 * millisecond, 280 * millisecond} {
		c.waitUntil("the next heartbeat", func() bool { return c.now-c.leaseView.PromisedAt >= 45*millisecond })
		c.pauseNodes("a1", stall)
		c.runFor(time.Second)
		require.EqualValues(t, 1, c.state.Epoch, stall)
	}
	require.Equal(t, options.Lease, c.getLeaseLength())
	c.runFor(2*renewalMemory + time.Second)
	require.Equal(t, options.MinLease, c.getLeaseLength())
}

func TestLongerLeaseIsFixedByDefault(t *testing.T) {
	require.Equal(t, time.Second, Options{Lease: time.Second}.WithDefaults().MinLease)
	require.Equal(t, 300*millisecond, Options{Lease: time.Second, MinLease: 300 * millisecond}.WithDefaults().MinLease)
}

func TestLaterPromiseNeverEndsEarlier(t *testing.T) {
	options := Options{}.WithDefaults()
	chooser := newLeaseLength(time.Second)
	var end time.Duration
	for now := time.Second; now < 2*settlingTime; now += 1 + now%options.HeartbeatInterval {
		next := now + chooser.chooseLength(now, &options)
		require.GreaterOrEqual(t, next, end)
		end = next
	}
	require.Equal(t, options.MinLease, chooser.length)
}

func TestShorterHeartbeatKeepsEarlierPromise(t *testing.T) {
	c := startCluster(t, threeNodes, 1)
	member := c.getNode("b1").process
	promisedUntil := member.detector.promisedUntil
	require.True(t, member.detector.makePromise(&message{epoch: 1, leaseLength: millisecond}))
	require.Equal(t, promisedUntil, member.detector.promisedUntil)
	require.True(t, member.detector.makePromise(&message{epoch: 1, leaseLength: time.Hour}))
	require.Equal(t, member.now+member.options.Lease, member.detector.promisedUntil)
}

func TestHeartbeatsCarrySlowNodes(t *testing.T) {
	c := startCluster(t, threeNodes, 1)
	c.getNode("a1").slowNodes = 0b100
	c.runFor(200 * millisecond)
	require.EqualValues(t, 0b100, c.getNode("b1").view.SlowNodes)
}

// A member that wakes slightly late in the silence must not delay the failover by half a lease.
func TestShortStallsOfMembersKeepTheFailoverTimeBounded(t *testing.T) {
	c := startCluster(t, nineNodes, 1)
	c.runFor(settlingTime)
	c.killNodes("a1")
	c.runFor(50 * millisecond)
	c.pauseNodes("a2 a3 b1 b2 b3 c1 c2 c3 w1", 90*millisecond)
	require.Less(t, 50*millisecond+c.waitForLease(2), 250*millisecond)
}
