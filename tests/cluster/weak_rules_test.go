package cluster_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

// orphanFixture is a cluster whose old leader is partitioned, and alone holds acknowledged writes.
type orphanFixture struct {
	*fixture
	oldLeader string
	survivor  *client.Client
	// replicated reached a majority before the partition. orphans[i] wrote getOrphanKey(i).
	replicated client.Receipt
	orphans    [8]client.Receipt
}

func getOrphanKey(index int) string { return fmt.Sprint("orphan", index) }

func startOrphanFixture(t *testing.T) *orphanFixture {
	t.Helper()
	// The first leader must stay, also on a slow machine.
	f := &orphanFixture{fixture: startFixture(t, devcluster.Options{Settings: []string{"lease=2s"}}, "strict", "async")}
	f.oldLeader = f.waitUntilHealthy()
	gateway := f.connectClient(f.oldLeader)
	f.waitUntil("the leader has a grant for events", func() bool {
		var err error
		f.replicated, err = f.putKey(gateway, "events", "replicated", "async")
		require.NoError(t, err)
		_, err = gateway.Await(t.Context(), f.replicated.Position, "majority")
		require.NoError(t, err)
		status, err := gateway.GetStatus(t.Context())
		require.NoError(t, err)
		return slices.ContainsFunc(status.Grants, func(grant client.GrantStatus) bool {
			return slices.Contains(grant.Tables, "events")
		})
	})
	f.injectFault("stall-log", f.oldLeader)
	var writers sync.WaitGroup
	for i := range f.orphans {
		writers.Go(func() {
			var err error
			f.orphans[i], err = f.putKey(gateway, "events", getOrphanKey(i), "async")
			assert.NoError(t, err)
		})
	}
	writers.Wait()
	f.injectFault("partition", f.oldLeader)
	for _, receipt := range f.orphans {
		require.True(t, receipt.AtRisk)
		require.Equal(t, []string{f.oldLeader}, receipt.ConfirmedBy)
	}

	f.survivor = f.waitForFailover(f.oldLeader)
	f.waitForReceipts()
	item, err := f.survivor.Get(t.Context(), "events", getOrphanKey(0), client.ReadOptions{})
	require.NoError(t, err)
	assert.True(t, item.InDoubt)
	_, err = f.survivor.Await(t.Context(), f.orphans[0].Position, "")
	require.ErrorIs(t, err, client.ErrUnknown)
	return f
}

func TestAsyncWritesOfReturningLeaderAreMerged(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", isRestarted), func(t *testing.T) {
			f := startOrphanFixture(t)
			newer, err := f.putKey(f.survivor, "events", getOrphanKey(0), "majority")
			require.NoError(t, err)
			if isRestarted {
				f.injectFault("kill", f.oldLeader)
				f.injectFault("start", f.oldLeader)
			}
			f.injectFault("heal")
			assert.Empty(t, f.checkHistory().Losses)
			for i, expected := range f.orphans {
				_, err := f.Admin.Await(t.Context(), expected.Position, "all")
				require.NoError(t, err)
				if i == 0 {
					expected = newer
				}
				assert.Equal(t, expected.Position, f.getItem("events", getOrphanKey(i)).Version)
			}
		})
	}
}

func TestDestroyedLeaderLosesExactlyTheReportedWrites(t *testing.T) {
	f := startOrphanFixture(t)
	f.injectFault("kill", f.oldLeader)
	f.injectFault("wipe", f.oldLeader)
	_, err := f.DeclareLost(t.Context(), f.oldLeader)
	require.NoError(t, err)
	f.waitUntil("the loss is recorded without the old leader", func() bool {
		losses, err := f.survivor.ListLosses(t.Context())
		return err == nil && len(losses) == 1 && losses[0].State == "lost"
	})
	f.injectFault("heal")
	f.injectFault("start", f.oldLeader)
	losses := f.checkHistory().Losses
	require.Len(t, losses, 1)
	assert.Contains(t, losses[0].Tables, "events")
	for i, receipt := range f.orphans {
		_, err := f.Admin.Await(t.Context(), receipt.Position, "")
		require.ErrorIs(t, err, client.ErrLost)
		assert.Equal(t, losses[0].Epoch, receipt.Position.Epoch)
		assert.Greater(t, receipt.Position.Index, losses[0].AfterIndex)
		assert.False(t, f.getItem("events", getOrphanKey(i)).Found)
	}
	assert.LessOrEqual(t, f.replicated.Position.Index, losses[0].AfterIndex)
	assert.Equal(t, f.replicated.Position, f.getItem("events", "replicated").Version)
}

// Without trust_clocks, a weak write first waits for a majority's answer, so the leader takes no table grant for it.
func TestWeakRulesDoNotWaitForOtherGroups(t *testing.T) {
	f := startFixture(t, devcluster.Options{GroupRoundTrip: 30 * time.Millisecond, Settings: []string{"trust_clocks=true"}})
	gateway := f.connectClient(f.waitUntilHealthy())
	for _, scope := range []string{"group_strict", "any_two", "async"} {
		f.waitForReceipt(gateway, "bookings", scope, func(receipt client.Receipt) bool {
			return !slices.ContainsFunc(receipt.ConfirmedBy, func(name string) bool {
				return !slices.Contains(f.GetGroup(receipt.Leader), name)
			})
		})
		f.logMedianLatency(gateway, scope)
	}
	f.logMedianLatency(gateway, "majority")
	f.checkHistory()
}

func (f *fixture) logMedianLatency(gateway *client.Client, scope string) {
	f.t.Helper()
	var latencies [11]time.Duration
	for i := range latencies {
		start := time.Now()
		_, err := f.putKey(gateway, "bookings", "latency", scope)
		require.NoError(f.t, err)
		latencies[i] = time.Since(start)
	}
	slices.Sort(latencies[:])
	f.t.Logf("median latency of %s: %v", scope, latencies[len(latencies)/2])
}
