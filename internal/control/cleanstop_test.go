package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) stopCleanly(name string) {
	p, hasSearched := c.getNode(name).process, false
	p.scheduleCall(0, func() { p.FindRecorder(func() { hasSearched = true }) })
	c.waitUntil("the search for a recorder", func() bool { return hasSearched })
	c.killNodes(name)
	c.runFor(10 * millisecond) // Its blocking work ends.
	require.NoError(c.t, p.RecordCleanStop())
}

// Whichever node has just failed, its last message is often the last that the stopping node has received.
func TestCleanStopJustAfterAFailureNamesARunningRecorder(t *testing.T) {
	for seed := range uint64(30) {
		c := startCluster(t, threeNodes, seed)
		c.runFor(time.Duration(c.random.Int64N(int64(100 * millisecond))))
		failed, stopped := c.nodes[seed%3], c.nodes[(seed+1+seed/3%2)%3]
		c.killNodes(failed.name)
		c.runFor(5 * millisecond)
		c.stopCleanly(stopped.name)
		c.startNodes(stopped.name)
		c.waitUntil("the disk check", func() bool { return stopped.process.phase == phaseRunning })
	}
}

func TestCleanStopEndsWithoutAnyPeer(t *testing.T) {
	c := startCluster(t, threeNodes, 1)
	c.killNodes("b1 c1")
	c.stopCleanly("a1")
	c.startNodes("a1")
	require.NotZero(t, c.getNode("a1").process.check.cleanStop.recorder)
}
