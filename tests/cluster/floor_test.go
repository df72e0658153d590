package cluster_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

func TestStoppedLeaderAbortsWritesThatMetNoStep(t *testing.T) {
	f := startFixture(t, devcluster.Options{}, "strict")
	leader := f.waitUntilHealthy()
	survivor := f.findNodeInOtherGroup(leader)
	stopped := f.findNode(func(node devcluster.Node) bool { return node.Name != leader && node.Name != survivor })
	f.injectFault("kill", stopped.Name)
	results := make(chan error, 2)
	for _, name := range []string{leader, survivor} {
		gateway := f.connectClient(name)
		options := client.WriteOptions{Scope: "ALL CLUSTER ABORT ON (timeout=60s)", RequestID: name}
		go func() {
			_, err := gateway.Commit(t.Context(), options, client.Put("bookings", "floor-"+name, []byte("v")))
			results <- err
		}()
		f.waitUntil("the write is logged", func() bool {
			outcome, err := f.Admin.GetOutcome(t.Context(), name)
			return err == nil && outcome.State == "pending"
		})
	}
	f.injectFault("stop", leader)
	for _, name := range []string{leader, survivor} {
		require.ErrorIs(t, <-results, client.ErrAborted)
		require.False(t, f.getItem("bookings", "floor-"+name).Found)
	}
	f.injectFault("start", leader, stopped.Name)
	f.checkHistory()
}

// The checker tests that an error is final only for the records that the workload has marked.
func TestHistoryMarksRefusalsAsFinal(t *testing.T) {
	f := startFixture(t, devcluster.Options{Groups: "a=1,b=1,c=1"}, "all", "strict")
	replica := f.findNodeInOtherGroup(f.waitUntilHealthy())
	f.injectFault("kill", replica)
	f.waitUntil("the leader refuses the scope all", func() bool {
		_, err := f.putKey(f.Admin, "bookings", "probe", "all")
		return errors.Is(err, client.ErrRefused)
	})
	f.waitForReceipts() // The connections with the scope all send as many writes meanwhile.
	f.injectFault("start", replica)
	require.Positive(t, f.checkHistory().Counts["final error"])
}

// The leader dies as soon as a majority holds the writes, which is usually before it has suspended them.
func TestCrashedLeaderLeavesNoWriteThatMetNoStep(t *testing.T) {
	f := startFixture(t, devcluster.Options{}, "strict")
	leader := f.waitUntilHealthy()
	survivor := f.findNodeInOtherGroup(leader)
	leaderGroup := f.getNode(leader).Group
	stopped := f.findNode(func(node devcluster.Node) bool { return node.Name != leader && node.Group == leaderGroup })
	gateway := f.connectClient(leader)
	f.injectFault("kill", stopped.Name)
	rules := []string{"ALL CLUSTER", "ALL CLUSTER ON visible", "ALL ORIGIN_GROUP", "ALL (" + leaderGroup + ")"}
	results := make(chan error, len(rules))
	for _, rule := range rules {
		writer := f.connectClient(leader)
		options := client.WriteOptions{Scope: rule + " ABORT ON (timeout=60s)", RequestID: rule}
		go func() {
			_, err := writer.Commit(t.Context(), options, client.Put("bookings", rule, []byte("v")))
			results <- err
		}()
	}
	for _, rule := range rules {
		f.waitUntil("the write is logged", func() bool {
			outcome, err := gateway.GetOutcome(t.Context(), rule)
			return err == nil && outcome.State == "pending"
		})
	}
	_, err := f.putKey(gateway, "bookings", "later", "majority")
	require.NoError(t, err)
	f.injectFault("kill", leader)
	for range rules {
		require.Error(t, <-results)
	}
	f.waitForFailover(leader)
	f.injectFault("start", leader, stopped.Name)
	f.waitUntilHealthy()
	require.True(t, f.getItem("bookings", "later").Found)
	for _, rule := range rules {
		require.False(t, f.getItem("bookings", rule).Found, rule)
		outcome, err := f.connectClient(survivor).GetOutcome(t.Context(), rule)
		require.NoError(t, err)
		require.Equal(t, "aborted", outcome.State, rule)
	}
	f.checkHistory()
}
