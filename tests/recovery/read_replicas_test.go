package recovery_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
	"github.com/tervola/quorate/internal/node/config"
)

// rebuildMessage is in the log of a node that has copied a store.
const rebuildMessage = "installed a checkpoint"

func isReadReplica(name string) bool { return strings.HasPrefix(name, "dr") }

// startWithReadReplicas returns the cluster, and an operator of its voters.
func startWithReadReplicas(t *testing.T, count int) (*devcluster.Cluster, operator) {
	cluster := clustertest.StartCluster(t, devcluster.Options{
		Groups: "a=1,b=1,c=1", NoWitness: true, NoProxy: true, ReadReplicas: fmt.Sprint("dr=", count),
	})
	return cluster, selectNodes(t, cluster, func(name string) bool { return !isReadReplica(name) })
}

func findNode(cluster *devcluster.Cluster, name string) devcluster.Node {
	nodes := cluster.GetManifest().Nodes
	return nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Name == name })]
}

func (o operator) newClient() *client.Client {
	return clustertest.NewClient(o.t, client.Options{Addresses: o.addresses})
}

// waitForNode waits until the status shows the node called name in role, and keeping up.
func (o operator) waitForNode(name, role string) {
	o.t.Helper()
	database := o.newClient()
	require.Eventually(o.t, func() bool {
		status, _ := database.GetStatus(o.t.Context())
		return slices.ContainsFunc(status.Nodes, func(node client.NodeStatus) bool {
			isCurrent := node.State == "streaming" || node.State == "leader"
			return node.Name == name && node.Role == role && node.Membership == "" && isCurrent
		})
	}, testTimeout, pollInterval, "%s is no %s", name, role)
}

// waitForChange repeats a change of role while an earlier one is in progress.
func (o operator) waitForChange(verb, name, role string) {
	o.t.Helper()
	// A node that serves its own demotion may restart before it has replied. The result is UNKNOWN, and a repetition an ERR.
	wasUnknown := false
	require.Eventually(o.t, func() bool {
		output, err := o.newCommand(o.t.Context(), []string{"node", verb, name}).CombinedOutput()
		wasUnknown = wasUnknown || strings.Contains(string(output), "UNKNOWN")
		return err == nil || (wasUnknown && strings.Contains(string(output), "not a voting data node"))
	}, testTimeout, pollInterval, "node %s %s", verb, name)
	o.waitForNode(name, role)
}

func TestReadReplicasCountNowhereAndChangeRolesWithTheirStores(t *testing.T) {
	cluster, voters := startWithReadReplicas(t, 2)
	replica := selectNodes(t, cluster, func(name string) bool { return name == "dr1" })
	voters.importRows("bookings", "held")
	position := replica.getField("position", "put", "bookings", "forwarded", "v")
	require.Contains(t, replica.runCommand("get", "bookings", "forwarded", "--after", position), "v")
	require.Regexp(t, `dr1 +dr +streaming, read replica`, voters.runCommand("status"))
	voters.requireFailure("dr", "scope", "create", "remote", "ANY 1 (dr)")
	voters.requireFailure("dr1", "switchover", "dr1")
	voters.requireFailure("not a read replica", "node", "promote", "a1")
	voters.requireFailure("not a voting data node", "node", "demote", "dr1")

	require.NoError(t, cluster.InjectFault("pause", "dr1"))
	require.NoError(t, cluster.InjectFault("kill", "dr2"))
	for _, scope := range []string{"ALL CLUSTER", "ALL FOR EACH GROUP IN CLUSTER"} {
		require.NotContains(t, voters.runCommand("put", "bookings", "k1", "v", "--scope", scope), "dr")
	}
	require.NoError(t, cluster.InjectFault("resume", "dr1"))
	require.NoError(t, cluster.InjectFault("start", "dr2"))

	voters.waitForChange("promote", "dr1", "data")
	require.Contains(t, voters.runCommand("put", "bookings", "k2", "v", "--scope", "ALL CLUSTER", "--json"), "dr1")
	voters.runCommand("switchover", "dr1")
	voters.waitForChange("demote", "dr1", "read_replica")
	voters.waitForChange("demote", "a1", "read_replica")
	require.NotContains(t, voters.runCommand("put", "bookings", "k3", "v", "--scope", "ALL CLUSTER", "--json"), `"a1"`)
	// The configuration file still has the founding roles.
	require.NoError(t, cluster.InjectFault("kill", "a1"))
	require.NoError(t, cluster.InjectFault("start", "a1"))
	voters.waitForNode("a1", "read_replica")
	voters.waitForSuccess("verify")
	for _, node := range cluster.GetManifest().Nodes {
		log, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		require.NotContains(t, string(log), rebuildMessage, node.Name)
		require.NotContains(t, string(log), "store_kept=false", node.Name)
	}
}

