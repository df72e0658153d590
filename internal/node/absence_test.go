package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestStoppedNodeCatchesUpFromTheLogWithinMaxLogRetention(t *testing.T) {
	// Each trim begins with work in that queue, and an idle node has no other.
	const retainBytes, trimCount = 64 << 10, `quorate_work_seconds_count{queue="bulk"}`
	for name, test := range map[string]struct {
		maxRetainBytes       int64
		expectedRebuildCount float64
	}{"within": {1 << 30, 0}, "beyond": {2 * retainBytes, 1}} {
		t.Run(name, func(t *testing.T) {
			nodes := configureNodes(t, "a1", "b1", "c1")
			for _, n := range nodes {
				n.options.Engine.Replication.RetainBytes = retainBytes
				n.options.Engine.Replication.MaxRetainBytes = test.maxRetainBytes
				n.options.Store.FlushInterval = pollInterval
			}
			leader, replica := findRoles(startCluster(nodes))
			leader.writeRows(0, 4*rowCount, "all")
			stopNodes(replica)
			last, err := api.ParsePosition(leader.writeRows(0, 4*rowCount, "majority"))
			require.NoError(t, err)
			for _, n := range nodes {
				if n == replica {
					continue
				}
				n.waitForMetric(trimCount, n.getMetric(trimCount)+2)
				if test.expectedRebuildCount > 0 {
					n.waitForMetric(`quorate_events_total{event="member_log_released"}`, 1)
				}
			}
			startNodes(replica)
			replica.waitForMetric("quorate_applied_index", float64(last.Index))
			require.Eventually(t, func() bool {
				return max(replica.getMetric(`quorate_events_total{event="rebuild_finished"}`), 0) == test.expectedRebuildCount
			}, testTimeout, pollInterval)
		})
	}
}
