package router_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// A switchover to the router's active node moves both its stream to the leader and its local reads.
func TestSwitchoversToTheActiveNodeCauseNoError(t *testing.T) {
	t.Parallel()
	const switchoverCount, pipelineDepth = 4, 50
	options := devcluster.Options{Groups: "a=3", RouterCount: 1, Settings: []string{"lease=2s"}}
	address := clustertest.StartCluster(t, options).GetManifest().Routers[0].ClientAddress
	operator, client := dialAddress(t, address), dialAddress(t, address)
	// A STALE read may lack a write that its node has stored but not applied.
	requireSuccess(t, client, `PUT sailings constant v SCOPE "ALL CLUSTER ON visible"`)
	replies, writeCount := resp.NewReader(client, 4096), 0
	readReply := func() resp.Value {
		reply, err := replies.ReadValue()
		require.NoError(t, err)
		require.NotEqual(t, resp.TypeError, reply.Type, reply.GetText())
		return reply
	}
	runPipeline := func() (leader string) {
		const format = "ADD sailings s 1 ID %d\r\nGET sailings constant\r\nGET sailings constant STALE 60000\r\n"
		for offset := range pipelineDepth {
			_, err := fmt.Fprintf(client, format, writeCount+offset)
			require.NoError(t, err)
		}
		for range pipelineDepth {
			writeCount++
			receipt := readReply()
			leader = receipt.GetField("leader").GetText()
			require.EqualValues(t, writeCount, receipt.GetField("results").Elements[0].Integer)
			require.Equal(t, "v", readReply().GetField("value").GetText())
			require.Equal(t, "v", readReply().GetField("value").GetText())
		}
		return leader
	}
	for range switchoverCount {
		var active string
		for leader := ""; active == "" || active == leader; {
			leader = runPipeline()
			_, info, _ := strings.Cut(requireSuccess(t, operator, "INFO").GetText(), "router_node:")
			active = strings.TrimSpace(info)
		}
		_, err := fmt.Fprintf(operator, "ADMIN switchover '{\"name\": %q}'\r\n", active)
		require.NoError(t, err)
		result := make(chan resp.Value, 1)
		go func() {
			reply, err := resp.NewReader(operator, 4096).ReadValue()
			assert.NoError(t, err)
			result <- reply
		}()
		for len(result) == 0 {
			runPipeline()
		}
		reply := <-result
		require.NotEqual(t, resp.TypeError, reply.Type, reply.GetText())
		require.Equal(t, active, runPipeline())
	}
}
