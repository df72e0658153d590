package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// A resend reaches a router and a node that have not seen the first attempt, and that reach no leader.
func TestResendThroughAnotherProcessIsNotDenied(t *testing.T) {
	t.Parallel()
	const write = "ADD sailings s -1 ID x"
	options := devcluster.Options{Groups: "a=3", RouterCount: 1, Settings: []string{"lease=2s"}}
	cluster := clustertest.StartCluster(t, options)
	leader, replica := findLeaderAndReplica(t, cluster)
	router := dialAddress(t, cluster.GetManifest().Routers[0].ClientAddress)
	router.requireSuccess("POSITION")
	dialAddress(t, leader.ClientAddress).requireSuccess(write)
	for _, node := range cluster.GetManifest().Nodes {
		if node.Name != replica.Name {
			injectFault(t, cluster, "kill "+node.Name)
		}
	}
	// The first round outlasts any stream to the leader, whose failure would explain an UNKNOWN. The last begins more
	// than 15 s after the router's start, until when release 0.2.0 expected resends.
	connections := []*rawConnection{router, dialAddress(t, replica.ClientAddress)}
	for _, step := range [][2]string{
		{"GET sailings s", "^REFUSED no leader"},
		{write, "^UNKNOWN id=x .*REFUSED no leader"},
		{"PUT sailings k v", "^REFUSED no leader"},
		{write, "^UNKNOWN id=x .*REFUSED no leader"},
	} {
		for _, connection := range connections {
			connection.sendLine(step[0])
		}
		for _, connection := range connections {
			require.Regexp(t, step[1], connection.readReply().GetText())
		}
	}
}
