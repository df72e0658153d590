package node_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/node/backup"
)

// F1210: the consumer had every change at the recovered position.
func TestFeedHasASuspendedWriteThatARecoveryCommits(t *testing.T) {
	t.Parallel()
	c := startSuspendingCluster(configureNodes(t, "a1", "b1", "c1"))
	c.suspendWrite("suspended", waitingScope, "PUT", "bookings", "k", "5")
	cursor := c.waitForApply()
	c.leader.requireSuccess("ADMIN", "table.create", `{"name": "quotes"}`)
	c.leader.requireSuccess("PUT", "quotes", "k", "v", "SCOPE", "ALL ("+c.replica.member.Group+") ON visible")
	stopNodes(c.replica)

	recovery, err := backup.OpenRecovery([]string{c.replica.options.DataDirectory})
	require.NoError(t, err)
	nodes := configureNodes(t, "x1", "y1", "z1")
	first := nodes[0]
	require.NoError(t, errors.Join(recovery.CreateCluster(t.Context(), first.getTarget()), recovery.Close()))
	startNodes(nodes...)
	for _, n := range nodes {
		n.waitForMetric("quorate_ready", 1)
		require.Equal(t, "5", n.requireSuccess("GET", "bookings", "k").GetField("value").GetText())
	}
	first.waitUntilAllConfirm()
	first.requireSuccess("PUT", "bookings", "new", "v", "SCOPE", "ALL CLUSTER ON visible")
	require.Equal(t, []string{"k", "new"}, first.listChangedKeys(cursor, "TABLE", "bookings"))
	for _, n := range nodes[1:] { // A rebuilt node lacks the copy, and must not pass over it.
		next := n.requireSuccess("CHANGES", cursor, "TABLE", "bookings").GetField("next").GetText()
		require.Equal(t, recovery.Position.String(), next)
		require.Regexp(t, "^ERR .*reason=cursor_trimmed", n.runCommand("CHANGES", next, "TABLE", "bookings").GetText())
	}
}
