package cli_test

import (
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
)

func hasEvent(events []client.ClusterEvent, text string) bool {
	return slices.ContainsFunc(events, func(event client.ClusterEvent) bool {
		return strings.Contains(event.Message, text)
	})
}

func TestAdviceAndHistoryOutlastLeadersAndAFullRestart(t *testing.T) {
	c := startCluster(t)
	c.requireFailure("no write of scope", "scope", "advise", "strict")
	c.requireFailure("such as 99.9%", "scope", "advise", "strict", "--strict-share", "0.999")
	c.injectFault("delay", "a3", "150ms")
	waitForAdvice := func(epochCount int) (advice client.ScopeAdvice) {
		waitUntil(t, func() bool {
			advice, _ = c.database.AdviseScope(t.Context(), client.AdviceArgument{Name: "strict", StrictShare: new(0.5)})
			return advice.WriteCount >= 100 && advice.EpochCount >= epochCount && advice.TimeoutMillis != nil
		})
		return advice
	}
	writeCount := runUnderLoad(t, c.database, "strict", func() { waitForAdvice(1) }, func() { c.switchLeader("a2") })
	advice := waitForAdvice(2)
	assert.Greater(t, *advice.TimeoutMillis, 150.0)
	assert.Less(t, advice.Current.StrictShare, 0.5)
	assert.Equal(t, "a3", advice.Nodes[0].Name)
	assert.Regexp(t, `timeout=\d+ms is the lowest(.|\n)*20 ms .*\(present\)`,
		c.runCommand("scope", "advise", "strict", "--strict-share", "50%"))

	c.injectFault("heal")
	c.runCommand("scope", "degrade", "strict")
	c.injectFault("stop", "a1", "a2", "a3")
	c.injectFault("start", "a1", "a2", "a3")
	assert.GreaterOrEqual(t, waitForAdvice(2).WriteCount, advice.WriteCount)
	waitUntil(t, func() bool {
		history, _ := c.database.GetHistory(t.Context(), "")
		var sampledCount uint64
		for _, sample := range history.Samples {
			sampledCount += sample.Tables["sailings"].Count
		}
		return sampledCount == uint64(writeCount) && hasEvent(history.Events, "ran scope.degrade") &&
			hasEvent(history.Events, "a1 has resigned") && hasEvent(history.Events, "a2 is the leader")
	})
}

func TestClientsAndTheirSlowReadsAreListed(t *testing.T) {
	c := startCluster(t)
	node := c.withEnvironment("QUORATE_ADDR=" + c.addresses[1])
	connection, err := net.Dial("tcp", c.addresses[1])
	require.NoError(t, err)
	defer connection.Close()
	_, err = connection.Write(
		[]byte("CLIENT SETNAME \x1b[2Jbilling\r\nCLIENT SETINFO LIB-NAME test\r\nGET bookings secret-key\r\n"))
	require.NoError(t, err)
	waitUntil(t, func() bool {
		return slices.ContainsFunc(runJSON[client.ClientList](node, "clients").Clients, func(group client.ClientGroup) bool {
			return group.Name == "\x1b[2Jbilling" && group.Library == "test" && group.CommandCount == 3 &&
				group.Address == "127.0.0.1"
		})
	})
	assert.NotContains(t, node.runCommand("clients"), "\x1b")
	waitUntil(t, func() bool { return strings.Contains(node.runCommand("slow-requests"), " get ") })
	assert.Contains(t, node.runCommand("slow-requests"), `bookings "secret-key"`)
	assert.Empty(t, runJSON[client.SlowWrites](node, "slow-writes").Writes)
}
