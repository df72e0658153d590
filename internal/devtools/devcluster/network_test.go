package devcluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/node/config"
)

func TestOneWayPartitionBlocksOnlyOutgoingConnections(t *testing.T) {
	n := newNetwork([]config.Node{{Name: "a1"}, {Name: "a2"}, {Name: "b1"}}, 0)
	for _, isOneWay := range []bool{false, true} {
		n.changeConditions(func(conditions map[string]*nodeConditions) {
			for name, node := range conditions {
				node.isPartitioned = name != "b1"
				node.isOneWay = isOneWay
			}
		})
		for r, expected := range map[route]bool{
			{"a1", "a2", false}: false, {"a1", "b1", false}: true, {"b1", "a1", false}: !isOneWay,
		} {
			_, blockedUntil := n.getConditions(r)
			require.Equal(t, expected, blockedUntil != nil, "%v", r)
		}
	}
}

func TestLossDelaysTheExpectedShareOfPackets(t *testing.T) {
	delayedCount := 0
	for range 100_000 {
		if (linkConditions{loss: 0.05}).drawDelay(100, time.Second) >= retransmissionTimeout {
			delayedCount++
		}
	}
	require.InDelta(t, 5000, delayedCount, 500)
}
