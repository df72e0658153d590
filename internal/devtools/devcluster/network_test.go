package devcluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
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
			{dialer: "a1", acceptor: "a2"}: false,
			{dialer: "a1", acceptor: "b1"}: true,
			{dialer: "b1", acceptor: "a1"}: !isOneWay,
		} {
			_, blockedUntil := n.getConditions(r)
			require.Equal(t, expected, blockedUntil != nil, "%v", r)
		}
	}
}

func TestLogStallBlocksOnlyOutgoingReplication(t *testing.T) {
	n := newNetwork([]config.Node{{Name: "a1"}, {Name: "a2"}, {Name: "b1"}}, 0)
	n.changeConditions(func(conditions map[string]*nodeConditions) {
		conditions["a1"].isLogStalled = true
		conditions["a2"].isLogStalled = true
	})
	for r, expected := range map[route]bool{
		{"a1", "b1", host.ChannelReplication, false}: true,
		{"a1", "b1", host.ChannelControl, false}:     false,
		{"a1", "a2", host.ChannelReplication, false}: false,
		{"b1", "a1", host.ChannelReplication, false}: false,
	} {
		_, blockedUntil := n.getConditions(r)
		require.Equal(t, expected, blockedUntil != nil, "%v", r)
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
