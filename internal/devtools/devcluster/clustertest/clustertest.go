// Package clustertest starts development clusters in tests.
package clustertest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

const maxLogTailBytes = 4 << 10

var executable string

// RunTests builds quorate and the further programs of cmd/, runs the tests and returns their exit code. Call it from
// TestMain.
func RunTests(m *testing.M, programs ...string) int {
	directory, err := os.MkdirTemp("", "quorate-test-")
	if err == nil {
		defer os.RemoveAll(directory)
		executable = filepath.Join(directory, "quorate")
		arguments := []string{"build", "-buildvcs=false", "-o", directory}
		for _, program := range append(programs, "quorate") {
			arguments = append(arguments, "github.com/tervola/quorate/cmd/"+program)
		}
		build := exec.CommandContext(context.Background(), "go", arguments...)
		build.Stderr = os.Stderr
		err = errors.Join(build.Run(), os.Setenv(stateVariable, filepath.Join(directory, "state")))
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "build quorate:", err)
		return 1
	}
	return m.Run()
}

// stateVariable names the directory in which backup and archive record mount points. Its default is in the user's home.
const stateVariable = "XDG_STATE_HOME"

// GetStateAssignment returns the entry that keeps a command out of the user's home directory. A command needs it if it
// does not inherit the environment of RunTests.
func GetStateAssignment() string { return stateVariable + "=" + os.Getenv(stateVariable) }

// GetExecutable returns the binary that RunTests has built.
func GetExecutable() string { return executable }

// GetProgram returns a further program that RunTests has built.
func GetProgram(name string) string { return filepath.Join(filepath.Dir(executable), name) }

// BuildTestRelease returns a binary of api.TestRelease.
func BuildTestRelease(t testing.TB) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "quorate")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-o", path,
		"-ldflags=-X github.com/tervola/quorate/internal/api.testBuild=true",
		"github.com/tervola/quorate/cmd/quorate").CombinedOutput()
	require.NoError(t, err, "%s", output)
	return path
}

// StartCluster starts a cluster that is closed when the test ends. By default it uses free ports and a
// temporary directory. If the test fails, the end of each node's log is printed.
func StartCluster(t testing.TB, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	require.NotEmpty(t, executable, "TestMain must call clustertest.RunTests")
	if options.Directory == "" {
		options.Directory = t.TempDir()
	}
	options.Executable, options.Logger = cmp.Or(options.Executable, executable), slog.New(slog.NewTextHandler(t.Output(),
		nil))
	// Tests address the leader by name, and a starved machine could otherwise move it.
	defaults := []string{"disk_reserve=16MiB", "gc_headroom=32MiB", "auto_handover=false"}
	options.Settings = append(defaults, options.Settings...)
	cluster, err := devcluster.Start(t.Context(), options)
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, node := range cluster.GetManifest().Nodes {
			if log, _ := os.ReadFile(node.LogFile); t.Failed() {
				t.Logf("log of %s:\n%s", node.Name, log[max(0, len(log)-maxLogTailBytes):])
			}
		}
		require.NoError(t, cluster.Close())
	})
	return cluster
}

// NewClient returns a client that is closed when the test ends.
func NewClient(t testing.TB, options client.Options) *client.Client {
	t.Helper()
	database, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(database.Close)
	return database
}
