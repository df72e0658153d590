package node_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/node/backup"
)

// The consumer had every change at the recovered position, and should receive the write that the recovery has committed.
func TestKnownBugF1210FeedLacksASuspendedWriteThatARecoveryCommits(t *testing.T) {
	t.Parallel()
	c := startSuspendingCluster(configureNodes(t, "a1", "b1", "c1"))
	c.suspendWrite("suspended", waitingScope, "PUT", "bookings", "k", "5")
	cursor := c.waitForApply()
	stopNodes(c.replica)

	recovery, err := backup.OpenRecovery([]string{c.replica.options.DataDirectory})
	require.NoError(t, err)
	n := configureNodes(t, "x1")[0]
	require.NoError(t, errors.Join(recovery.CreateCluster(t.Context(), n.getTarget()), recovery.Close()))
	startUntilReady(n)
	require.Equal(t, "5", n.requireSuccess("GET", "bookings", "k").GetField("value").GetText())
	require.Regexp(t, "^ERR .*reason=cursor_trimmed", n.runCommand("CHANGES", cursor, "TABLE", "bookings").GetText())
}
