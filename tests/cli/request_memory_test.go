package cli_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
)

func TestResendLongAfterTheRetentionIsReplayed(t *testing.T) {
	c := startCluster(t, "request_id_retention=1s")
	add := []string{"add", "sailings", "s", "1", "--id", "x"}
	require.False(t, runJSON[client.Receipt](c.shell, add...).Replayed)
	// The retention and its margins end after 2.5 s.
	c.waitForStatus(func(status client.Status) bool { return status.OldestRequestIDAgeSeconds >= 4 })
	require.True(t, runJSON[client.Receipt](c.shell, add...).Replayed)
	require.Contains(t, c.runCommand("status"), "oldest request ID")
}
