package node_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
)

// The image names a1 as the only member. With the earlier configuration file it cannot know of the others, and leads.
func TestImageFromBeforeGrowthIsRefuted(t *testing.T) {
	for name, isConfigurationOld := range map[string]bool{"current configuration": false, "earlier configuration": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			nodes := configureNodes(t, "a1", "b1", "c1")
			first, members := nodes[0], nodes[0].options.Members
			first.options.Members = members[:1]
			startCluster(nodes[:1])
			first.writeRows(0, 10, "all")
			stopNodes(first)
			image := copyDirectory(t, first.options.DataDirectory)
			startNodes(nodes...)
			connection := first.connectClient()
			for _, member := range members[1:] {
				require.Eventually(t, func() bool {
					_, err := connection.AddNode(t.Context(), client.Node{
						Name: member.Name, Group: member.Group, PeerAddress: member.PeerAddress,
						ClientAddress: member.ClientAddress,
					})
					return err == nil
				}, testTimeout, pollInterval)
			}
			nodes[2].waitForMetric("quorate_ready", 1)
			first.waitUntilAllConfirm()
			first.requireSuccess("PUT", "bookings", "seat", "current", "SCOPE", "all")
			stopNodes(nodes...)

			first.options.DataDirectory = image
			if !isConfigurationOld {
				first.options.Members = members
			}
			startNodes(first)
			if isConfigurationOld {
				first.waitForMetric("quorate_ready", 1)
				first.requireSuccess("PUT", "bookings", "seat", "forked")
			} else {
				require.Never(t, func() bool { return first.getMetric("quorate_ready") == 1 }, 50*pollInterval, pollInterval)
			}
			startNodes(nodes[1:]...)
			first.waitForMetric(`quorate_events_total{event="incarnation_started"}`, 1)
			first.waitForMetric("quorate_ready", 1)
			first.waitUntilAllConfirm()
			require.Eventually(t, func() bool {
				_, err := nodes[1].connectClient().SwitchLeader(t.Context(), "a1")
				return err == nil
			}, testTimeout, pollInterval)
			row, err := first.connectClient().Get(t.Context(), "bookings", "seat", client.ReadOptions{})
			require.NoError(t, err)
			require.Equal(t, "current", string(row.Value))
		})
	}
}
