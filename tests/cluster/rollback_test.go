package cluster_test

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// startWithLeader returns a default cluster that a1 leads.
func startWithLeader(t *testing.T) *fixture {
	f := startFixture(t, devcluster.Options{}, "majority")
	f.waitUntil("a1 leads", func() bool {
		_, err := f.Admin.SwitchLeader(t.Context(), "a1")
		return err == nil
	})
	f.waitUntilHealthy()
	return f
}

// waitForAwaited waits until the status of the named node has awaited members, or satisfies isAlternative.
func (f *fixture) waitForAwaited(name string, isAlternative func(client.Status) bool) (status client.Status) {
	f.t.Helper()
	observer := f.connectClient(name)
	f.waitUntil("the status names awaited members", func() bool {
		var err error
		status, err = observer.GetStatus(f.t.Context())
		return err == nil && (len(status.Awaited) > 0 || isAlternative(status))
	})
	return status
}

// b2 is the only data node that the write's majority shares with the failover's. Whether its peers have seen a stamp
// that refutes the image is a race, and neither outcome may elect a leader without the other holders.
func TestRecentImageLosesNoConfirmedWrite(t *testing.T) {
	f := startWithLeader(t)
	leader, holders := f.connectClient("a1"), []string{"a1", "a2", "a3", "b1"}
	f.injectFault("partition", "b3", "c1", "c2", "c3")
	f.injectFault("save-image", "b2")
	f.waitForReceipt(leader, "bookings", "majority", func(client.Receipt) bool { return true })
	f.injectFault("kill", "b2")
	f.injectFault("partition", holders...)
	f.injectFault("restore-image", "b2")
	f.injectFault("start", "b2")
	status := f.waitForAwaited("c1", func(status client.Status) bool {
		log, err := os.ReadFile(f.getNode("b2").LogFile)
		return status.Leader != "" || (err == nil && bytes.Contains(log, []byte("old image")))
	})
	t.Logf("awaited: %v", status.Awaited)
	assert.Empty(t, status.Leader)
	f.injectFault("heal")
	f.waitUntilHealthy()
	assert.Equal(t, "majority", string(f.getItem("bookings", "probe").Value))
	assert.Empty(t, f.checkHistory().Losses)
}

// The image of b1 and four nodes that missed two removals are a majority of the earlier nine members.
func TestOldImageGivesNoSecondLeaderAcrossRemovals(t *testing.T) {
	cluster := clustertest.StartCluster(t, devcluster.Options{})
	f := &fixture{t: t, cluster: cluster}
	injectFault := func(arguments ...string) { require.NoError(t, cluster.InjectFault(arguments...)) }
	current := f.connectClient("a1")
	removeNode := func(name string) {
		f.waitUntil(name+" is removed", func() bool {
			_, _ = current.RemoveNode(t.Context(), name, client.Confirmed) // The status shows the result.
			status, err := current.GetStatus(t.Context())
			isRemoved := func(node client.NodeStatus) bool { return node.Name == name }
			return err == nil && !slices.ContainsFunc(status.Nodes, isRemoved)
		})
	}
	removeNode("c1")
	f.waitForReceipt(current, "bookings", "all", func(client.Receipt) bool { return true })
	injectFault("kill", "b2,b3,c1,c2,c3")
	injectFault("save-image", "b1")
	removeNode("c2")
	removeNode("c3")
	injectFault("restore-image", "b1")
	injectFault("partition", "b1,b2,b3,c2,c3")
	injectFault("start", "b1,b2,b3,c2,c3")
	status := f.waitForAwaited("b2", func(status client.Status) bool { return status.Leader != "" })
	assert.Equal(t, []string{"a1", "a2", "a3", "w1"}, status.Awaited)
	_, err := f.putKey(f.connectClient("b2"), "bookings", "seat", "majority")
	require.ErrorContains(t, err, "REFUSED")
	injectFault("heal")
	f.waitForReceipt(current, "bookings", "all", func(client.Receipt) bool { return true })
}

// Two absent data nodes and three images could have been a majority.
func TestClusterResumesAfterPowerLossWithoutOneDataNode(t *testing.T) {
	f := startWithLeader(t)
	absent, present := []string{"a1", "c3"}, []string{"a2", "a3", "b1", "b2", "b3", "c1", "c2", "w1"}
	f.injectFault("kill", slices.Concat(absent, present)...)
	f.injectFault("start", present...)
	observer := f.connectClient("b1")
	f.waitUntil("the status awaits the absent members", func() bool {
		status, err := observer.GetStatus(t.Context())
		return err == nil && slices.Equal(status.Awaited, absent)
	})
	f.injectFault("start", "c3")
	f.waitForFailover("a1")
	f.waitForReceipts()
	f.injectFault("start", "a1")
	assert.Empty(t, f.checkHistory().Losses)
}
