package cli_test

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
)

func TestCommandThatWouldStopWritesNeedsConfirmation(t *testing.T) {
	c := startCluster(t)
	c.runCommand("scope", "create", "custom", "MAJORITY CLUSTER")
	c.injectFault("kill", "a3")
	c.requireFailure("would stop writes: a majority of the members", "node", "remove", "a2")
	c.requireFailure("with a3 down or behind; to run it anyway, pass --yes", "node", "remove", "a1")
	c.requireFailure(`the floor ALL CLUSTER of scope "custom"`, "scope", "alter", "custom", "ALL CLUSTER")
	c.requireFailure(`the floor ALL CLUSTER of table "bookings"`, "table", "alter", "bookings", "--default-scope",
		"ALL CLUSTER")
	_, err := c.database.RemoveNode(t.Context(), "a2")
	require.ErrorIs(t, err, client.ErrRefused)
	c.runCommand("put", "bookings", "key", "value")

	c.runCommand("scope", "alter", "custom", "ALL CLUSTER", "--yes")
	c.runCommand("table", "alter", "bookings", "--default-scope", "ALL CLUSTER", "--yes")
	// A command that leaves the outage as it is, or ends it, needs no confirmation.
	c.switchLeader("a2")
	c.runCommand("table", "alter", "bookings", "--default-scope", "majority")
	c.runCommand("node", "remove", "a1", "--yes")
}

func TestNodeSurvivesHangup(t *testing.T) {
	c := startCluster(t)
	before := c.waitForStatus(isEveryNodeStreaming)
	for _, node := range c.cluster.GetManifest().GetDataNodes() {
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGHUP))
	}
	c.runCommand("put", "bookings", "key", "value", "--scope", "ALL CLUSTER")
	require.Equal(t, before.Epoch, c.waitForStatus(isEveryNodeStreaming).Epoch)
}
