package recovery_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/node/config"
)

var bookingIndexes = []client.IndexDefinition{
	{Table: "bookings", Name: "by_status", Fields: []string{"/status", "/tags/*"}},
	{Table: "bookings", Name: "by_customer", Fields: []string{"/customer_name"}, Unique: true},
	{Table: "bookings", Name: "by_weight", Fields: []string{"/weight"}},
}

// changeIndexedFields changes the rows of importRows until stop. Its writes conflict, expire, and wait for absent nodes.
func (o operator) changeIndexedFields() (stop func()) {
	ctx, cancel := context.WithCancel(o.t.Context())
	var writers sync.WaitGroup
	for i, scope := range slices.Repeat([]string{"majority", "async", "strict", "ALL CLUSTER"}, 2) {
		database, random := o.newClient(), rand.New(rand.NewPCG(1, uint64(i)))
		writers.Go(func() {
			for ctx.Err() == nil {
				key := fmt.Sprint("k", random.IntN(1000))
				fields := fmt.Appendf(nil, `{"status":"s%d","customer_name":"c%d","weight":%d,"tags":[%[1]d,%[3]d]}`,
					random.IntN(3), random.IntN(500), random.IntN(100))
				put := client.Put("bookings", key, fields)
				operations := []client.Operation{put, put.WithTTL(time.Second), client.Patch("bookings", key, fields), client.Delete("bookings", key)}
				_, _ = database.Commit(ctx, client.WriteOptions{Scope: scope}, operations[random.IntN(len(operations))])
			}
		})
	}
	return func() {
		cancel()
		writers.Wait()
	}
}

// serveAlone starts the node called name as the only one of a cluster, after `quorate recover` with flags.
func (o operator) serveAlone(cluster *devcluster.Cluster, name, directory string, flags ...string) operator {
	alone, err := config.Load(cluster.GetConfigPath())
	require.NoError(o.t, err)
	alone.Nodes = slices.DeleteFunc(alone.Nodes, func(node config.Node) bool { return node.Name != name })
	encoded, err := alone.Encode()
	require.NoError(o.t, err)
	path := filepath.Join(o.t.TempDir(), "alone.toml")
	require.NoError(o.t, os.WriteFile(path, encoded, 0o600))
	o.runCommand(append([]string{"recover", "--yes", "--config", path}, flags...)...)
	o.startCommand("serve", "--config", path, "--node", name, "--data-dir", directory)
	return selectNodes(o.t, cluster, func(other string) bool { return other == name })
}

func (o operator) requireWorkingIndexes(definitions []client.IndexDefinition) {
	o.t.Helper()
	o.waitForSuccess("put", "bookings", "owner", `{"customer_name":"taken"}`, "--scope", "majority")
	for _, definition := range definitions {
		_, err := o.newClient().WaitForIndex(o.t.Context(), definition.Table, definition.Name, nil)
		require.NoError(o.t, err)
	}
	o.requireFailure("reason=duplicate", "put", "bookings", "duplicate", `{"customer_name":"taken"}`)
	verification := o.runCommand("verify")
	for _, definition := range definitions {
		require.Regexp(o.t, definition.Name+` +[1-9]\d* +\d+ +equal`, verification)
	}
}

func TestIndexesEqualTheirTablesAfterRecoveriesAndRestores(t *testing.T) {
	directory := t.TempDir()
	full, increment := filepath.Join(directory, "full"), filepath.Join(directory, "increment")
	cluster, o := startCluster(t)
	o.importRows("bookings", "held")
	database := o.newClient()
	require.NoError(t, database.EnsureIndex(t.Context(), bookingIndexes[0]))
	o.runCommand("backup", "--output", full)
	require.NoError(t, database.EnsureIndex(t.Context(), bookingIndexes[1]))
	stopWrites := o.changeIndexedFields()
	defer stopWrites()
	require.NoError(t, cluster.InjectFault("kill", "c1"))
	o.waitForSuccess("backup", "--output", increment, "--base", full)
	o.runCommand("index", "create", "bookings", "by_weight", "--field", "/weight", "--no-wait")
	for _, name := range []string{"b1", "a1"} {
		require.NoError(t, cluster.InjectFault("kill", name))
	}
	stopWrites()

	getDirectory := func(name string) string { return findNode(cluster, name).DataDirectory }
	copied := filepath.Join(directory, "copied")
	o.serveAlone(cluster, "a1", copied, "--from", getDirectory("a1"), "--from", getDirectory("b1"), "--node", "a1", "--data-dir", copied).
		requireWorkingIndexes(bookingIndexes)
	o.serveAlone(cluster, "b1", getDirectory("b1"), "--from", getDirectory("b1"), "--in-place").requireWorkingIndexes(bookingIndexes[:2])
	restored := o.restoreCluster("--restore", increment)
	restored.requireWorkingIndexes(bookingIndexes[:2])
	require.NotContains(t, o.runCommand("export", "--input", increment), "$index")
}