// writeUntilCanceled returns a function that ends the writes, and lists the position of each acknowledged key.
func writeUntilCanceled(t *testing.T, database *client.Client) (stop func() map[string]client.Position) {
	ctx, cancel := context.WithCancel(t.Context())
	positions := map[string]client.Position{}
	var writer sync.WaitGroup
	writer.Go(func() {
		for number := 0; ctx.Err() == nil; number++ {
			key := fmt.Sprint("w", number)
			if receipt, err := database.Put(ctx, "sailings", key, []byte(key)); err == nil {
				positions[key] = receipt.Position
			}
		}
	})
	return func() map[string]client.Position {
		cancel()
		writer.Wait()
		return positions
	}
}

// writeSurvivorConfig writes the configuration of the cluster's read replicas as voters, and returns its path.
func writeSurvivorConfig(t *testing.T, cluster *devcluster.Cluster) string {
	survivors, err := config.Load(cluster.GetConfigPath())
	require.NoError(t, err)
	survivors.Nodes = slices.DeleteFunc(survivors.Nodes, func(node config.Node) bool { return !node.ReadReplica })
	for i := range survivors.Nodes {
		survivors.Nodes[i].ReadReplica = false
	}
	encoded, err := survivors.Encode()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "survivors.toml")
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
	return path
}

func TestReadReplicasReplaceEveryVoterWithTheirOwnStores(t *testing.T) {
	cluster, voters := startWithReadReplicas(t, 3)
	voters.importRows("bookings", "held")
	stopWrites := writeUntilCanceled(t, voters.newClient())
	// dr3 falls behind, and the last writes reach no read replica.
	for _, names := range [][]string{{"dr3"}, {"dr1", "dr2"}, {"a1", "b1", "c1"}} {
		voters.importRows("bookings", names[0])
		for _, name := range names {
			require.NoError(t, cluster.InjectFault("kill", name))
		}
	}
	acknowledged := stopWrites()
	configPath := writeSurvivorConfig(t, cluster)

	var holder string
	var reached client.Position
	for _, name := range []string{"dr1", "dr2", "dr3"} {
		var position client.Position
		text := voters.getField("position", "recover", "--from", findNode(cluster, name).DataDirectory)
		require.NoError(t, position.UnmarshalText([]byte(text)))
		if reached.Less(position) {
			holder, reached = name, position
		}
	}
	getDirectory := func(name string) string { return findNode(cluster, name).DataDirectory }
	recoverHolder := []string{"recover", "--from", getDirectory(holder), "--in-place", "--yes", "--json"}
	voters.requireFailure("read replica", append(recoverHolder, "--config", cluster.GetConfigPath())...)
	var result struct{ Join string }
	require.NoError(t, json.Unmarshal([]byte(voters.runCommand(append(recoverHolder, "--config", configPath)...)), &result))
	voters.requireFailure("may lack", "recover", "--from", getDirectory("a1"), "--join", result.Join, "--yes")

	logDirectory := t.TempDir()
	for _, name := range []string{"dr1", "dr2", "dr3"} {
		if name != holder {
			voters.runCommand("recover", "--from", getDirectory(name), "--join", result.Join, "--yes")
		}
		log, err := os.Create(filepath.Join(logDirectory, name))
		require.NoError(t, err)
		serve := voters.newCommand(t.Context(), []string{"serve", "--config", configPath, "--node", name, "--data-dir", getDirectory(name)})
		serve.Stderr = log
		require.NoError(t, serve.Start())
		t.Cleanup(func() { _, _ = serve.Wait(), log.Close() })
	}
	survivors := selectNodes(t, cluster, isReadReplica)
	survivors.waitForSuccess("put", "bookings", "resumed", "v", "--scope", "ALL CLUSTER")
	survivors.waitForSuccess("verify")
	for _, name := range []string{"dr1", "dr2", "dr3"} {
		log, err := os.ReadFile(filepath.Join(logDirectory, name))
		require.NoError(t, err)
		require.NotContains(t, string(log), rebuildMessage, name)
	}

	// Each acknowledged write is present if and only if it precedes the reported range of losses.
	exported, losses := survivors.runCommand("export", "sailings"), survivors.listLosses()
	require.Len(t, losses, 1)
	require.Equal(t, reached, client.Position{Epoch: losses[0].Epoch, Index: losses[0].AfterIndex})
	var lost []string
	for key, position := range acknowledged {
		isLost := reached.Less(position)
		require.Equal(t, !isLost, strings.Contains(exported, `"`+key+`"`), "key %s at %v", key, position)
		if isLost {
			lost = append(lost, position.String())
		}
	}
	require.NotEmpty(t, lost)
	require.Less(t, len(lost), len(acknowledged))
	survivors.requireLost(lost[0])

	// The old voters are a majority of their cluster, but none of them may start it again.
	for _, name := range []string{"a1", "b1", "c1"} {
		voters.requireFailure("has replaced with cluster", "serve", "--config", cluster.GetConfigPath(), "--node", name,
			"--data-dir", getDirectory(name))
	}
	require.NotContains(t, survivors.runCommand("status"), "a1 ")
	require.Equal(t, exported, survivors.runCommand("export", "sailings"))
}

