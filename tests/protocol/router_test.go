package protocol_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

type routedCluster struct {
	*devcluster.Cluster
	t      *testing.T
	router devcluster.Router
}

// startRoutedCluster has a lease that outlasts the stalls of a busy machine.
func startRoutedCluster(t *testing.T, settings ...string) *routedCluster {
	t.Parallel()
	options := devcluster.Options{Groups: "a=3", RouterCount: 1, Settings: append(settings, "lease=2s")}
	cluster := clustertest.StartCluster(t, options)
	return &routedCluster{cluster, t, cluster.GetManifest().Routers[0]}
}

func (c *routedCluster) dialRouter() *rawConnection { return dialAddress(c.t, c.router.ClientAddress) }

func (c *routedCluster) injectFault(fault string) { injectFault(c.t, c.Cluster, fault) }

// waitForReplica returns the node to which the router sends connection's local reads, once that is not the leader.
func (c *routedCluster) waitForReplica(connection *rawConnection) (name string) {
	require.Eventually(c.t, func() bool {
		leader := connection.requireSuccess("PUT events probe v").GetField("leader").GetText()
		_, rest, _ := strings.Cut(connection.requireSuccess("INFO").GetText(), "router_node:")
		name = strings.TrimSpace(rest)
		return name != "" && name != leader
	}, waitTimeout, pollInterval)
	return name
}

func (c *routedCluster) getPage(path string) (statusCode int, text string) {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodGet, "http://"+c.router.HTTPAddress+path, nil)
	require.NoError(c.t, err)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(body)
}

func (c *routedCluster) waitForReadiness(expectedCode int) {
	require.Eventually(c.t, func() bool {
		statusCode, _ := c.getPage("/readyz")
		return statusCode == expectedCode
	}, waitTimeout, pollInterval)
}

func TestRouterAnswersAsANodeDoes(t *testing.T) {
	c := startRoutedCluster(t)
	leader, _ := findLeaderAndReplica(t, c.Cluster)
	direct, routed := dialAddress(t, leader.ClientAddress), c.dialRouter()
	routed.requireSuccess(`ADMIN table.create '{"name": "t"}'`)
	large := strings.Repeat("x", 1<<20)
	_, err := routed.Write(resp.AppendCommand(nil, "PUT", "t", "large", large))
	require.NoError(t, err)
	routed.readReply()
	receipt := routed.requireSuccess("TXN ID first PUT t k v IFABSENT ADD t n 5")
	require.Zero(t, receipt.GetField("replayed").Integer)
	position := receipt.GetField("position").GetText()
	resent := routed.requireSuccess("TXN ID first PUT t k v IFABSENT ADD t n 5")
	require.EqualValues(t, 1, resent.GetField("replayed").Integer)
	routed.requireSuccess("AWAIT " + position + ` SCOPE "ALL CLUSTER ABORT ON (timeout=60s)"`)
	for _, protocol := range []string{"2", "3"} {
		for _, line := range []string{
			"HELLO " + protocol, "GET t k", "GET t large", "GET t absent", "GET t k AFTER " + position, `RANGE t "" ""`,
			"RANGE t a z LIMIT 1 REVERSE", "OUTCOME other", "CANCEL unused", "LOSSES", "ADMIN table.list",
			"CHANGES " + position + " TABLE absent", "PUT t k w IFABSENT ID second", "PUT t k w IFABSENT",
			"GET absent k",
			"PUT t k", "SET k v", "ADMIN unknown", "CHANGES 0:0 BLOCK 400000", "AUTH user password",
		} {
			require.Equal(t, direct.runLine(line).Clone(), routed.runLine(line).Clone(), line)
		}
		changes := routed.requireSuccess("CHANGES 0:0 TABLE t BLOCK 60000").GetField("changes").Elements
		require.Equal(t, large, changes[0].GetField("value").GetText())
	}

	var lines []string
	for i := range 2000 {
		lines = append(lines, fmt.Sprintf("ADD t counter 1 ID add-%d", i))
	}
	routed.sendLine(lines[0])
	routed.sendLine(strings.Join(lines[1:], "\r\n"))
	for i := range lines {
		require.EqualValues(t, i+1, routed.readReply().GetField("results").Elements[0].Integer)
	}
	_, metrics := c.getPage("/metrics")
	require.Contains(t, metrics, "quorate_router_client_connections 1\n")
}

