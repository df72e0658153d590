package node_test

import (
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/host/eventloop"
	"github.com/tervola/quorate/internal/node"
)

// startSoleMember returns a cluster of one member that has the row "hold", with a TTL of one hour.
func startSoleMember(t *testing.T) *testNode {
	t.Parallel()
	n := startCluster(configureNodes(t, "a1"))[0]
	n.requireSuccess("PUT", "bookings", "hold", "v", "TTL", "3600")
	return n
}

// restartWithWallOffset calls whileStopped between the two runs, and returns the path of the new run's log.
func (n *testNode) restartWithWallOffset(offset time.Duration, whileStopped func()) (logPath string) {
	stopNodes(n)
	whileStopped()
	directory := n.t.TempDir()
	n.options.FaultFile = filepath.Join(directory, "faults")
	logPath = filepath.Join(directory, "log")
	faults := node.Faults{Clock: eventloop.ClockFaults{WallOffset: offset}}
	require.NoError(n.t, os.WriteFile(n.options.FaultFile, []byte(faults.String()), 0o600))
	log, err := os.Create(logPath)
	require.NoError(n.t, err)
	n.t.Cleanup(func() {
		stopNodes(n)
		require.NoError(n.t, log.Close())
	})
	n.options.Logger = slog.New(slog.NewTextHandler(io.MultiWriter(log, n.t.Output()), nil))
	startNodes(n)
	n.waitForMetric("quorate_ready", 1)
	return logPath
}

func (n *testNode) hasKey(key string) bool {
	return n.requireSuccess("GET", "bookings", key).GetField("value").Type != resp.TypeNull
}

func (n *testNode) waitForExpiry(key string) {
	require.Eventually(n.t, func() bool { return !n.hasKey(key) }, testTimeout, pollInterval)
}

func requireLogLine(t *testing.T, logPath, pattern string) {
	log, err := os.ReadFile(logPath)
	require.NoError(t, err)
	require.Regexp(t, pattern, string(log))
}

func TestSoleMemberKeepsRowsAcrossRestartsWithWrongClock(t *testing.T) {
	n := startSoleMember(t)
	// This row shows that a downtime still counts, and that a scan has run.
	n.requireSuccess("PUT", "bookings", "brief", "v", "TTL", "1")
	n.restartWithWallOffset(2*time.Hour, func() { time.Sleep(time.Second) })
	n.waitForExpiry("brief")
	require.True(t, n.hasKey("hold"))
	logPath := n.restartWithWallOffset(2*time.Hour, func() {})
	requireLogLine(t, logPath, `level=WARN msg="the wall clock has stepped .* step=(2h0m0|1h59m59)`)
	n.waitForMetric("quorate_clock_uncertainty_seconds", 7199)

	n.restartWithWallOffset(-2*time.Hour, func() {})
	n.requireSuccess("PUT", "bookings", "later", "v", "TTL", "3600")
	n.restartWithWallOffset(0, func() {})
	n.requireSuccess("PUT", "bookings", "brief", "v", "TTL", "1")
	n.waitForExpiry("brief")
	require.True(t, n.hasKey("hold"))
	require.True(t, n.hasKey("later"))
}

func TestSoleMemberWithoutClockAnchorLogsWhyRowsExpire(t *testing.T) {
	for name, content := range map[string]string{
		"empty":        "",
		"damaged":      `00000000 {"BootID":"other","BootUnixMicros":1}`,
		"earlier boot": `09a17de3 {"BootID":"other","BootUnixMicros":1}`,
	} {
		t.Run(name, func(t *testing.T) {
			n := startSoleMember(t)
			logPath := n.restartWithWallOffset(2*time.Hour, func() {
				path := filepath.Join(n.options.DataDirectory, "current", "clock")
				require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
			})
			n.waitForExpiry("hold")
			requireLogLine(t, logPath, `level=WARN msg=".*rows expire by its wall clock.* downtime=2h0m`)
		})
	}
}
