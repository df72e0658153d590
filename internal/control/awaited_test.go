package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestPauseOfAPeerWithdrawsNoWaitReport(t *testing.T) {
	c := startCluster(t, threeNodes, 1)
	c.killNodes(threeNodes)
	c.startNodes("b1 c1")
	waiter, absent := c.getNode("b1").process, api.NodeSet(0).With(c.getNode("a1").id)
	c.waitUntil("the report", func() bool { return waiter.GetAwaited() == absent })
	c.pauseNodes("c1", 2*time.Second)
	for range 300 {
		c.runFor(10 * millisecond)
		require.Equal(t, absent, waiter.GetAwaited())
	}
}
