package fence_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

const lostTable, testPassword = "scans", "lost-writes-password"

// lossFixture is a cluster whose leader is destroyed after it has acknowledged writes through a router.
type lossFixture struct {
	t       *testing.T
	cluster *devcluster.Cluster
	leader  string
	// replica survives, and admin is connected to it. alice and bob are connected to the router.
	replica           devcluster.Node
	admin, alice, bob *client.Client
	epoch             uint64
	// ids and positions belong to the lost writes, in order.
	ids       []string
	positions []client.Position
}

func (f *lossFixture) connectUser(user, address string) *client.Client {
	return clustertest.NewClient(f.t, client.Options{Addresses: []string{address}, User: user, Password: testPassword})
}

func (f *lossFixture) commitWrite(
	writer *client.Client, scope, id string, operations ...client.Operation,
) client.Receipt {
	f.t.Helper()
	receipt, err := writer.Commit(f.t.Context(), client.WriteOptions{Scope: scope, RequestID: id}, operations...)
	require.NoError(f.t, err)
	return receipt
}

func (f *lossFixture) commitLostWrite(
	writer *client.Client, id string, operations ...client.Operation,
) client.Position {
	f.t.Helper()
	position := f.commitWrite(writer, "async", id, operations...).Position
	f.ids = append(f.ids, id)
	f.positions = append(f.positions, position)
	f.epoch = position.Epoch
	return position
}

func (f *lossFixture) runCommand(user string, arguments ...string) string {
	f.t.Helper()
	output, err := runCommand(f.replica, append(arguments, "--user", user, "--password", testPassword)...)
	require.NoError(f.t, err, output)
	return output
}

func (f *lossFixture) requireValue(key, expected string) {
	f.t.Helper()
	item, err := f.admin.Get(f.t.Context(), lostTable, key, client.ReadOptions{})
	require.NoError(f.t, err)
	require.Equal(f.t, expected, string(item.Value), key)
}

func (f *lossFixture) requireOutcome(user, id, expected string) client.Outcome {
	f.t.Helper()
	outcome, err := f.admin.GetOutcomeForUser(f.t.Context(), user, id)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, outcome.State)
	return outcome
}

func newPut(key, value string) client.Operation { return client.Put(lostTable, key, []byte(value)) }

func startLossFixture(t *testing.T) *lossFixture {
	// The first leader must stay, also on a slow machine.
	cluster := clustertest.StartCluster(t, devcluster.Options{
		Groups: "a=3", RouterCount: 1, Settings: []string{"lease=4s"},
	})
	f, nodes := &lossFixture{t: t, cluster: cluster}, cluster.GetManifest().GetDataNodes()
	anonymous := connectClient(t, nodes[0])
	_, err := anonymous.CreateTable(t.Context(), client.TableSettings{
		Name: lostTable, GrantThreshold: new(client.Duration(0)),
	})
	require.NoError(t, err)
	f.leader = f.commitWrite(anonymous, "ALL CLUSTER ABORT ON (timeout=60s)", "",
		newPut("chain", "old"), newPut("recreated", "old"), newPut("counter", "100")).Leader
	f.replica = nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Name != f.leader })]
	_, err = anonymous.CreateUser(t.Context(), client.User{
		Name: "admin", Password: testPassword, Rights: map[string]string{"*": "admin"},
	})
	require.NoError(t, err)
	f.admin = f.connectUser("admin", f.replica.ClientAddress)
	for _, name := range []string{"alice", "bob"} {
		_, err = f.admin.CreateUser(t.Context(), client.User{
			Name: name, Password: testPassword, Rights: map[string]string{lostTable: "write"},
		})
		require.NoError(t, err)
	}
	router := cluster.GetManifest().Routers[0].ClientAddress
	f.alice, f.bob = f.connectUser("alice", router), f.connectUser("bob", router)
	return f
}

// stallLog follows receipts that precede the replicas' confirmations, for which the control group records the
// router.
func (f *lossFixture) stallLog() {
	require.NoError(f.t, f.cluster.InjectFault("delay", f.leader, "50ms"))
	for range 20 {
		f.commitWrite(f.alice, "async", "", newPut("earlier", "1"))
		f.commitWrite(f.bob, "async", "", newPut("earlier", "1"))
		time.Sleep(20 * time.Millisecond)
	}
	f.commitWrite(f.alice, "majority", "", newPut("earlier", "2"))
	require.NoError(f.t, f.cluster.InjectFault("stall-log", f.leader))
}

