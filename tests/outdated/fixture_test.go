// Package outdated_test checks that no answer depends on one node's outdated control state or wrong clock. It runs
// clusters of real processes.
package outdated_test

import (
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
)

var everywhereVisible = client.WriteOptions{Scope: "ALL CLUSTER ON visible ABORT ON (timeout=60s)"}

func TestMain(m *testing.M) { os.Exit(clustertest.RunTests(m)) }

// fixture is a cluster of three data nodes.
type fixture struct {
	*devcluster.Cluster
	t *testing.T
	// leader leads at the start. The tests inject their faults into replica.
	leader, replica, otherReplica devcluster.Node
	// database uses every node but replica.
	database *client.Client
}

func startFixture(t *testing.T, options devcluster.Options) *fixture {
	t.Helper()
	t.Parallel()
	options.Groups = "a=3"
	f := &fixture{Cluster: clustertest.StartCluster(t, options), t: t}
	nodes := f.GetManifest().GetDataNodes()
	receipt, err := f.newClient("", nodes...).Put(t.Context(), "events", "probe", nil)
	require.NoError(t, err)
	for i, node := range nodes {
		if node.Name == receipt.Leader {
			f.leader, f.replica, f.otherReplica = node, nodes[(i+1)%len(nodes)], nodes[(i+2)%len(nodes)]
		}
	}
	f.database = f.newClient("", f.leader, f.otherReplica)
	return f
}

// newClient logs in as user, unless that is empty. Each user's first password is its name.
func (f *fixture) newClient(user string, nodes ...devcluster.Node) *client.Client {
	options := client.Options{User: user, Password: user, RetryTimeout: waitTimeout}
	for _, node := range nodes {
		options.Addresses = append(options.Addresses, node.ClientAddress)
	}
	return clustertest.NewClient(f.t, options)
}

func (f *fixture) injectFault(words ...string) {
	f.t.Helper()
	require.NoError(f.t, f.InjectFault(strings.Fields(strings.Join(words, " "))...))
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(f.t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func (f *fixture) commitOperations(operations ...client.Operation) client.Position {
	f.t.Helper()
	receipt, err := f.database.Commit(f.t.Context(), client.WriteOptions{Scope: "majority"}, operations...)
	require.NoError(f.t, err)
	return receipt.Position
}

// rawConnection sends inline RESP commands, and never resends one.
type rawConnection struct {
	net.Conn
	t      *testing.T
	reader *resp.Reader
}

func (f *fixture) dialNode(node devcluster.Node) *rawConnection {
	f.t.Helper()
	connection, err := new(net.Dialer).DialContext(f.t.Context(), "tcp", node.ClientAddress)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = connection.Close() })
	require.NoError(f.t, connection.SetDeadline(time.Now().Add(5*waitTimeout)))
	return &rawConnection{connection, f.t, resp.NewReader(connection, 4096)}
}

func (c *rawConnection) sendLine(line string) {
	c.t.Helper()
	_, err := c.Write([]byte(line + "\r\n"))
	require.NoError(c.t, err)
}

func (c *rawConnection) readReply() resp.Value {
	c.t.Helper()
	reply, err := c.reader.ReadValue()
	require.NoError(c.t, err)
	return reply
}

// readError returns "" for a reply that is no error.
func (c *rawConnection) readError() string {
	c.t.Helper()
	if reply := c.readReply(); reply.Type == resp.TypeError {
		return reply.GetText()
	}
	return ""
}

func (c *rawConnection) runLine(line string) (errorText string) {
	c.t.Helper()
	c.sendLine(line)
	return c.readError()
}
