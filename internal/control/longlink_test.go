package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The round trip may be 80% of the lease, less 50 ms.
func TestControllerStaysAtTheLongestRoundTripOfItsLease(t *testing.T) {
	for _, lease := range []time.Duration{350 * millisecond, time.Second, 2 * time.Second} {
		for seed := range uint64(5) {
			c := startClusterWith(t, threeNodes, seed, Options{Lease: lease})
			c.killNodes(threeNodes)
			for _, node := range c.nodes {
				node.sendDelay = (lease*8/10-50*millisecond)/2 - 2*millisecond
			}
			c.startNodes(threeNodes)
			c.runFor(20 * lease)
			c.waitForLease(2)
			electionCount := c.eventCounts["controller_elected"]
			c.runFor(10 * time.Second)
			require.Equal(t, electionCount, c.eventCounts["controller_elected"], "lease %v, seed %d", lease, seed)
		}
	}
}
