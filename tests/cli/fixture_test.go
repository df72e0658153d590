// Package cli_test uses the command line and the Go client on clusters of real processes.
package cli_test

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

const (
	testTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond
)

func TestMain(m *testing.M) { os.Exit(clustertest.RunTests(m)) }

// shell runs the quorate binary with a fixed environment and standard input.
type shell struct {
	t           *testing.T
	environment []string
	input       string
}

func (s shell) withInput(input string) shell {
	s.input = input
	return s
}

func (s shell) withEnvironment(variables ...string) shell {
	s.environment = slices.Concat(s.environment, variables)
	return s
}

func (s shell) tryCommand(arguments ...string) (output, diagnostics string, err error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), testTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, clustertest.GetExecutable(), arguments...)
	var stdout, stderr strings.Builder
	command.Env = s.withEnvironment(clustertest.GetStateAssignment()).environment
	command.Stdin = strings.NewReader(s.input)
	command.Stdout = &stdout
	command.Stderr = &stderr
	err = command.Run()
	return stdout.String(), stderr.String(), err
}

func (s shell) runCommand(arguments ...string) string {
	s.t.Helper()
	output, diagnostics, err := s.tryCommand(arguments...)
	require.NoError(s.t, err, "%q: %s%s", arguments, output, diagnostics)
	return output
}

// requireFailure returns the output of a command that must fail with expectedMessage.
func (s shell) requireFailure(expectedMessage string, arguments ...string) string {
	s.t.Helper()
	output, diagnostics, err := s.tryCommand(arguments...)
	require.Error(s.t, err, "%q: %s", arguments, output)
	require.Contains(s.t, diagnostics, expectedMessage)
	return output
}

// switchLeader repeats a switchover whose target was starved of CPU during the election.
func (s shell) switchLeader(name string) (leadership client.Leadership) {
	s.t.Helper()
	waitUntil(s.t, func() bool {
		output, diagnostics, err := s.tryCommand("switchover", name, "--json")
		if strings.Contains(diagnostics, "was not ready in time") {
			return false
		}
		require.NoError(s.t, err, diagnostics)
		require.NoError(s.t, json.Unmarshal([]byte(output), &leadership))
		return true
	})
	return leadership
}

func runJSON[Result any](s shell, arguments ...string) (result Result) {
	s.t.Helper()
	require.NoError(s.t, json.Unmarshal([]byte(s.runCommand(append(arguments, "--json")...)), &result))
	return result
}

func (s shell) waitForStatus(condition func(client.Status) bool) (status client.Status) {
	s.t.Helper()
	waitUntil(s.t, func() bool {
		status = runJSON[client.Status](s, "status")
		return condition(status)
	})
	return status
}

// waitUntil polls on the test's goroutine, so condition may use require.
func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "the condition did not hold within %v", testTimeout)
	}
}

type testCluster struct {
	shell
	cluster  *devcluster.Cluster
	database *client.Client
	// addresses holds the client addresses of a1, a2 and a3.
	addresses []string
}

// startCluster starts the data nodes a1, a2 and a3, of which a1 leads. The lease is long enough for a
// test to write through a leader that it has just partitioned.
func startCluster(t *testing.T, settings ...string) *testCluster {
	t.Parallel()
	settings = append(settings, "lease=1s")
	c := &testCluster{
		cluster: clustertest.StartCluster(t, devcluster.Options{Groups: "a=3", NoWitness: true, Settings: settings}),
	}
	for _, node := range c.cluster.GetManifest().GetDataNodes() {
		c.addresses = append(c.addresses, node.ClientAddress)
	}
	c.shell = shell{t: t, environment: []string{"QUORATE_ADDR=" + strings.Join(c.addresses, ",")}}
	c.database = newClient(t, client.Options{Addresses: c.addresses})
	c.waitForStatus(isEveryNodeStreaming)
	c.switchLeader("a1")
	return c
}

func isEveryNodeStreaming(status client.Status) bool {
	return !slices.ContainsFunc(status.Nodes, func(node client.NodeStatus) bool {
		return (node.State != "leader" && node.State != "streaming") || node.Membership != ""
	})
}

func newClient(t *testing.T, options client.Options) *client.Client {
	database, err := client.New(options)
	require.NoError(t, err)
	t.Cleanup(database.Close)
	return database
}

func (c *testCluster) injectFault(arguments ...string) {
	c.t.Helper()
	require.NoError(c.t, c.cluster.InjectFault(arguments...))
}

// runUnderLoad runs each step while concurrent writers increment sailings/counter. Every write must
// succeed, and take effect exactly once. It returns the number of writes.
func runUnderLoad(t *testing.T, database *client.Client, scope string, steps ...func()) int {
	var writers sync.WaitGroup
	var writeCount atomic.Int64
	var isStopping atomic.Bool
	stopWriters := func() { isStopping.Store(true); writers.Wait() }
	defer stopWriters()
	for range 8 {
		writers.Go(func() {
			for err := error(nil); !isStopping.Load() && err == nil; writeCount.Add(1) {
				_, err = database.Commit(t.Context(), client.WriteOptions{Scope: scope}, client.Add("sailings", "counter", 1))
				assert.NoError(t, err)
			}
		})
	}
	for _, step := range append(steps, stopWriters) {
		target := writeCount.Load() + 100
		waitUntil(t, func() bool { return writeCount.Load() >= target || t.Failed() })
		step()
	}
	counter, err := database.Get(t.Context(), "sailings", "counter", client.ReadOptions{})
	total, parseErr := strconv.Atoi(string(counter.Value))
	require.NoError(t, errors.Join(err, parseErr))
	require.EqualValues(t, writeCount.Load(), total)
	return total
}