func (f *lossFixture) waitForCompleteList() (list client.LostWrites) {
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		var err error
		list, err = f.admin.ListLostWrites(f.t.Context(), f.epoch)
		require.NoError(t, err)
		require.True(t, list.Complete, list.Gaps)
	}, time.Minute, 50*time.Millisecond)
	return list
}

func (f *lossFixture) listOverHTTP(user string) (list client.LostWrites) {
	url, body := "http://"+f.replica.HTTPAddress+"/v1/admin/loss.writes", fmt.Sprintf(`{"epoch": %d}`, f.epoch)
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodPost, url, strings.NewReader(body))
	require.NoError(f.t, err)
	request.SetBasicAuth(user, testPassword)
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	require.Equal(f.t, http.StatusOK, response.StatusCode)
	require.NoError(f.t, json.NewDecoder(response.Body).Decode(&list))
	return list
}

func TestLostWritesAreListedAndResubmittedOnce(t *testing.T) {
	f, ctx := startLossFixture(t), t.Context()
	largeValue := strings.Repeat("0123456789abcdef", 1<<16)
	largest := []client.Operation{newPut("large", largeValue)}
	for len(largest) < 1000 {
		largest = append(largest, newPut(fmt.Sprint("large/", len(largest)), "1"))
	}
	f.stallLog()
	startTime := time.Now()
	first := f.commitLostWrite(f.alice, "chain-1", newPut("chain", "1"))
	f.commitLostWrite(f.alice, "chain-2", newPut("chain", "2").IfVersion(first))
	f.commitLostWrite(f.alice, "overwritten", newPut("overwritten", "lost"), newPut("sibling", "lost"))
	f.commitLostWrite(f.alice, "deleted", newPut("deleted", "lost"))
	f.commitLostWrite(f.alice, "booking", newPut("booking", "\xff\x00").IfAbsent(),
		client.Add(lostTable, "counter", -5).WithMin(0))
	f.commitLostWrite(f.alice, "reset", newPut("counter", "0"))
	f.commitLostWrite(f.alice, "delete", client.Delete(lostTable, "recreated"))
	f.commitLostWrite(f.alice, "recreate", newPut("recreated", "new").IfAbsent())
	f.commitLostWrite(f.alice, "resent", client.Add(lostTable, "resent", 1))
	f.commitLostWrite(f.alice, "largest", largest...)
	f.commitLostWrite(f.bob, "revoked", newPut("revoked", "secret"))
	require.NoError(t, f.cluster.InjectFault("wipe", f.leader))

	require.Equal(t, "in_doubt", f.waitForCompleteList().State)
	_, err := f.admin.ResubmitLostWrites(ctx, f.epoch, "")
	require.ErrorContains(t, err, "in doubt, not lost")
	router := f.cluster.GetManifest().Routers[0].Name
	require.NoError(t, f.cluster.InjectFault("kill", router))
	require.NoError(t, f.cluster.InjectFault("start", router))
	f.runCommand("admin", "node", "declare-lost", f.leader, "--yes")
	waitForStatus(t, f.admin, func(status client.Status) bool { return len(status.Fences) == 0 })

	var lists []client.LostWrites
	require.NoError(t, json.Unmarshal([]byte(f.runCommand("admin", "losses", "--writes", "--json")), &lists))
	require.Len(t, lists, 1)
	require.True(t, lists[0].Complete)
	require.Equal(t, "lost", lists[0].State)
	require.Len(t, lists[0].Writes, len(f.ids))
	for i, write := range lists[0].Writes {
		require.Equal(t, f.ids[i], string(write.ID))
		require.Equal(t, f.positions[i], write.Position)
		require.WithinRange(t, time.UnixMilli(write.Time), startTime.Add(-time.Second), time.Now())
	}
	require.Equal(t, "\xff\x00", string(*lists[0].Writes[4].Operations[0].Value))
	require.Equal(t, largeValue, string(*lists[0].Writes[9].Operations[0].Value))
	require.Equal(t, first, f.requireOutcome("alice", "chain-1", "lost").Position)
	f.requireOutcome("bob", "chain-1", "not_found")

	ownText := f.runCommand("bob", "losses", "--writes")
	require.Contains(t, ownText, `PUT scans "revoked" "secret"`)
	require.NotContains(t, ownText, "alice")
	ownList, err := f.alice.ListLostWrites(ctx, f.epoch)
	require.NoError(t, err)
	require.Equal(t, lists[0].Writes[:len(f.ids)-1], ownList.Writes)
	require.Equal(t, ownList.Writes, f.listOverHTTP("alice").Writes)
	_, err = f.alice.ResubmitLostWrites(ctx, f.epoch, "")
	require.ErrorIs(t, err, client.ErrNoPermission)
	_, err = f.admin.GetRange(ctx, client.RangeQuery{Table: fmt.Sprint("$lost-", f.epoch)})
	require.ErrorContains(t, err, "unknown table")

	f.commitWrite(f.alice, "majority", "resent", client.Add(lostTable, "resent", 1))
	f.commitWrite(f.admin, "majority", "", newPut("overwritten", "newer"), client.Delete(lostTable, "deleted"),
		client.Add(lostTable, "counter", -1))
	_, err = f.admin.AlterUser(ctx, client.User{Name: "bob", Rights: map[string]string{lostTable: "read"}})
	require.NoError(t, err)
	_, err = f.admin.ResubmitLostWrites(ctx, f.epoch, "async")
	require.ErrorContains(t, err, "minimum rule")
	f.checkResubmission()
	f.requireValue("large", largeValue)

	f.runCommand("admin", "losses", "--acknowledge", fmt.Sprint(f.epoch))
	_, err = f.admin.ResubmitLostWrites(ctx, f.epoch, "")
	require.ErrorContains(t, err, "is acknowledged")
	require.Equal(t, f.requireOutcome("alice", "booking", "committed").Position,
		f.waitForCompleteList().Writes[4].ResubmittedAt)
	f.runCommand("admin", "losses", "--acknowledge", fmt.Sprint(f.epoch), "--delete-writes")
	require.Contains(t, f.runCommand("admin", "losses", "--writes"), "0 listed as lost. The list is incomplete")
}

