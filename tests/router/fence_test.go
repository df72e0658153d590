package router_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// Of the development cluster's tables, only events has write_while_fenced.
func TestFencedTableAnswersPlainWritesAlikeThroughARouterAndANode(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Groups: "a=3", RouterCount: 1, Settings: []string{"lease=2s"}}
	cluster := clustertest.StartCluster(t, options)
	router, nodes := dialAddress(t, cluster.GetManifest().Routers[0].ClientAddress), cluster.GetManifest().GetDataNodes()
	leader := requireSuccess(t, router, "PUT bookings k first SCOPE all").GetField("leader").GetText()
	require.NoError(t, cluster.InjectFault("stall-log", leader))
	requireSuccess(t, router, "TXN SCOPE async PUT bookings k orphan PUT events k orphan")
	require.NoError(t, cluster.InjectFault("kill", leader))
	survivor := nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Name != leader })]
	node := dialAddress(t, survivor.ClientAddress)

	runCommand := func(isRouted bool, line string) resp.Value {
		connection := node
		if isRouted {
			connection = router
		}
		_, err := fmt.Fprint(connection, line, "\r\n")
		require.NoError(t, err)
		reply, err := resp.NewReader(connection, 4096).ReadValue()
		require.NoError(t, err)
		return reply
	}
	for _, isRouted := range []bool{false, true} {
		for deadline := time.Now().Add(time.Minute); runCommand(isRouted, "GET bookings k").Type == resp.TypeError; {
			require.True(t, time.Now().Before(deadline), "no successor serves")
		}
		for _, line := range []string{"PUT %s k later", "DELETE %s k", "TXN PUT %s k later"} {
			assert.Regexp(t, "^REFUSED .* is fenced", runCommand(isRouted, fmt.Sprintf(line, "bookings")).GetText(), isRouted)
			reply := runCommand(isRouted, fmt.Sprintf(line, "events"))
			assert.NotEqual(t, resp.TypeError, reply.Type, reply.GetText())
		}
	}
}
