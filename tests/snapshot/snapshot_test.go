// Package snapshot_test uses snapshots on clusters of real processes.
package snapshot_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

func TestMain(m *testing.M) { os.Exit(clustertest.RunTests(m)) }

// fixture has the tables "left" and "right". leader and replica are clients of one node each.
type fixture struct {
	t                       *testing.T
	cluster                 *devcluster.Cluster
	leaderNode, replicaNode devcluster.Node
	thirdNode               devcluster.Node
	leader, replica         *client.Client
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{t: t, cluster: clustertest.StartCluster(t, devcluster.Options{Groups: "a=3", RouterCount: 1})}
	nodes := f.cluster.GetManifest().GetDataNodes()
	first := f.connect(nodes[0].ClientAddress, "")
	for _, table := range []string{"left", "right"} {
		f.requireChange(first.CreateTable(t.Context(), client.TableSettings{Name: table}))
	}
	leaderName := f.putValue(first, "initial", "ALL CLUSTER ON visible ABORT ON (timeout=60s)").Leader
	for i, node := range nodes {
		if node.Name == leaderName {
			f.leaderNode = node
			f.replicaNode = nodes[(i+1)%3]
			f.thirdNode = nodes[(i+2)%3]
		}
	}
	f.leader, f.replica = f.connect(f.leaderNode.ClientAddress, ""), f.connect(f.replicaNode.ClientAddress, "")
	return f
}

func getPassword(user string) string { return strings.Repeat(user, 4) }

func (f *fixture) connect(address, user string) *client.Client {
	return clustertest.NewClient(f.t, client.Options{
		Addresses: []string{address}, User: user, Password: getPassword(user), ReplyTimeout: time.Minute,
	})
}

func (f *fixture) requireChange(_ client.CatalogChange, err error) {
	f.t.Helper()
	require.NoError(f.t, err)
}

func (f *fixture) putValue(writer *client.Client, value, scope string) client.Receipt {
	f.t.Helper()
	receipt, err := writer.Commit(f.t.Context(), client.WriteOptions{Scope: scope},
		client.Put("left", "key", []byte(value)))
	require.NoError(f.t, err)
	return receipt
}

func (f *fixture) takeSnapshot(reader *client.Client, ttl time.Duration) string {
	f.t.Helper()
	snapshot, err := reader.TakeSnapshot(f.t.Context(), ttl)
	require.NoError(f.t, err)
	return snapshot.ID
}

func (f *fixture) requireValue(reader *client.Client, id, expected string) {
	f.t.Helper()
	item, err := reader.Get(f.t.Context(), "left", "key", client.ReadOptions{At: id})
	require.NoError(f.t, err)
	require.Equal(f.t, expected, string(item.Value))
}

func (f *fixture) getError(reader *client.Client, table, id string) error {
	_, err := reader.Get(f.t.Context(), table, "key", client.ReadOptions{At: id})
	return err
}

func (f *fixture) runCommand(arguments ...string) string {
	output, err := exec.Command(clustertest.GetExecutable(),
		append(arguments, "--addr", f.replicaNode.ClientAddress)...).Output()
	require.NoError(f.t, err)
	return strings.TrimSpace(string(output))
}

func (f *fixture) postJSON(address, operation, body string) (status int, fields map[string]any) {
	response, err := http.Post("http://"+address+"/v1/"+operation, "application/json", strings.NewReader(body))
	require.NoError(f.t, err)
	defer response.Body.Close()
	require.NoError(f.t, json.NewDecoder(response.Body).Decode(&fields))
	return response.StatusCode, fields
}

func TestSnapshotIsValidThroughEveryInterface(t *testing.T) {
	f := startFixture(t)
	routerNode := f.cluster.GetManifest().Routers[0]
	router := f.connect(routerNode.ClientAddress, "")
	f.putValue(f.leader, "old", "async")
	_, reply := f.postJSON(f.thirdNode.HTTPAddress, "snapshot", "{}")
	ids := []string{f.takeSnapshot(router, 0), f.runCommand("snapshot", "--ttl", "2m"), reply["snapshot"].(string)}
	f.putValue(f.leader, "new", "majority")
	for _, id := range ids {
		for _, reader := range []*client.Client{f.leader, f.replica, router} {
			f.requireValue(reader, id, "old")
		}
		require.Equal(t, "old", f.runCommand("get", "left", "key", "--at", id))
		require.Contains(t, f.runCommand("export", "left", "--at", id), `"old"`)
		_, reply = f.postJSON(f.thirdNode.HTTPAddress, "get", fmt.Sprintf(`{"table":"left","key":"key","at":%q}`, id))
		require.Equal(t, "old", reply["value"])
	}
	for _, body := range []string{`{"ttl_seconds":0}`, `{"ttl_seconds":3601}`, `{"renew":""}`} {
		status, _ := f.postJSON(f.replicaNode.HTTPAddress, "snapshot", body)
		require.Equal(t, http.StatusBadRequest, status, body)
	}
	require.ErrorIs(t, f.getError(router, "left", "1:2"), client.ErrInvalid)

	f.requireChange(f.replica.DropTable(t.Context(), "left"))
	require.ErrorContains(t, f.getError(f.replica, "left", ids[0]), "unknown table")
	f.requireChange(f.replica.CreateTable(t.Context(), client.TableSettings{Name: "left"}))
	require.ErrorContains(t, f.getError(f.replica, "left", ids[0]), "created after the snapshot")
}

