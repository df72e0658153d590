// Package recovery_test uses the command line to archive, back up and restore clusters of real processes.
package recovery_test

import (
	"context"
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

const testTimeout, pollInterval = time.Minute, 50 * time.Millisecond

func TestMain(m *testing.M) { os.Exit(clustertest.RunTests(m)) }

// operator runs commands against the nodes at addresses.
type operator struct {
	t         *testing.T
	addresses []string
}

func startCluster(t *testing.T, settings ...string) (*devcluster.Cluster, operator) {
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=1,b=1,c=1", NoWitness: true, Settings: settings})
	return cluster, selectNodes(t, cluster, func(string) bool { return true })
}

func selectNodes(t *testing.T, cluster *devcluster.Cluster, isSelected func(name string) bool) operator {
	selected := operator{t: t}
	for _, node := range cluster.GetManifest().GetDataNodes() {
		if isSelected(node.Name) {
			selected.addresses = append(selected.addresses, node.ClientAddress)
		}
	}
	return selected
}

func (o operator) newCommand(ctx context.Context, arguments []string) *exec.Cmd {
	command := exec.CommandContext(ctx, clustertest.GetExecutable(), arguments...)
	command.Env = append(os.Environ(), "QUORATE_ADDR="+strings.Join(o.addresses, ","))
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	return command
}

func (o operator) runCommand(arguments ...string) string {
	o.t.Helper()
	command := o.newCommand(o.t.Context(), arguments)
	command.Stderr = o.t.Output()
	output, err := command.Output()
	require.NoError(o.t, err, arguments)
	return string(output)
}

// requireFailure returns the output of a command that must fail with expectedMessage.
func (o operator) requireFailure(expectedMessage string, arguments ...string) string {
	o.t.Helper()
	ctx, cancel := context.WithTimeout(o.t.Context(), testTimeout)
	defer cancel()
	output, err := o.newCommand(ctx, arguments).CombinedOutput()
	require.Error(o.t, err, arguments)
	require.Contains(o.t, string(output), expectedMessage)
	return string(output)
}

func (o operator) waitForSuccess(arguments ...string) {
	o.t.Helper()
	isSuccessful := func() bool { return o.newCommand(o.t.Context(), arguments).Run() == nil }
	require.Eventually(o.t, isSuccessful, testTimeout, pollInterval, arguments)
}

// startCommand returns a function that sends a signal and waits for the exit.
func (o operator) startCommand(arguments ...string) (stop func(os.Signal) error) {
	command := o.newCommand(o.t.Context(), arguments)
	command.Stderr = o.t.Output()
	require.NoError(o.t, command.Start())
	o.t.Cleanup(func() { _ = command.Wait() })
	return func(signal os.Signal) error {
		require.NoError(o.t, command.Process.Signal(signal))
		return command.Wait()
	}
}

// getField returns a text field of a command's JSON.
func (o operator) getField(name string, arguments ...string) string {
	o.t.Helper()
	var fields map[string]any
	require.NoError(o.t, json.Unmarshal([]byte(o.runCommand(append(arguments, "--json")...)), &fields))
	return fields[name].(string)
}

// restoreCluster runs `quorate dev` with flags.
func (o operator) restoreCluster(flags ...string) operator {
	directory := o.t.TempDir()
	arguments := []string{
		"dev", "--dir", directory, "--base-port=0", "--groups=x=1", "--no-witness", "--set=disk_reserve=16MiB",
	}
	o.startCommand(append(arguments, flags...)...)
	var manifest devcluster.Manifest
	require.Eventually(o.t, func() bool {
		var err error
		manifest, err = devcluster.ReadManifest(directory)
		return err == nil
	}, testTimeout, pollInterval)
	return operator{o.t, []string{manifest.Nodes[0].ClientAddress}}
}

func (o operator) listLosses() []client.Loss {
	connected, err := client.New(client.Options{Addresses: o.addresses})
	require.NoError(o.t, err)
	defer connected.Close()
	losses, err := connected.ListLosses(o.t.Context())
	require.NoError(o.t, err)
	return losses
}

func (o operator) requireLost(positionText string) {
	o.t.Helper()
	o.requireFailure("LOST", "await", positionText)
	var position client.Position
	require.NoError(o.t, position.UnmarshalText([]byte(positionText)))
	losses := o.listLosses()
	require.True(o.t, slices.ContainsFunc(losses, func(loss client.Loss) bool {
		return loss.Epoch == position.Epoch && loss.AfterIndex < position.Index
	}), losses)
}
