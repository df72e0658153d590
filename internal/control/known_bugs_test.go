package control

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

func measureAllocatedBytes(run func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// workerMeter adds what its jobs allocate outside the control loop to allocatedBytes.
type workerMeter struct {
	host.Host
	allocatedBytes *uint64
}

func (m workerMeter) Run(queue host.Queue, work, done func()) {
	m.Host.Run(queue, func() { *m.allocatedBytes += measureAllocatedBytes(work) }, done)
}

// measureFailover returns the size of a catalog with rightCount rights, and what the control loops of both survivors
// allocate during a failover.
func measureFailover(t *testing.T, rightCount int) (catalogBytes, loopBytes uint64) {
	state, rights := newTestState(t, threeNodes), map[string]string{}
	for i := range rightCount {
		rights[fmt.Sprint("table", i)] = "read"
	}
	state.Users = append(state.Users, metadata.User{Name: "reader", Rights: rights})
	c := startClusterFrom(t, state, threeNodes, 1, Options{})
	var workerBytes uint64
	for _, node := range c.nodes {
		node.process.host = workerMeter{node.process.host, &workerBytes}
	}
	c.killNodes("a1")
	totalBytes := measureAllocatedBytes(func() { c.waitForLease(2) })
	return uint64(len(metadata.EncodeJSON(c.state))), totalBytes - workerBytes
}

// This is an expected failure, which must not be parallel: it counts the allocations of the whole process.
// Correct: the work of the control loops in a failover does not grow with the number of rights.
func TestKnownBugF969FailoverEncodesTheCatalogOnTheControlLoop(t *testing.T) {
	_, baselineBytes := measureFailover(t, 0)
	catalogBytes, loopBytes := measureFailover(t, 20_000)
	require.Greater(t, loopBytes, baselineBytes+4*catalogBytes)
}