// Each transaction moves one unit between the tables, so every state has a sum of 0.
func TestPagesAndExportsShowOneState(t *testing.T) {
	f := startFixture(t)
	_, err := f.leader.Commit(t.Context(), client.WriteOptions{}, client.Delete("left", "key"))
	require.NoError(t, err)
	var writers errgroup.Group
	stop := make(chan struct{}, 1)
	for writer := range 4 {
		writers.Go(func() (err error) {
			for i := writer; len(stop) == 0 && err == nil; i++ {
				_, err = f.leader.Commit(t.Context(), client.WriteOptions{Scope: "async"},
					client.Add("left", strconv.Itoa(i%23), 1), client.Add("right", strconv.Itoa(i%17), -1))
			}
			return err
		})
	}
	rowCount := 0
	for range 20 {
		options, sum := client.ReadOptions{At: f.takeSnapshot(f.replica, 0)}, 0
		for _, table := range []string{"left", "right"} {
			for page, err := range f.replica.ScanPages(t.Context(), client.RangeQuery{
				Table: table, Limit: 3, ReadOptions: options,
			}) {
				require.NoError(t, err)
				rowCount += len(page.Rows)
				for _, row := range page.Rows {
					value, err := strconv.Atoi(string(row.Value))
					require.NoError(t, err)
					sum += value
				}
			}
		}
		require.Zero(t, sum)
		for line := range strings.Lines(f.runCommand("export", "left", "right")) {
			var row struct {
				Value int `json:"value,string"`
			}
			require.NoError(t, json.Unmarshal([]byte(line), &row))
			sum += row.Value
		}
		require.Zero(t, sum)
	}
	stop <- struct{}{}
	require.NoError(t, writers.Wait())
	require.Positive(t, rowCount)
}

func TestSnapshotExpiresUnlessRenewed(t *testing.T) {
	f := startFixture(t)
	renewed, expiring := f.takeSnapshot(f.replica, 3*time.Second), f.takeSnapshot(f.replica, 3*time.Second)
	_, err := f.replica.RenewSnapshot(t.Context(), renewed, time.Minute)
	require.NoError(t, err)
	require.Eventually(t, func() bool { return f.getError(f.replica, "left", expiring) != nil }, time.Minute,
		50*time.Millisecond)
	require.ErrorIs(t, f.getError(f.leader, "left", expiring), client.ErrLost)
	_, err = f.replica.RenewSnapshot(t.Context(), expiring, 0)
	require.ErrorIs(t, err, client.ErrLost)
	f.requireValue(f.replica, renewed, "initial")
}

func TestSnapshotOutlivesTheLeader(t *testing.T) {
	f := startFixture(t)
	id := f.takeSnapshot(f.replica, 10*time.Minute)
	f.putValue(f.leader, "new", "ALL CLUSTER ON visible ABORT ON (timeout=60s)")
	require.NoError(t, f.cluster.InjectFault("pause", f.thirdNode.Name))
	require.NoError(t, f.cluster.InjectFault("kill", f.leaderNode.Name))
	f.requireValue(f.replica, id, "initial") // No leader can be elected.
	require.NoError(t, f.cluster.InjectFault("resume", f.thirdNode.Name))
	require.NoError(t, f.cluster.InjectFault("wipe", f.leaderNode.Name))
	require.NoError(t, f.cluster.InjectFault("start", f.leaderNode.Name))
	require.Eventually(t, func() bool { return f.getError(f.leader, "left", id) == nil }, time.Minute, 50*time.Millisecond)
	f.requireValue(f.leader, id, "initial")
}

func TestSnapshotReadWaitsForASuspendedWrite(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, f.cluster.InjectFault("pause", f.thirdNode.Name))
	var calls errgroup.Group
	calls.Go(func() error {
		options := client.WriteOptions{Scope: "ALL CLUSTER ABORT ON (timeout=60s)", RequestID: "waiting"}
		_, err := f.leader.Commit(t.Context(), options, client.Put("left", "key", []byte("waiting")))
		return err
	})
	require.Eventually(t, func() bool {
		outcome, err := f.replica.GetOutcome(t.Context(), "waiting")
		return err == nil && outcome.State == "pending"
	}, time.Minute, 10*time.Millisecond)
	id := f.takeSnapshot(f.replica, 0)
	require.NoError(t, f.getError(f.replica, "right", id))
	calls.Go(func() error {
		time.Sleep(5 * time.Second) // Longer than a gateway resends other requests.
		return f.cluster.InjectFault("resume", f.thirdNode.Name)
	})
	f.requireValue(f.replica, id, "waiting")
	require.NoError(t, calls.Wait())
}

func TestSnapshotsFollowRightsAndShares(t *testing.T) {
	f := startFixture(t)
	createUser := func(admin *client.Client, name string, rights map[string]string) *client.Client {
		f.requireChange(admin.CreateUser(t.Context(), client.User{Name: name, Password: getPassword(name), Rights: rights}))
		return f.connect(f.replicaNode.ClientAddress, name)
	}
	admin := createUser(f.replica, "admin", map[string]string{"*": "admin"})
	reader := createUser(admin, "reader", map[string]string{"left": "read"})
	_, err := createUser(admin, "nobody", nil).TakeSnapshot(t.Context(), 0)
	require.ErrorIs(t, err, client.ErrNoPermission)

	for range 128 {
		f.takeSnapshot(reader, time.Hour)
	}
	_, err = reader.TakeSnapshot(t.Context(), time.Hour)
	require.ErrorIs(t, err, client.ErrRefused)
	f.takeSnapshot(reader, time.Minute)
	id := f.takeSnapshot(admin, time.Hour)
	f.requireValue(reader, id, "initial")
	require.ErrorIs(t, f.getError(reader, "right", id), client.ErrNoPermission)
}
