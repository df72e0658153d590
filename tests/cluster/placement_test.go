package cluster_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

// The link's delay is too short for the lease to expire, and the disk's for the leader to resign as stalled.
func TestSlowLeaderIsReplaced(t *testing.T) {
	for _, test := range []struct{ fault, delay, scope string }{
		{"delay", "100ms", "majority"},
		{"slow-disk", "400ms", "async"},
	} {
		t.Run(test.fault, func(t *testing.T) {
			options := devcluster.Options{Groups: "a=2,b=1", Settings: []string{"auto_handover=true"}}
			f := startFixture(t, options, "strict", test.scope)
			leader := f.waitUntilHealthy()
			require.NoError(t, f.InjectFault(test.fault, []string{leader}, test.delay))
			f.waitForFailover(leader)
			f.waitForReceipts()
			f.injectFault("heal")
			f.checkHistory()
		})
	}
}

// startPlacementFixture restores the server's default of auto_handover.
func startPlacementFixture(t *testing.T, settings ...string) *fixture {
	options := devcluster.Options{Groups: "a=3,b=3,c=1", Settings: append(settings, "auto_handover=true")}
	return startFixture(t, options, "strict", "group_strict")
}

// waitForLeaderIn waits until a group_strict write commits under a leader whose group is one of groups.
func (f *fixture) waitForLeaderIn(groups ...string) {
	f.t.Helper()
	f.waitForReceipt(f.connectClient("c1"), "sailings", "group_strict", func(receipt client.Receipt) bool {
		return slices.Contains(groups, f.getNode(receipt.Leader).Group)
	})
}

func TestFailoverLeavesAGroupWithoutAMajority(t *testing.T) {
	f := startPlacementFixture(t)
	leader := f.waitUntilHealthy()
	group := f.getNode(leader).Group
	peer := f.findNode(func(node devcluster.Node) bool { return node.Group == group && node.Name != leader }).Name
	f.injectFault("stop", peer)
	f.injectFault("kill", leader)
	f.waitForLeaderIn(slices.DeleteFunc([]string{"a", "b", "c"}, func(other string) bool { return other == group })...)
	f.injectFault("start", leader, peer)
	f.checkHistory()
}

func TestLeadershipReturnsOnlyToAMajorityOfThePreferredGroup(t *testing.T) {
	f := startPlacementFixture(t, "preferred_group=a")
	f.waitForLeaderIn("a")
	f.injectFault("stop", "a1", "a2", "a3")
	f.waitForLeaderIn("b", "c")
	f.injectFault("start", "a1")
	// The leader probes the preferred group twice meanwhile.
	for deadline := time.Now().Add(26 * time.Second); time.Now().Before(deadline); time.Sleep(250 * time.Millisecond) {
		status, err := f.Admin.GetStatus(t.Context())
		require.NoError(t, err)
		require.NotEqual(t, "a1", status.Leader)
	}
	f.injectFault("start", "a2", "a3")
	f.waitForLeaderIn("a")
	f.checkHistory()
}
