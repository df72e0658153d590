// Package cluster_test injects faults into clusters of real processes. Each test runs the fault suite's
// workload and ends by checking its history against every promise.
package cluster_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
	"github.com/tervola/quorate/internal/verify/faultsuite"
	"github.com/tervola/quorate/internal/verify/historycheck"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
)

func TestMain(m *testing.M) { os.Exit(clustertest.RunTests(m, "quorate-verify")) }

type fixture struct {
	*faultsuite.Run
	t       *testing.T
	cluster *devcluster.Cluster
}

// startFixture starts a cluster with a workload in scopes, or in every scope if there are none.
func startFixture(t *testing.T, options devcluster.Options, scopes ...string) *fixture {
	t.Helper()
	cluster := clustertest.StartCluster(t, options)
	run, err := faultsuite.Start(t.Context(), faultsuite.Options{
		Cluster: cluster, HistoryDirectory: t.TempDir(), Seed: 1, WriteRate: 400, ConnectionCount: 56, PipelineDepth: 1,
		ValueBytes: 100,
		Scopes:     scopes, RecoveryTimeout: waitTimeout,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, run.Close()) })
	f := &fixture{run, t, cluster}
	f.waitForReceipts()
	return f
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(f.t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

// waitForReceipts waits for 200 new receipts. It returns the statistics since its last call.
func (f *fixture) waitForReceipts() faultsuite.Statistics {
	f.t.Helper()
	target := f.GetReceiptCount() + 200
	f.waitUntil("the workload gets receipts", func() bool { return f.GetReceiptCount() >= target })
	return f.TakeStatistics()
}

func (f *fixture) injectFault(action string, nodes ...string) {
	f.t.Helper()
	require.NoError(f.t, f.InjectFault(action, nodes))
}

// waitUntilHealthy returns the leader.
func (f *fixture) waitUntilHealthy() string {
	f.t.Helper()
	status, err := f.WaitUntilHealthy(f.t.Context())
	require.NoError(f.t, err)
	return status.Leader
}

func (f *fixture) findNode(isMatch func(devcluster.Node) bool) devcluster.Node {
	nodes := f.cluster.GetManifest().GetDataNodes()
	return nodes[slices.IndexFunc(nodes, isMatch)]
}

func (f *fixture) getNode(name string) devcluster.Node {
	return f.findNode(func(node devcluster.Node) bool { return node.Name == name })
}

func (f *fixture) findNodeInOtherGroup(name string) string {
	return f.findNode(func(node devcluster.Node) bool { return node.Group != f.getNode(name).Group }).Name
}

func (f *fixture) connectClient(name string) *client.Client {
	f.t.Helper()
	return clustertest.NewClient(f.t, client.Options{
		Addresses: []string{f.getNode(name).ClientAddress}, RetryTimeout: time.Millisecond,
	})
}

// waitForFailover returns a client of a node outside the old leader's group.
func (f *fixture) waitForFailover(oldLeader string) *client.Client {
	f.t.Helper()
	survivor := f.connectClient(f.findNodeInOtherGroup(oldLeader))
	f.waitUntil("another leader accepts writes", func() bool {
		receipt, err := f.putKey(survivor, "sailings", "probe", "strict")
		return err == nil && receipt.Leader != oldLeader
	})
	return survivor
}

func (f *fixture) putKey(gateway *client.Client, table, key, scope string) (client.Receipt, error) {
	return gateway.Commit(f.t.Context(), client.WriteOptions{Scope: scope}, client.Put(table, key, []byte(scope)))
}

func (f *fixture) getItem(table, key string) client.Item {
	f.t.Helper()
	item, err := f.Admin.Get(f.t.Context(), table, key, client.ReadOptions{})
	require.NoError(f.t, err)
	return item
}

// waitForReceipt writes until isExpected accepts a receipt.
func (f *fixture) waitForReceipt(gateway *client.Client, table, scope string, isExpected func(client.Receipt) bool) {
	f.t.Helper()
	f.waitUntil(fmt.Sprintf("a %s write to %s has the expected receipt", scope, table), func() bool {
		receipt, err := f.putKey(gateway, table, "probe", scope)
		return err == nil && isExpected(receipt)
	})
}

func (f *fixture) checkHistory() *faultsuite.Report {
	f.t.Helper()
	f.waitUntilHealthy()
	f.waitForReceipts()
	report, err := f.Finish(f.t.Context())
	require.NoError(f.t, err)
	require.Empty(f.t, report.ListViolations())
	require.Positive(f.t, report.PromiseResults[historycheck.Serializable].CheckCount)
	return report
}
