package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A command that cannot be repeated gets a new connection, as does every relayed command after a move.
func TestRelayConnectionReplacesAnIdleOne(t *testing.T) {
	// The router's pool has two links to each of three nodes, and may be replacing one node's.
	const commandCount, maxConnectionCount = 40, 12
	c := startRoutedCluster(t)
	routed := c.dialRouter()
	c.waitForReplica(routed)
	for range commandCount {
		require.Contains(t, routed.runLine(`ADMIN table.drop {"name":"missing"}`).GetText(), "missing")
	}
	assert.LessOrEqual(t, c.getNodeConnectionCount(), maxConnectionCount)
}
