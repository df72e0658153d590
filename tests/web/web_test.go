//go:build web

// Package web_test needs the tools that its script, run, installs.
package web_test

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

func TestMain(m *testing.M) { os.Exit(clustertest.RunTests(m)) }

func runProgram(t *testing.T, name string, arguments ...string) string {
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return string(output)
}

func TestTypeScriptExample(t *testing.T) {
	node := clustertest.StartCluster(t, devcluster.Options{Groups: "a=2"}).GetManifest().Nodes[0]
	output := runProgram(t, "npm", "start", "--prefix", "../../examples/booking-typescript", "--", node.ClientAddress)
	require.Regexp(t, `booked at \d+:\d+ under \w+ CLUSTER, capacity now 0`, output)
	require.Contains(t, output, "3 bookings, remaining capacity 0")
}

func TestDashboard(t *testing.T) {
	directory := t.TempDir()
	clustertest.StartCluster(t, devcluster.Options{Directory: directory, ReadReplicas: "dr=1"})
	runProgram(t, "node", "dashboard.js", clustertest.GetExecutable(), directory)
}
