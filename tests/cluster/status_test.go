package cluster_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// The timeout of watchedScope leaves room for a busy machine.
const (
	watchedScope     = "watched"
	watchedScopeText = "ALL CLUSTER DEGRADE ON (timeout=150ms) TO MAJORITY CLUSTER"
)

// reportFixture compares the reports of three data nodes with the receipts of a steady load under watchedScope.
type reportFixture struct {
	*fixture
	admin, retryingAdmin *client.Client
	lastReceipt          atomic.Pointer[client.Receipt]
}

func startReportFixture(t *testing.T, options devcluster.Options) *reportFixture {
	f := &reportFixture{fixture: &fixture{t: t, cluster: clustertest.StartCluster(t, options)}}
	f.admin = f.connectClient("a3")
	f.retryingAdmin = clustertest.NewClient(t, client.Options{Addresses: []string{f.getNode("a3").ClientAddress}})
	_, err := f.retryingAdmin.CreateScope(t.Context(), watchedScope, watchedScopeText)
	require.NoError(t, err)
	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	for i := range 8 {
		writers.Go(func() {
			for ; t.Context().Err() == nil; time.Sleep(time.Duration(20+7*i) * time.Millisecond) {
				if receipt, err := f.putKey(f.admin, "bookings", fmt.Sprint(i), watchedScope); err == nil {
					f.lastReceipt.Store(&receipt)
				}
			}
		})
	}
	f.waitForReceiptRule("ALL CLUSTER")
	return f
}

func (f *reportFixture) runFault(arguments ...string) {
	f.t.Helper()
	require.NoError(f.t, f.cluster.InjectFault(arguments...))
}

func (f *reportFixture) waitForReceiptRule(rule string) {
	f.t.Helper()
	f.lastReceipt.Store(nil)
	f.waitUntil("a receipt names "+rule, func() bool {
		receipt := f.lastReceipt.Load()
		return receipt != nil && receipt.Rule == rule
	})
}

// waitForScopeStatus returns the first status in which watchedScope has rule and reason.
func (f *reportFixture) waitForScopeStatus(rule, reason string) (status client.Status) {
	f.t.Helper()
	f.waitUntil(fmt.Sprintf("the status has the rule %s and the reason %s", rule, reason), func() bool {
		status, _ = f.admin.GetStatus(f.t.Context())
		return slices.ContainsFunc(status.Scopes, func(scope client.ScopeStatus) bool {
			return scope.Name == watchedScope && scope.Rule == rule && scope.Reason == reason && scope.Degraded == (reason != "none")
		})
	})
	return status
}

// waitForLastEvent waits until the last of the events and outages that match subject also matches expected.
func (f *reportFixture) waitForLastEvent(subject, expected string) {
	f.t.Helper()
	subjectPattern, expectedPattern := regexp.MustCompile(subject), regexp.MustCompile(expected)
	f.waitUntil(fmt.Sprintf("the last event about %q matches %q", subject, expected), func() bool {
		history, _ := f.admin.GetHistory(f.t.Context(), "")
		events := slices.DeleteFunc(append(history.Events, history.Outages...), func(event client.ClusterEvent) bool {
			return !subjectPattern.MatchString(event.Message)
		})
		return len(events) > 0 && expectedPattern.MatchString(events[len(events)-1].Message)
	})
}

func (f *reportFixture) getMetrics(name string) string {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, "http://"+f.getNode(name).HTTPAddress+"/metrics", nil)
	require.NoError(f.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return string(body)
}

func (f *reportFixture) waitForRefusal() {
	f.waitUntil("a write under the scope all is refused", func() bool {
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
		defer cancel()
		_, err := f.admin.Commit(ctx, client.WriteOptions{Scope: "all"}, client.Put("bookings", "refused", nil))
		return errors.Is(err, client.ErrRefused)
	})
	f.waitForLastEvent("Scope all ", "refuses writes: its floor ALL CLUSTER .* a[12]")
}

func (f *reportFixture) moveLeader(name string) {
	f.waitUntil(name+" leads", func() bool {
		_, _ = f.admin.SwitchLeader(f.t.Context(), name)
		status, _ := f.admin.GetStatus(f.t.Context())
		return status.Leader == name
	})
}

const watchedTransition = "Scope " + watchedScope + " (degraded|restored)"

func TestReportsFollowTheReceiptsWhileAllDisksAreSlow(t *testing.T) {
	f := startReportFixture(t, devcluster.Options{Groups: "a=3"})
	f.moveLeader("a3")
	// No replica is half a timeout slower than the majority, so the monitor has none to skip in the end.
	f.runFault("slow-disk", "a1", "200ms")
	f.waitForScopeStatus("MAJORITY CLUSTER", "monitor")
	f.runFault("slow-disk", "a2", "200ms")
	f.runFault("slow-disk", "a3", "200ms")
	f.waitForReceiptRule("MAJORITY CLUSTER")
	f.waitForScopeStatus("MAJORITY CLUSTER", "timeout")
	f.waitForLastEvent(watchedTransition, "degraded to MAJORITY CLUSTER")
	f.waitUntil("the metric shows the degrade", func() bool {
		return strings.Contains(f.getMetrics("a3"), `quorate_scope_degraded{scope="watched"} 1`)
	})

	f.runFault("heal")
	f.waitForReceiptRule("ALL CLUSTER")
	f.waitForScopeStatus("ALL CLUSTER", "none")
	f.waitForLastEvent(watchedTransition, "restored to ALL CLUSTER")
}