// waitForClusterTime returns once a restarted node has had the two heartbeats before which it forwards every read.
func waitForClusterTime(t *testing.T, cluster *devcluster.Cluster, name string) {
	nodes := cluster.GetManifest().Nodes
	address := nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Name == name })].HTTPAddress
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address+"/metrics", nil)
		require.NoError(collect, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(collect, err)
		metrics, err := io.ReadAll(response.Body)
		require.NoError(collect, errors.Join(err, response.Body.Close()))
		require.Contains(collect, string(metrics), "quorate_clock_offset_seconds")
	}, testTimeout, pollInterval)
}

func TestReadReplicaServesItsOwnReadsAndRepairsItself(t *testing.T) {
	cluster, voters := startWithReadReplicas(t, 2)
	replica := selectNodes(t, cluster, func(name string) bool { return name == "dr1" })
	start := voters.getField("position", "put", "sailings", "start", "v")
	voters.importRows("bookings", "held")
	last := voters.getField("position", "put", "sailings", "last", "v")
	expected := voters.runCommand("export")
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	replica.runCommand("backup", "--output", backupDirectory)
	require.Equal(t, expected, replica.runCommand("export", "--input", backupDirectory))

	for _, damage := range [][]string{{"wipe", "dr1"}, {"flip-bit", "dr1", "current/store/data/MANIFEST-*"}} {
		require.NoError(t, cluster.InjectFault("kill", "dr1"))
		require.NoError(t, cluster.InjectFault(damage...))
		require.NoError(t, cluster.InjectFault("start", "dr1"))
		voters.waitForNode("dr1", "read_replica")
		voters.waitForSuccess("verify")
	}

	// Without the voters, only the read replicas themselves can answer.
	waitForClusterTime(t, cluster, "dr1")
	snapshot := replica.getField("snapshot", "snapshot")
	replica.runCommand("get", "sailings", "last", "--at", snapshot)
	for _, name := range []string{"a1", "b1", "c1"} {
		require.NoError(t, cluster.InjectFault("pause", name))
	}
	for _, option := range [][]string{{"--after", last}, {"--stale", "1m"}, {"--at", snapshot}} {
		require.Contains(t, replica.runCommand(append([]string{"get", "bookings", "k1"}, option...)...), "held", option)
	}
	require.Contains(t, replica.runCommand("changes", start, "--table", "sailings", "--limit", "1"), "last")
}
