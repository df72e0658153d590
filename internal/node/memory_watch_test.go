package node_test

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/node/memory"
)

func TestNodeBeyondItsMemoryBudgetRefusesWritesAndServesReads(t *testing.T) {
	n := startCluster(configureNodes(t, "a1"))[0]
	n.writeRows(0, 1, "all")
	stopNodes(n)
	n.options.Memory = memory.Budget{TotalBytes: 1 << 20}
	startNodes(n)
	if runtime.GOOS == "linux" { // Other systems report no use.
		n.waitForMetric("quorate_memory_level", float64(api.MemoryCritical))
		require.EventuallyWithT(t, func(t *assert.CollectT) {
			assert.Regexp(t, "^REFUSED .*memory budget is exhausted", n.runCommand("PUT", "bookings", "key", "value").GetText())
		}, testTimeout, pollInterval)
	}
	key, value := formatRow(0)
	require.Equal(t, value, n.runCommand("GET", "bookings", key).GetField("value").GetText())
}