func TestRouterLeavesAPausedNode(t *testing.T) {
	c := startRoutedCluster(t)
	writer, waiter, consumer := c.dialRouter(), c.dialRouter(), c.dialRouter()
	cursor := writer.requireSuccess("PUT bookings first v").GetField("position").GetText()
	paused := c.waitForReplica(writer)
	consumer.sendLine("CHANGES " + cursor + " TABLE bookings BLOCK 200000")
	c.injectFault("pause " + paused)

	// The writer's commands pass one that waits for its scope.
	waiter.sendLine(`PUT sailings waiting v SCOPE "ALL CLUSTER ABORT ON (timeout=60s)"`)
	writer.sendLine("PUT bookings b held\r\nADD sailings s 1 ID x\r\nPUT bookings b confirmed\r\nGET bookings b")
	for range 3 {
		reply := writer.readReply()
		require.Equal(t, "MAJORITY CLUSTER", reply.GetField("rule").GetText(), reply.GetText())
		require.Zero(t, reply.GetField("replayed").Integer)
	}
	require.Equal(t, "confirmed", writer.readReply().GetField("value").GetText())
	require.Equal(t, "held", consumer.readReply().GetField("changes").Elements[0].GetField("value").GetText())
	writer.requireSuccess("PUT bookings b cancelled")

	c.injectFault("resume " + paused)
	require.Equal(t, "ALL CLUSTER", waiter.readReply().GetField("rule").GetText())
	for _, node := range c.GetManifest().GetDataNodes() {
		direct := dialAddress(t, node.ClientAddress)
		require.Equal(t, "cancelled", direct.requireSuccess("GET bookings b").GetField("value").GetText())
		require.Equal(t, "1", direct.requireSuccess("GET sailings s").GetField("value").GetText())
	}
}

func TestBlockedChangesOutlastsItsNode(t *testing.T) {
	c := startRoutedCluster(t)
	writer, consumer := c.dialRouter(), c.dialRouter()
	cursor := writer.requireSuccess("PUT bookings first v").GetField("position").GetText()
	stopped := c.waitForReplica(writer)
	consumer.sendLine("CHANGES " + cursor + " TABLE bookings BLOCK 200000")
	c.injectFault("stop " + stopped)
	writer.requireSuccess("PUT bookings b held")
	reply := consumer.readReply()
	require.Len(t, reply.GetField("changes").Elements, 1, reply.GetText())
}

func TestAttemptsInAPausedRouterNeverTakeEffectLater(t *testing.T) {
	c := startRoutedCluster(t, "request_id_retention=2s", "request_id_memory=0")
	leader, _ := findLeaderAndReplica(t, c.Cluster)
	survivor, open, openAdmin := dialAddress(t, leader.ClientAddress), c.dialRouter(), c.dialRouter()
	open.requireSuccess("GET sailings s")
	openAdmin.requireSuccess("PING")
	c.injectFault("freeze r1")
	const booking = "TXN ID b ADD sailings s 10 PUT bookings b confirmed"
	waiting := c.dialRouter()
	open.sendLine(strings.Repeat("RANGE sailings a z\r\n", 20) + booking)
	openAdmin.sendLine(`ADMIN table.drop '{"name": "bookings"}'`)
	waiting.sendLine(booking + "\r\nPUT bookings b confirmed")
	survivor.requireSuccess(booking)
	survivor.requireSuccess("PUT bookings b cancelled")
	waitForForgottenID(t, survivor, "b")
	c.injectFault("resume r1")
	for _, connection := range []*rawConnection{open, openAdmin, waiting} {
		_, err := io.Copy(io.Discard, connection)
		require.NotRegexp(t, "timeout", err)
	}
	require.Eventually(t, func() bool {
		connection := c.dialRouter()
		_, _ = io.WriteString(connection, "PUT events resumed v\r\n")
		reply, err := connection.reader.ReadValue()
		return err == nil && reply.Type != resp.TypeError
	}, waitTimeout, pollInterval)
	require.Equal(t, "10", survivor.requireSuccess("GET sailings s").GetField("value").GetText())
	require.Equal(t, "cancelled", survivor.requireSuccess("GET bookings b").GetField("value").GetText())
}