// checkResubmission runs two resubmissions at once, and then a third.
func (f *lossFixture) checkResubmission() {
	t := f.t
	var group sync.WaitGroup
	var results [2][]client.ResubmissionResult
	var errs [2]error
	for i := range results {
		operator := f.connectUser("admin", f.replica.ClientAddress)
		group.Go(func() { results[i], errs[i] = operator.ResubmitLostWrites(t.Context(), f.epoch, "") })
	}
	group.Wait()
	reasons := map[string]string{
		"overwritten": "has the newer version", "deleted": "was deleted at", "reset": "has the newer version",
		"revoked": "lacks the write right",
	}
	for i := range results {
		require.NoError(t, errs[i])
		require.Len(t, results[i], len(f.ids))
		for j, result := range results[i] {
			require.Equal(t, reasons[f.ids[j]] != "", result.State == "skipped", "%+v", result)
			require.Contains(t, result.Reason, reasons[f.ids[j]])
			require.Equal(t, results[0][j].NewPosition, result.NewPosition)
		}
	}
	require.Contains(t, f.runCommand("admin", "losses", "--resubmit", fmt.Sprint(f.epoch)),
		"0 resubmitted, 7 already committed, 4 skipped.")
	booking := []client.Operation{
		newPut("booking", "\xff\x00").IfAbsent(), client.Add(lostTable, "counter", -5).WithMin(0),
	}
	require.True(t, f.commitWrite(f.alice, "majority", "booking", booking...).Replayed)
	for key, expected := range map[string]string{
		"chain": "2", "overwritten": "newer", "sibling": "", "deleted": "", "booking": "\xff\x00", "counter": "94",
		"recreated": "new", "resent": "1", "large/999": "1", "revoked": "",
	} {
		f.requireValue(key, expected)
	}
	f.requireOutcome("alice", "deleted", "lost")
}

func TestLostWritesOfTheLeadersOwnClientAreListedAndResubmitted(t *testing.T) {
	f := startLossFixture(t)
	nodes := f.cluster.GetManifest().GetDataNodes()
	leader := nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Name == f.leader })]
	f.alice, f.bob = f.connectUser("alice", leader.ClientAddress), f.connectUser("bob", leader.ClientAddress)
	f.stallLog()
	value := strings.Repeat("compressible", 100)
	f.commitLostWrite(f.alice, "first", newPut("first", value))
	f.commitLostWrite(f.bob, "second", newPut("second", "2"))
	require.NoError(t, f.cluster.InjectFault("wipe", f.leader))
	f.waitForCompleteList()
	f.runCommand("admin", "node", "declare-lost", f.leader, "--yes")
	waitForStatus(t, f.admin, func(status client.Status) bool { return len(status.Fences) == 0 })

	list := f.waitForCompleteList()
	require.Len(t, list.Writes, len(f.ids))
	for i, write := range list.Writes {
		require.Equal(t, f.positions[i], write.Position)
		require.Equal(t, f.ids[i], string(write.ID))
		require.Equal(t, []string{"alice", "bob"}[i], write.User)
	}
	_, err := f.admin.ResubmitLostWrites(t.Context(), f.epoch, "")
	require.NoError(t, err)
	f.requireValue("first", value)
}
