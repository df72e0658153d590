package node_test

import (
	"fmt"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/metadata"
)

// copyCluster stops originals, and returns stopped nodes at other addresses with copies of their data directories.
func copyCluster(originals []*testNode) []*testNode {
	var names []string
	for _, n := range originals {
		names = append(names, n.member.Name)
	}
	t := originals[0].t
	stopNodes(originals...)
	copies := configureNodes(t, names...)
	for i, n := range copies {
		require.NoError(t, os.CopyFS(n.options.DataDirectory, os.DirFS(originals[i].options.DataDirectory)))
	}
	return copies
}

func startUntilReady(nodes ...*testNode) {
	startNodes(nodes...)
	for _, n := range nodes {
		n.waitForMetric("quorate_ready", 1)
	}
}

// countConnections listens at the peer addresses of the stopped nodes.
func countConnections(nodes []*testNode) *atomic.Int64 {
	t, count := nodes[0].t, new(atomic.Int64)
	for _, n := range nodes {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", n.member.PeerAddress)
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				count.Add(1)
				_ = connection.Close()
			}
		}()
	}
	return count
}

func TestCopyNeitherDialsNorNamesAnAddressOfTheOriginal(t *testing.T) {
	t.Parallel()
	for name, listsWitness := range map[string]bool{"stopped witness": true, "omitted witness": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			originals := startCluster(configureNodes(t, "a1", "b1", "c1", "w1"))
			copies := copyCluster(originals)
			connectionCount, dataNodes := countConnections(originals), copies[:3]
			expected := []string{}
			for _, n := range dataNodes {
				if !listsWitness {
					n.options.Members = n.options.Members[:len(dataNodes)]
				}
				expected = append(expected, n.member.ClientAddress)
			}
			startUntilReady(dataNodes...)
			stopNodes(copies[2])
			require.NoError(t, os.RemoveAll(copies[2].options.DataDirectory))
			startNodes(copies[3], copies[2]) // The witness is needed to admit the empty node.
			copies[2].waitForMetric("quorate_ready", 1)

			status, err := copies[0].connectClient().GetStatus(t.Context())
			require.NoError(t, err)
			for i, address := range expected {
				require.Equal(t, address, status.Nodes[i].ClientAddress)
			}
			require.NotEqual(t, originals[3].member.HTTPAddress, status.Nodes[3].HTTPAddress)
			require.Zero(t, connectionCount.Load())
		})
	}
}

// The configuration of the copy still has the original's address for c1. The copy's processes start later, so their stamps
// would refute the original's disks.
func TestOriginalRefusesTheLinksOfACopy(t *testing.T) {
	t.Parallel()
	originals := startCluster(configureNodes(t, "a1", "b1", "c1"))
	copies := copyCluster(originals)
	startUntilReady(originals...)
	startUntilReady(copies...)
	stopNodes(copies...)
	for _, n := range copies[:2] {
		n.options.Members = []metadata.Member{copies[0].member, copies[1].member, originals[2].member}
	}
	startNodes(copies[:2]...)
	for _, n := range copies[:2] {
		n.waitForMetric(`quorate_peer_dropped_messages_total{channel="control"}`, 20)
	}
	for _, n := range originals {
		n.requireSuccess("PUT", "bookings", "k", "v", "SCOPE", "all")
		require.Less(t, n.getMetric(`quorate_events_total{event="disk_rejected"}`), 1.0)
	}
}

// The running nodes have no entry for d1 in their configuration, which relocates all of them.
func TestMovedClusterAddsAMemberWithoutARestart(t *testing.T) {
	t.Parallel()
	nodes := copyCluster(startCluster(configureNodes(t, "a1", "b1", "c1")))
	startUntilReady(nodes...)
	added, connection := configureNodes(t, "d1")[0], nodes[0].connectClient()
	_, err := connection.AddNode(t.Context(), added.getDefinition(), client.Confirmed)
	require.NoError(t, err)
	added.options.Members = append(added.options.Members, nodes[0].options.Members...)
	startUntilReady(added)
	added.waitUntilAllConfirm()
	added.requireSuccess("PUT", "bookings", "k", "v", "SCOPE", "all")

	// The status needs an answer from each node, and has the addresses that routers get (F365).
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		status, err := connection.GetStatus(t.Context())
		require.NoError(c, err)
		require.Equal(c, added.member.ClientAddress, status.Nodes[3].ClientAddress)
		require.EqualValues(c, "streaming", status.Nodes[3].State)
	}, testTimeout, pollInterval)
}

// The data nodes move, and the witness stays. Their former machines start later, so the witness would pass on stamps that
// refute the present disks (F363).
func TestMemberThatStayedRefusesTheFormerMachinesOfMovedMembers(t *testing.T) {
	t.Parallel()
	originals := startCluster(configureNodes(t, "a1", "b1", "c1", "w1"))
	former, moved := originals[:3], append(copyCluster(originals)[:3], originals[3])
	var members []metadata.Member
	for _, n := range moved {
		members = append(members, n.member)
	}
	for _, n := range moved {
		n.options.Members = members
	}
	startNodes(moved...)
	moved[0].waitUntilAllConfirm()
	for range 2 {
		startUntilReady(former...)
		former[0].waitForMetric(`quorate_peer_dropped_messages_total{channel="control"}`, 20)
		stopNodes(former...)
	}
	for _, n := range moved[:3] {
		n.requireSuccess("PUT", "bookings", "k", "v", "SCOPE", "all")
		require.Less(t, n.getMetric(`quorate_events_total{event="disk_rejected"}`), 1.0)
	}
}

// A copy on another machine can keep a peer address that is on loopback (F364).
func TestCopyWithTheSamePeerAddressNamesItsOwnClientAddress(t *testing.T) {
	t.Parallel()
	original := startCluster(configureNodes(t, "a1"))[0]
	n := copyCluster([]*testNode{original})[0]
	n.options.Members[0].PeerAddress = original.member.PeerAddress
	startUntilReady(n)
	status, err := n.connectClient().GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, n.member.ClientAddress, status.Nodes[0].ClientAddress)
}

// Each cluster writes at least as far as the other, so only the epochs can tell their positions apart (F40).
func TestCopiedClusterConfirmsNoPositionOfTheOriginal(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"a1"}, {"a1", "b1", "c1"}} {
		t.Run(fmt.Sprint(len(names), " nodes"), func(t *testing.T) {
			t.Parallel()
			originals := startCluster(configureNodes(t, names...))
			shared := originals[0].writeRows(0, 1, "all")
			copies := copyCluster(originals)
			startUntilReady(slices.Concat(originals, copies)...)
			clusters := []*testNode{originals[0], copies[0]}
			positions := []string{clusters[0].writeRows(0, 1, "majority"), clusters[1].writeRows(0, 1, "majority")}
			for i, n := range clusters {
				n.writeRows(0, 20, "majority")
				n.requireSuccess("AWAIT", shared)
				n.requireSuccess("AWAIT", positions[i])
				require.Regexp(t, "^(LOST|ERR no write has position) ", n.runCommand("AWAIT", positions[1-i]).GetText())
				require.Regexp(t, "^ERR .*SINCE",
					n.runCommand("PUT", "bookings", "k", "v", "ID", "since", "SINCE", positions[1-i]).GetText())
			}
		})
	}
}
