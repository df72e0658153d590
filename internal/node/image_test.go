package node_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/metadata"
)

func addMembers(t *testing.T, connection *client.Client, members []metadata.Member) {
	for _, member := range members {
		require.Eventually(t, func() bool {
			_, err := connection.AddNode(t.Context(), client.Node{
				Name: member.Name, Group: member.Group, PeerAddress: member.PeerAddress, ClientAddress: member.ClientAddress,
			})
			return err == nil
		}, testTimeout, pollInterval)
	}
}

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
			addMembers(t, first.connectClient(), members[1:])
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

// Five data nodes tolerate two images, and these two were once the whole cluster.
func TestImagesOfAnEarlierClusterAwaitTheAddedNodes(t *testing.T) {
	t.Parallel()
	nodes := configureNodes(t, "a1", "a2", "b1", "b2", "c1")
	group, members := nodes[:2], nodes[0].options.Members
	for _, n := range group {
		n.options.Members = members[:2]
	}
	startCluster(group)
	group[0].writeRows(0, 10, "all")

	// A running member ends the wait for nodes that are only configured.
	stopNodes(group[1])
	group[1].options.Members = members
	startNodes(group[1])
	group[1].waitForMetric("quorate_ready", 1)

	stopNodes(group...)
	group[0].options.Members = members
	images := []string{copyDirectory(t, group[0].options.DataDirectory), copyDirectory(t, group[1].options.DataDirectory)}
	startNodes(nodes...)
	addMembers(t, group[0].connectClient(), members[2:])
	nodes[4].waitForMetric("quorate_ready", 1)
	group[0].waitUntilAllConfirm()
	group[0].requireSuccess("PUT", "bookings", "seat", "current", "SCOPE", "all")
	stopNodes(nodes...)

	for i, n := range group {
		n.options.DataDirectory = images[i]
	}
	startNodes(group...)
	require.Never(t, func() bool { return group[0].getMetric("quorate_ready") == 1 }, 100*pollInterval, pollInterval)
	require.Eventually(t, func() bool {
		_, err := group[0].connectClient().GetStatus(t.Context())
		return err != nil && strings.Contains(err.Error(), "waiting for b1, b2, c1")
	}, testTimeout, pollInterval)
	startNodes(nodes[2:]...)
	for _, n := range group {
		n.waitForMetric(`quorate_events_total{event="incarnation_started"}`, 1)
		n.waitForMetric("quorate_ready", 1)
	}
	row, err := group[0].connectClient().Get(t.Context(), "bookings", "seat", client.ReadOptions{})
	require.NoError(t, err)
	require.Equal(t, "current", string(row.Value))
}
