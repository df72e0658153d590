// Package protocol_test sends raw commands to nodes and routers that are real processes, and checks each reply.
package protocol_test

import (
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
)

func TestMain(m *testing.M) { os.Exit(clustertest.RunTests(m)) }

// rawConnection sends inline RESP commands, and never resends one.
type rawConnection struct {
	net.Conn
	t      *testing.T
	reader *resp.Reader
}

func dialAddress(t *testing.T, address string) *rawConnection {
	t.Helper()
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(3*waitTimeout)))
	return &rawConnection{connection, t, resp.NewReader(connection, 4096)}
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

func (c *rawConnection) runLine(line string) resp.Value {
	c.t.Helper()
	c.sendLine(line)
	return c.readReply()
}

func (c *rawConnection) requireSuccess(line string) resp.Value {
	c.t.Helper()
	reply := c.runLine(line)
	require.NotEqual(c.t, resp.TypeError, reply.Type, "%s: %s", line, reply.Bytes)
	return reply
}

// findLeaderAndReplica returns the write leader and another data node.
func findLeaderAndReplica(t *testing.T, cluster *devcluster.Cluster) (leader, replica devcluster.Node) {
	t.Helper()
	nodes := cluster.GetManifest().GetDataNodes()
	receipt := dialAddress(t, nodes[0].ClientAddress).requireSuccess("PUT events probe v")
	for _, node := range nodes {
		if node.Name == receipt.GetField("leader").GetText() {
			leader = node
		} else {
			replica = node
		}
	}
	return leader, replica
}

func injectFault(t *testing.T, cluster *devcluster.Cluster, fault string) {
	t.Helper()
	require.NoError(t, cluster.InjectFault(strings.Fields(fault)...))
}