func TestRouterPassesUsersAndRevocations(t *testing.T) {
	c := startRoutedCluster(t)
	anonymous, router := c.dialRouter(), devcluster.Node{ClientAddress: c.router.ClientAddress}
	anonymous.requireSuccess("PUT bookings b v")
	root := createUsers(t, router, `{"bookings": "write"}`)
	app, consumer := dialAsUser(t, router, "app"), dialAsUser(t, router, "app")
	require.Regexp(t, "^NOAUTH", anonymous.runLine("GET bookings b").GetText())
	require.Regexp(t, "^NOAUTH invalid", anonymous.runLine("AUTH app wrong").GetText())
	require.Regexp(t, "^NOPERM", app.runLine("GET sailings s").GetText())
	require.Regexp(t, "^NOPERM", app.runLine(`ADMIN table.drop '{"name": "bookings"}'`).GetText())

	// Each user has its own IDs, and a connection keeps its order when its user changes.
	anonymous.sendLine("AUTH app secret\r\nADD bookings n 1 ID x\r\nAUTH root secret\r\nADD bookings n 1 ID x")
	for _, expected := range []int64{1, 2} {
		require.Equal(t, "OK", anonymous.readReply().GetText())
		require.Equal(t, expected, anonymous.readReply().GetField("results").Elements[0].Integer)
	}

	root.requireSuccess(`ADMIN user.alter '{"name": "app", "rights": {"bookings": "read"}}'`)
	require.Regexp(t, "^NOPERM", app.runLine("PUT bookings b v").GetText())
	cursor := app.requireSuccess("POSITION").GetField("position").GetText()
	consumer.sendLine("CHANGES " + cursor + " TABLE bookings BLOCK 200000")
	root.requireSuccess(`ADMIN user.alter '{"name": "app", "password": "changed"}'`)
	require.Regexp(t, "^NOAUTH", c.dialRouter().runLine("AUTH app secret").GetText())
	require.Regexp(t, "^NOAUTH", app.runLine("GET bookings b").GetText())
	require.Equal(t, resp.TypeError, consumer.readReply().Type)
	isAccepted := func() bool { return app.runLine("AUTH app changed").GetText() == "OK" }
	require.Eventually(t, isAccepted, waitTimeout, pollInterval)
	app.requireSuccess("GET bookings b")
	require.Regexp(t, "^NOAUTH", consumer.runLine("GET bookings b").GetText())
	root.requireSuccess(`ADMIN user.drop '{"name": "app"}'`)
	require.Regexp(t, "^NOAUTH", app.runLine("GET bookings b").GetText())
	c.waitForReadiness(http.StatusOK)
}

// A node closes the connection of a command that exceeds its user's limit, but a router's is shared.
func TestLargestCommandsLeaveARoutersConnectionsOpen(t *testing.T) {
	c := startRoutedCluster(t)
	router := devcluster.Node{ClientAddress: c.router.ClientAddress}
	root := createUsers(t, router, `{"bookings": "read"}`)
	reader, value := dialAsUser(t, router, "app"), strings.Repeat("x", 1<<20)
	runCommand := func(connection *rawConnection, arguments ...string) resp.Value {
		_, err := connection.Write(resp.AppendCommand(nil, arguments...))
		require.NoError(t, err)
		return connection.readReply()
	}
	write := []string{"TXN", "PUT", "bookings", "a", value, "PUT", "bookings", "b", value}
	reply := runCommand(reader, write...)
	// A new login moves once, from a replica to its own link to the leader. A denial says nothing of an attempt that was
	// in flight then. A node that closed the link would leave the second write UNKNOWN too.
	if strings.HasPrefix(reply.GetText(), "UNKNOWN") {
		reply = runCommand(reader, write...)
	}
	require.Regexp(t, "^NOPERM", reply.GetText())
	for connection, limit := range map[*rawConnection]int{reader: 2 << 20, root: 9 << 20} {
		reply = runCommand(connection, "GET", "bookings", "k", "STALE", strings.Repeat("0", limit-70)+"5")
		require.Equal(t, resp.TypeNull, reply.Type, reply.GetText())
	}
	_, metrics := c.getPage("/metrics")
	require.Contains(t, metrics, `quorate_router_moves_total{reason="failed"} 0`)
}

func TestRouterOutlastsItsClusterAndDrains(t *testing.T) {
	c := startRoutedCluster(t)
	connection := c.dialRouter()
	connection.requireSuccess("PUT bookings b v")
	c.injectFault("stop a1,a2,a3")
	c.waitForReadiness(http.StatusServiceUnavailable)
	refusal := connection.runLine("PUT bookings b w").GetText()
	require.Regexp(t, "^REFUSED no leader", refusal)
	c.injectFault("start a1,a2,a3")
	c.waitForReadiness(http.StatusOK)
	require.Eventually(t, func() bool {
		return connection.runLine("GET bookings b").GetField("value").GetText() == "v"
	}, waitTimeout, pollInterval)

	// The write is pending when the router stops accepting connections, and still gets its reply.
	leader, replica := findLeaderAndReplica(t, c.Cluster)
	c.injectFault("pause " + replica.Name)
	connection.sendLine(`PUT bookings b w ID last SCOPE "ALL CLUSTER DEGRADE ON (timeout=2s) TO MAJORITY CLUSTER"`)
	direct := dialAddress(t, leader.ClientAddress)
	require.Eventually(t, func() bool {
		return direct.runLine("OUTCOME last").GetField("state").GetText() != "not_found"
	}, waitTimeout, pollInterval)
	c.injectFault("stop r1")
	require.Equal(t, "MAJORITY CLUSTER", connection.readReply().GetField("rule").GetText())
}
