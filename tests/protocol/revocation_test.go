package protocol_test

import (
	"encoding/base64"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// createUsers creates root and app, and returns a connection of root.
func createUsers(t *testing.T, node devcluster.Node, appRights string) *rawConnection {
	const format = `ADMIN user.create '{"name": %q, "password": "secret", "rights": %s}'`
	dialAddress(t, node.ClientAddress).requireSuccess(fmt.Sprintf(format, "root", `{"*": "admin"}`))
	root := dialAsUser(t, node, "root")
	root.requireSuccess(fmt.Sprintf(format, "app", appRights))
	return root
}

// dialAsUser waits until node knows the user.
func dialAsUser(t *testing.T, node devcluster.Node, name string) *rawConnection {
	connection := dialAddress(t, node.ClientAddress)
	require.Eventually(t, func() bool {
		return connection.runLine("AUTH "+name+" secret").GetText() == "OK"
	}, waitTimeout, pollInterval)
	return connection
}

// The node learns of the revocation and of the later row at about the same time, in either order.
func TestRevokedUserGetsNoLaterRowFromANodeThatWasDisconnected(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=3"})
	leader, replica := findLeaderAndReplica(t, cluster)
	root := createUsers(t, leader, `{"bookings": "write"}`)
	for round, fault := range []string{"partition", "pause", "partition", "pause"} {
		position := root.requireSuccess("PUT bookings k earlier").GetField("position").GetText()
		commands := []string{
			"CHANGES " + position + " TABLE bookings BLOCK 300000", "GET bookings k", "PUT bookings k overwritten",
			"LOSSES",
		}
		connections := make([]*rawConnection, len(commands)+1)
		for i := range connections {
			connections[i] = dialAsUser(t, replica, "app")
		}
		connections[0].sendLine(commands[0])
		injectFault(t, cluster, fault+" "+replica.Name)
		root.requireSuccess(`ADMIN user.drop '{"name": "app"}'`)
		root.requireSuccess(`ADMIN user.create '{"name": "app", "password": "secret", "rights": {"bookings": "write"}}'`)
		later := root.requireSuccess("PUT bookings k later").GetField("position").GetText()
		commands = append(commands, "GET bookings k AFTER "+later)
		for i := 1; i < len(commands); i++ {
			connections[i].sendLine(commands[i])
		}
		injectFault(t, cluster, map[string]string{"partition": "heal", "pause": "resume " + replica.Name}[fault])
		for i, connection := range connections {
			reply := connection.readReply().GetText()
			require.Regexp(t, "^(NOAUTH|REFUSED|UNKNOWN)", reply, "round %d: %s", round, commands[i])
		}
		require.Equal(t, "later", root.requireSuccess("GET bookings k").GetField("value").GetText())
		require.Eventually(t, func() bool {
			return strings.HasPrefix(connections[0].runLine("PING").GetText(), "NOAUTH")
		}, waitTimeout, pollInterval)
		require.Eventually(t, func() bool {
			return dialAsUser(t, replica, "app").runLine("GET bookings k").Type != resp.TypeError
		}, waitTimeout, pollInterval)
	}
}

func TestBlockedChangesEndsWithItsTableOrItsUser(t *testing.T) {
	t.Parallel()
	leader, replica := findLeaderAndReplica(t, clustertest.StartCluster(t, devcluster.Options{Groups: "a=3"}))
	root := createUsers(t, leader, `{"bookings": "read", "sailings": "read"}`)
	position := root.requireSuccess("POSITION").GetField("position").GetText()
	consumer, httpConsumer := dialAsUser(t, replica, "app"), dialAddress(t, replica.HTTPAddress)
	consumer.sendLine("CHANGES " + position + " TABLE bookings BLOCK 300000")
	request := formatHTTPRequest("/v1/changes", `{"table": "sailings", "position": "`+position+`", "block_ms": 300000}`)
	credentials := base64.StdEncoding.EncodeToString([]byte("app:secret"))
	httpConsumer.sendLine(strings.Replace(request, "Host:", "Authorization: Basic "+credentials+"\r\nHost:", 1))
	// The replies must be the same if the requests have not blocked by then.
	time.Sleep(100 * time.Millisecond)

	root.requireSuccess(`ADMIN table.drop '{"name": "bookings"}'`)
	root.requireSuccess(`ADMIN table.create '{"name": "bookings"}'`)
	root.requireSuccess("PUT bookings k later")
	require.Regexp(t, "^NOPERM", consumer.readReply().GetText())

	root.requireSuccess(`ADMIN user.alter '{"name": "app", "password": "changed"}'`)
	root.requireSuccess("PUT sailings k later")
	statusLine := make([]byte, len("HTTP/1.1 401"))
	_, err := io.ReadFull(httpConsumer, statusLine)
	require.NoError(t, err)
	require.Equal(t, "HTTP/1.1 401", string(statusLine))
}

func TestPartitionedNodeRefusesLosses(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=3"})
	_, replica := findLeaderAndReplica(t, cluster)
	connection := dialAddress(t, replica.ClientAddress)
	require.Empty(t, connection.requireSuccess("LOSSES").Elements)
	injectFault(t, cluster, "partition "+replica.Name)
	require.Regexp(t, "^REFUSED", connection.runLine("LOSSES").GetText())
}

func TestRevokedRightEndsARoutedReadThatWaits(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=3", RouterCount: 1})
	leader, replica := findLeaderAndReplica(t, cluster)
	root := createUsers(t, leader, `{"bookings": "read", "sailings": "read"}`)
	reader := dialAsUser(t, devcluster.Node{ClientAddress: cluster.GetManifest().Routers[0].ClientAddress}, "app")
	writer := dialAsUser(t, leader, "root")
	injectFault(t, cluster, "pause "+replica.Name)
	writer.sendLine(`PUT bookings k v SCOPE "ALL CLUSTER ABORT ON (timeout=1m)"`)
	// The reply must be the same if the requests have not blocked by then.
	time.Sleep(100 * time.Millisecond)
	reader.sendLine("GET bookings k")
	time.Sleep(100 * time.Millisecond)
	root.requireSuccess(`ADMIN user.alter '{"name": "app", "rights": {"bookings": "none"}}'`)
	require.Regexp(t, "^NOPERM", reader.readReply().GetText())
	reader.requireSuccess("GET sailings k")
	injectFault(t, cluster, "resume "+replica.Name)
	require.Equal(t, "ALL CLUSTER", writer.readReply().GetField("rule").GetText())
}

func TestRoutedConsumerCanTellARevocationFromADrop(t *testing.T) {
	t.Parallel()
	node := clustertest.StartCluster(t, devcluster.Options{Groups: "a=1", NoWitness: true}).GetManifest().Nodes[0]
	root := createUsers(t, node, `{"bookings": "read"}`)
	router := startRouter(t, node.ClientAddress)
	for _, test := range [][3]string{
		{"app", `ADMIN user.alter '{"name": "app", "rights": {"bookings": "none"}}'`, "^NOPERM"},
		{"root", `ADMIN table.drop '{"name": "bookings"}'`, "^ERR"},
	} {
		consumer := dialAsUser(t, router, test[0])
		consumer.sendLine("CHANGES $ TABLE bookings BLOCK 300000")
		time.Sleep(500 * time.Millisecond) // The reply must be the same if the request has not blocked by then.
		root.requireSuccess(test[1])
		require.Regexp(t, test[2], consumer.readReply().GetText())
	}
}
