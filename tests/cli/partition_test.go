package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

func TestReportsGiveTheMajoritysViewOrSayThatItIsUnknown(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Groups: "a=1,b=1,c=1", NoWitness: true, Settings: []string{"lease=1s"}}
	cluster := clustertest.StartCluster(t, options)
	var addresses []string
	for _, node := range cluster.GetManifest().Nodes {
		addresses = append(addresses, node.ClientAddress)
	}
	connect := func(addresses ...string) shell {
		return shell{t: t, environment: []string{"QUORATE_ADDR=" + strings.Join(addresses, ",")}}
	}
	all, minority, majority := connect(addresses...), connect(addresses[0]), connect(addresses[1:]...)
	all.waitForStatus(isEveryNodeStreaming)
	require.NoError(t, cluster.InjectFault("partition", "a1"))
	majority.waitForStatus(func(status client.Status) bool {
		return status.Leader != "" && status.Nodes[0].State == "unreachable"
	})
	majority.runCommand("table", "create", "recent")

	assert.Regexp(t, "^Leader [bc]1; group a is unreachable", all.runCommand("status"))
	assert.Contains(t, all.runCommand("table", "list"), "recent")
	assert.Equal(t, "OK\n", all.runCommand("scope", "create", "later", "MAJORITY CLUSTER"))

	output := minority.requireFailure("is unknown", "status")
	assert.Regexp(t, "(?s)^State unknown.*b1,c1, which are a majority.*"+addresses[1], output)
	assert.NotRegexp(t, "(?i)no leader|restart|declare-lost|recover", output)
	assert.Contains(t, minority.runCommand("status", "--json"), `"state_unknown":true`)
	minority.requireFailure("is unknown", "node", "declare-lost", "b1")
	assert.NotContains(t, minority.requireFailure("no leader", "table", "list"), "bookings")
}

func TestStatusNamesTheAbsentHalfAfterARestart(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=2,b=2", NoWitness: true})
	require.NoError(t, cluster.InjectFault("kill", "a1,a2,b1,b2"))
	require.NoError(t, cluster.InjectFault("start", "a1,a2"))
	s := shell{t: t, environment: []string{"QUORATE_ADDR=" + cluster.GetManifest().Nodes[0].ClientAddress}}
	var output string
	waitUntil(t, func() bool {
		output, _, _ = s.tryCommand("status") // It fails until the nodes listen.
		return strings.Contains(output, "Waiting for b1,b2: start")
	})
	assert.Regexp(t, `(?s)^No leader.*a2 +a +reachable.*b1 +b +unreachable`, output)
}

func TestOneWayPartitionDoesNotHideTheLeader(t *testing.T) {
	c := startCluster(t)
	c.injectFault("partition", "--one-way", "a2,a3")
	majority := c.withEnvironment("QUORATE_ADDR=" + strings.Join(c.addresses[1:], ","))
	majority.waitForStatus(func(status client.Status) bool { return status.Leader != "" && status.Leader != "a1" })

	output := c.withEnvironment("QUORATE_ADDR="+c.addresses[0]).requireFailure("is unknown", "status")
	assert.Regexp(t, "(?s)^State unknown.*"+c.addresses[1], output)
	assert.NotRegexp(t, "(?i)restart|declare-lost|recover", output)
}