func TestReportsFollowTheReceiptsWithoutTheMonitor(t *testing.T) {
	f := startReportFixture(t, devcluster.Options{Groups: "a=3", Settings: []string{"monitor_policy=timeout"}})
	f.moveLeader("a3")
	f.runFault("pause", "a1")
	f.waitForReceiptRule("MAJORITY CLUSTER")
	f.waitForScopeStatus("MAJORITY CLUSTER", "timeout")
	f.waitForLastEvent(watchedTransition, `degraded to MAJORITY CLUSTER \(\d+ of the last \d+ receipts have met ALL CLUSTER`)
	f.waitForRefusal()

	f.runFault("resume", "a1")
	f.waitForScopeStatus("ALL CLUSTER", "none")
	f.waitForLastEvent(watchedTransition, "restored to ALL CLUSTER")
	f.waitForLastEvent("Scope all ", "accepts writes again")
}

func TestEventsDescribeASplitWithoutAMajorityAndItsEnd(t *testing.T) {
	f := startReportFixture(t, devcluster.Options{Groups: "a=3"})
	f.moveLeader("a3")
	f.runFault("partition", "a1")
	f.waitForLastEvent(watchedTransition, "degraded")
	f.waitForRefusal()
	// The witness is on the side of a3, so each side has half of the members.
	f.runFault("partition", "a1,a2")
	f.waitForLastEvent("a3 reaches", "no majority")
	f.waitForLastEvent("a3 stops leading", "lease lost")

	f.runFault("heal")
	f.waitForReceiptRule("ALL CLUSTER")
	f.waitForLastEvent("No write could commit.*reached no majority", "a3.* reached no majority of the members; then")
	f.waitForLastEvent(watchedTransition, "restored to ALL CLUSTER")
	f.waitForLastEvent("Scope all ", "accepts writes again")
}

func TestEventsListAFailedBuildAndADemotion(t *testing.T) {
	f := startReportFixture(t, devcluster.Options{Groups: "a=4"})
	for _, key := range []string{"first", "second"} {
		f.waitUntil("the row exists", func() bool {
			_, err := f.admin.Put(t.Context(), "sailings", key, []byte(`{"vessel":"Aurora"}`))
			return err == nil
		})
	}
	_, err := f.retryingAdmin.CreateIndex(t.Context(), client.IndexDefinition{
		Table: "sailings", Name: "by_vessel", Fields: []string{"/vessel"}, Unique: true,
	})
	require.NoError(t, err)
	f.waitForLastEvent("The build", "the index by_vessel of sailings has failed")

	// The new membership ends this degrade, without a transition of the monitor.
	f.moveLeader("a3")
	f.runFault("slow-disk", "a4", "300ms")
	f.waitForLastEvent(watchedTransition, "degraded")
	_, err = f.retryingAdmin.DemoteNode(t.Context(), "a4")
	require.NoError(t, err)
	f.waitForLastEvent("a4 (is joining|has been demoted)", "has been demoted to a read replica")
	f.waitForLastEvent(watchedTransition, "restored to ALL CLUSTER")
}

func TestClientListHasTheHTTPClients(t *testing.T) {
	f := startReportFixture(t, devcluster.Options{Groups: "a=3", RouterCount: 1})
	node, router := f.getNode("a3"), f.cluster.GetManifest().Routers[0]
	for httpAddress, clientAddress := range map[string]string{node.HTTPAddress: node.ClientAddress, router.HTTPAddress: router.ClientAddress} {
		transport := new(http.Transport)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+httpAddress+"/v1/status", nil)
		require.NoError(t, err)
		connected := clustertest.NewClient(t, client.Options{Addresses: []string{clientAddress}})
		isListed := func() bool {
			list, err := connected.ListClients(t.Context())
			require.NoError(t, err)
			return slices.ContainsFunc(list.Clients, func(group client.ClientGroup) bool {
				return group.Library == "HTTP" && group.Address == "127.0.0.1" && group.CommandCount > 0
			})
		}
		f.waitUntil("the HTTP connection is listed", func() bool {
			response, err := transport.RoundTrip(request)
			require.NoError(t, err)
			_, err = io.Copy(io.Discard, response.Body)
			require.NoError(t, errors.Join(err, response.Body.Close()))
			return isListed()
		})
		f.waitUntil("the closed connection is not listed", func() bool {
			transport.CloseIdleConnections()
			return !isListed()
		})
	}
}
