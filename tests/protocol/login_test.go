package protocol_test

import (
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

const setSamePassword = `ADMIN user.alter '{"name": "app", "password": "secret"}'`

func setPasswordBack(root *rawConnection) {
	root.requireSuccess(`ADMIN user.alter '{"name": "app", "password": "mistaken"}'`)
	root.requireSuccess(setSamePassword)
}

func TestValidPasswordKeepsOrRegainsItsAccess(t *testing.T) {
	t.Parallel()
	leader, _ := findLeaderAndReplica(t, clustertest.StartCluster(t, devcluster.Options{Groups: "a=3"}))
	root := createUsers(t, leader, `{"*": "read"}`)
	raw := dialAsUser(t, leader, "app")
	root.requireSuccess(setSamePassword)
	raw.requireSuccess("GET bookings k")

	root.requireSuccess(`ADMIN user.alter '{"name": "app", "add_password": "second"}'`)
	root.requireSuccess(`ADMIN user.alter '{"name": "app", "password": "second"}'`)
	require.Regexp(t, "^NOAUTH", raw.runLine("GET bookings k").GetText(), "setting a password drops the old one")
	root.requireSuccess(setSamePassword)

	reader, err := client.New(client.Options{Addresses: []string{leader.ClientAddress}, User: "app", Password: "secret"})
	require.NoError(t, err)
	defer reader.Close()
	for range 2 {
		_, err = reader.Get(t.Context(), "bookings", "k", client.ReadOptions{})
		require.NoError(t, err)
		setPasswordBack(root)
	}
}

// The router's standby connection to the replica logs in under the hash that the replica still has.
func TestRouterKeepsALoginWhenAReplicaLearnsOfAnEarlierPasswordChange(t *testing.T) {
	c := startRoutedCluster(t)
	leader, _ := findLeaderAndReplica(t, c.Cluster)
	root := createUsers(t, leader, `{"*": "read"}`)
	var replica devcluster.Node
	for _, node := range c.GetManifest().Nodes {
		if node.Name != leader.Name && node.Name[0] == 'a' {
			replica = node
		}
	}
	dialAsUser(t, replica, "app")
	c.injectFault("partition " + replica.Name)
	setPasswordBack(root)
	time.Sleep(3 * time.Second) // The router leaves the replica meanwhile.
	app := dialAsUser(t, devcluster.Node{ClientAddress: c.router.ClientAddress}, "app")
	time.Sleep(2 * time.Second) // It connects to its standbys meanwhile.
	c.injectFault("heal")
	for range 40 {
		app.requireSuccess("GET bookings k")
		time.Sleep(100 * time.Millisecond)
	}
}

func TestClientsWithOneOutdatedPasswordShareTheirLoginsAtARouter(t *testing.T) {
	c := startRoutedCluster(t)
	leader, _ := findLeaderAndReplica(t, c.Cluster)
	createUsers(t, leader, `{"*": "read"}`)
	connections := make([]*rawConnection, 100)
	for i := range connections {
		connections[i] = c.dialRouter()
	}
	for _, connection := range connections {
		connection.sendLine("AUTH app outdated")
	}
	for _, connection := range connections {
		require.Regexp(t, "^(NOAUTH|WRONGPASS)", connection.readReply().GetText())
	}
	failureCount := 0
	for _, node := range c.GetManifest().Nodes {
		_, metrics := (&routedCluster{c.Cluster, t, devcluster.Router{HTTPAddress: node.HTTPAddress}}).getPage("/metrics")
		if match := regexp.MustCompile(`\nquorate_failed_logins_total (\d+)`).FindStringSubmatch(metrics); match != nil {
			count, err := strconv.Atoi(match[1])
			require.NoError(t, err)
			failureCount += count
		}
	}
	require.Positive(t, failureCount)
	require.Less(t, failureCount, len(connections))
}
