package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReplicasReadColdKeysForTheLeader(t *testing.T) {
	const writtenCount = 20
	nodes := configureNodes(t, "a1", "b1", "c1")
	for _, n := range nodes {
		n.options.Engine.MaxReadLoad = 0
	}
	leader, _ := findRoles(startCluster(nodes))
	leader.writeRows(0, writtenCount, "all")
	stopNodes(nodes...)
	startNodes(nodes...) // The caches are empty.
	leader, _ = findRoles(nodes)
	for index := range writtenCount {
		key, value := formatRow(index)
		require.Equal(t, value, leader.requireSuccess("GET", "bookings", key).GetField("value").GetText())
	}
	leader.waitForMetric(`quorate_peer_received_bytes_total{channel="hint"}`, 1)
}
