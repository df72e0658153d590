// Package indexes_test uses secondary indexes through every interface, on clusters of real processes.
package indexes_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

const (
	table                     = "bookings"
	waitTimeout, pollInterval = time.Minute, 20 * time.Millisecond
)

func TestMain(m *testing.M) { os.Exit(clustertest.RunTests(m)) }

type testCluster struct {
	*client.Client
	t         *testing.T
	cluster   *devcluster.Cluster
	addresses []string
}

// startCluster starts three data nodes.
func startCluster(t *testing.T, options devcluster.Options) *testCluster {
	options.Groups, options.NoWitness, options.Settings = "a=3", true, append(options.Settings, "lease=1s")
	c := &testCluster{t: t, cluster: clustertest.StartCluster(t, options)}
	for _, node := range c.cluster.GetManifest().GetDataNodes() {
		c.addresses = append(c.addresses, node.ClientAddress)
	}
	c.Client = clustertest.NewClient(t, client.Options{Addresses: c.addresses})
	return c
}

func (c *testCluster) commit(operations ...client.Operation) (client.Receipt, error) {
	return c.Commit(c.t.Context(), client.WriteOptions{Scope: "majority"}, operations...)
}

func (c *testCluster) requireCommit(operations ...client.Operation) client.Receipt {
	c.t.Helper()
	receipt, err := c.commit(operations...)
	require.NoError(c.t, err)
	return receipt
}

func newPut(key, format string, arguments ...any) client.Operation {
	return client.Put(table, key, fmt.Appendf(nil, format, arguments...))
}

// fillTable puts rowCount rows with the fields number, which is unique, and status.
func (c *testCluster) fillTable(rowCount int) {
	var operations []client.Operation
	for i := range rowCount {
		operations = append(operations, newPut(fmt.Sprintf("b%06d", i), `{"number":%d,"status":"s%d","note":"%0200d"}`, i, i%3, i))
		if len(operations) == api.MaxOperations || i == rowCount-1 {
			c.requireCommit(operations...)
			operations = nil
		}
	}
}

func (c *testCluster) startBuild(name string, isUnique bool, fields ...string) {
	c.t.Helper()
	_, err := c.CreateIndex(c.t.Context(), client.IndexDefinition{Table: table, Name: name, Fields: fields, Unique: isUnique})
	require.NoError(c.t, err)
}

func (c *testCluster) buildIndex(name string, isUnique bool, fields ...string) {
	c.t.Helper()
	c.startBuild(name, isUnique, fields...)
	_, err := c.WaitForIndex(c.t.Context(), table, name, nil)
	require.NoError(c.t, err)
}

// listKeys returns the keys of every page of query.
func listKeys(t *testing.T, database *client.Client, query client.IndexQuery) (keys []string) {
	t.Helper()
	query.Table = table
	for page, err := range database.QueryPages(t.Context(), query) {
		require.NoError(t, err)
		for _, row := range page.Rows {
			keys = append(keys, row.Key)
		}
	}
	return keys
}

// requireEqualIndexes returns the entry count of each index, which every replica has compared with its table.
func (c *testCluster) requireEqualIndexes() map[string]uint64 {
	c.t.Helper()
	verification, err := c.VerifyReplicas(c.t.Context(), nil)
	require.NoError(c.t, err)
	require.Equal(c.t, api.VerifyIdentical, verification.Result, "%+v", verification)
	entryCounts := map[string]uint64{}
	for _, node := range verification.Nodes {
		for _, check := range node.Indexes {
			require.Equal(c.t, api.IndexEqual, check.Result, "%s: %+v", node.Name, check)
			entryCounts[check.Name] = check.EntryCount
		}
	}
	return entryCounts
}

func (c *testCluster) newCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(c.t.Context(), clustertest.GetExecutable(), arguments...)
	command.Env = []string{"QUORATE_ADDR=" + strings.Join(c.addresses, ","), clustertest.GetStateAssignment()}
	return command
}

// runCommand returns the output and the diagnostics of the command line.
func (c *testCluster) runCommand(arguments ...string) (string, error) {
	output, err := c.newCommand(arguments...).CombinedOutput()
	return string(output), err
}

func (c *testCluster) requireOutput(expected string, arguments ...string) string {
	c.t.Helper()
	output, err := c.runCommand(arguments...)
	require.NoError(c.t, err, output)
	require.Regexp(c.t, expected, output)
	return output
}

func (c *testCluster) requireFailure(expected string, arguments ...string) {
	c.t.Helper()
	output, err := c.runCommand(arguments...)
	require.Error(c.t, err, output)
	require.Contains(c.t, output, expected)
}

func requireConflict(t *testing.T, err error, operation int, reason string) (message string) {
	t.Helper()
	var conflict *client.Error
	require.ErrorAs(t, err, &conflict)
	require.Equal(t, []any{client.ErrConflict, operation, reason}, []any{conflict.Code, conflict.Operation, conflict.Reason}, err)
	return conflict.Message
}
