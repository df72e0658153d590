// Package upgrade_test moves real processes between this release and its test build, under the fault suite's workload.
package upgrade_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
	"github.com/tervola/quorate/internal/verify/faultsuite"
	"github.com/tervola/quorate/internal/verify/historycheck"
)

const waitTimeout, pollInterval = time.Minute, 20 * time.Millisecond

var currentVersion, nextVersion = api.GetRelease().Version, api.TestRelease.Version

func TestMain(m *testing.M) { os.Exit(clustertest.RunTests(m)) }

type fixture struct {
	*faultsuite.Run
	t       *testing.T
	cluster *devcluster.Cluster
	// installedPath is the symbolic link through which the cluster starts its processes.
	installedPath string
	binaries      map[string]string
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{t: t, installedPath: filepath.Join(t.TempDir(), "quorate")}
	f.binaries = map[string]string{
		currentVersion: clustertest.GetExecutable(), nextVersion: clustertest.BuildTestRelease(t),
	}
	f.installRelease(currentVersion)
	f.cluster = clustertest.StartCluster(t, devcluster.Options{Executable: f.installedPath, Groups: "a=3", RouterCount: 2})
	var err error
	f.Run, err = faultsuite.Start(t.Context(), faultsuite.Options{
		Cluster: f.cluster, HistoryDirectory: t.TempDir(), Seed: 1, WriteRate: 400, ConnectionCount: 56, PipelineDepth: 2,
		RecoveryTimeout: waitTimeout,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.Close()) })
	return f
}

func (f *fixture) installRelease(version string) {
	require.NoError(f.t, os.RemoveAll(f.installedPath))
	require.NoError(f.t, os.Symlink(f.binaries[version], f.installedPath))
}

func (f *fixture) restartNodes(version string, names ...string) {
	f.installRelease(version)
	for _, name := range names {
		require.NoError(f.t, f.InjectFault("stop", []string{name}))
		require.NoError(f.t, f.InjectFault("start", []string{name}))
		_, err := f.WaitForStatus(f.t.Context(), func(status *client.Status) error {
			for _, node := range status.Nodes {
				if node.Name == name && node.Version != version {
					return fmt.Errorf("node %s has version %q, expected %s", name, node.Version, version)
				}
			}
			return nil
		})
		require.NoError(f.t, err)
		f.waitUntilHealthy()
	}
}

func (f *fixture) replaceRouters(version string, names ...string) {
	f.installRelease(version)
	require.NoError(f.t, f.cluster.InjectFault(append([]string{"replace"}, names...)...))
}

// waitUntilHealthy also waits for the workload, so that each combination of releases serves some of it.
func (f *fixture) waitUntilHealthy() {
	_, err := f.WaitUntilHealthy(f.t.Context())
	require.NoError(f.t, err)
	target := f.GetReceiptCount() + 100
	require.Eventually(f.t, func() bool { return f.GetReceiptCount() >= target }, waitTimeout, pollInterval)
}

func (f *fixture) runUpgradeCommand(subcommand string) (status client.UpgradeStatus, err error) {
	address := f.cluster.GetManifest().Nodes[0].ClientAddress
	output, err := exec.CommandContext(f.t.Context(), f.binaries[currentVersion], "upgrade", subcommand, "--json",
		"--addr", address).CombinedOutput()
	if err != nil {
		return status, fmt.Errorf("%w: %s", err, output)
	}
	return status, json.Unmarshal(output, &status)
}

func (f *fixture) waitForState(expected string) {
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		status, err := f.runUpgradeCommand("status")
		require.NoError(t, err)
		assert.Equal(t, expected, status.State, status)
	}, waitTimeout, pollInterval)
}

// addThroughRouter increments a counter over one connection until ctx ends. It fails at any error or wrong sum.
func addThroughRouter(ctx context.Context, router devcluster.Router) error {
	connection, err := new(net.Dialer).DialContext(ctx, "tcp", router.ClientAddress)
	if err != nil {
		return err
	}
	defer connection.Close()
	reader := resp.NewReader(connection, 4096)
	for count := 1; sleep.For(ctx, 2*time.Millisecond); count++ {
		_ = connection.SetDeadline(time.Now().Add(waitTimeout)) // The write fails too if the connection has ended.
		commands := resp.AppendCommand(nil, "ADD", "sailings", router.Name, "1", "SCOPE", "strict", "ID",
			fmt.Sprint(router.Name, "-", count))
		if _, err := connection.Write(resp.AppendCommand(commands, "GET", "sailings", router.Name)); err != nil {
			return err
		}
		var reply resp.Value
		for range 2 {
			if reply, err = reader.ReadValue(); err != nil || reply.Type == resp.TypeError {
				return fmt.Errorf("%s answered command %d with %q (read error: %s)", router.Name, count, reply.GetText(),
					fmt.Sprint(err))
			}
		}
		if sum := reply.GetField("value").GetText(); sum != strconv.Itoa(count) {
			return fmt.Errorf("the counter of %s is %q after %d increments", router.Name, sum, count)
		}
	}
	return nil
}

func TestUpgradeGoesForwardBackAndForwardUnderLoad(t *testing.T) {
	f := startFixture(t)
	var routedClients errgroup.Group
	loadContext, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	for _, router := range f.cluster.GetManifest().Routers {
		routedClients.Go(func() error { return addThroughRouter(loadContext, router) })
	}

	f.replaceRouters(nextVersion, "r1")
	f.restartNodes(nextVersion, "a1", "a2", "a3")
	_, err := f.runUpgradeCommand("finalize")
	require.ErrorContains(t, err, "node w1 runs release "+currentVersion)
	f.restartNodes(nextVersion, "w1")
	_, err = f.runUpgradeCommand("finalize")
	require.ErrorContains(t, err, "a router at 127.0.0.1 runs release "+currentVersion)
	f.replaceRouters(nextVersion, "r2")
	f.waitForState(api.UpgradeReady)

	f.restartNodes(currentVersion, "w1", "a3", "a2", "a1")
	f.replaceRouters(currentVersion, "r1", "r2")
	f.waitForState(api.UpgradeFinalized)

	f.restartNodes(nextVersion, "a2", "w1", "a1", "a3")
	f.replaceRouters(nextVersion, "r1", "r2")
	f.waitForState(api.UpgradeReady)
	for range 2 {
		status, err := f.runUpgradeCommand("finalize")
		require.NoError(t, err)
		require.Equal(t, api.TestClusterVersion, status.ClusterVersion)
	}
	f.waitUntilHealthy()
	f.requireNodeRefusesToStart("a2")
	f.restartNodes(nextVersion, "a2")
	stopLoad()
	require.NoError(t, routedClients.Wait())
	f.requireRouterIsRefused("r2")

	f.waitUntilHealthy()
	report, err := f.Finish(t.Context())
	require.NoError(t, err)
	assert.Empty(t, report.ListViolations())
	assert.Empty(t, report.Losses)
	assert.Positive(t, report.PromiseResults[historycheck.Serializable].CheckCount)
}

// requireNodeRefusesToStart starts the earlier release on the node's own files, and then on an empty directory.
func (f *fixture) requireNodeRefusesToStart(name string) {
	require.NoError(f.t, f.InjectFault("stop", []string{name}))
	dataDirectory := filepath.Join(filepath.Dir(f.cluster.GetConfigPath()), name)
	readControlFiles := func() (contents []string) {
		paths, _ := filepath.Glob(filepath.Join(dataDirectory, "current", "control", "*"))
		require.NotEmpty(f.t, paths)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(f.t, err)
			contents = append(contents, string(content))
		}
		return contents
	}
	before := readControlFiles()
	for directory, expected := range map[string]string{
		dataDirectory: fmt.Sprint("has format version ", api.TestClusterVersion),
		f.t.TempDir(): fmt.Sprint("finalized at cluster version ", api.TestClusterVersion),
	} {
		ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
		output, err := exec.CommandContext(ctx, f.binaries[currentVersion],
			"serve", "--config", f.cluster.GetConfigPath(), "--node", name, "--data-dir", directory).CombinedOutput()
		cancel()
		require.Error(f.t, err)
		require.Contains(f.t, string(output), expected)
	}
	require.True(f.t, assert.ObjectsAreEqual(before, readControlFiles()), "the control files have changed")
}

func (f *fixture) requireRouterIsRefused(name string) {
	f.installRelease(currentVersion)
	require.NoError(f.t, f.cluster.InjectFault("stop", name))
	require.NoError(f.t, f.cluster.InjectFault("start", name))
	routers := f.cluster.GetManifest().Routers
	require.EventuallyWithT(f.t, func(t *assert.CollectT) {
		response, err := http.Get("http://" + routers[len(routers)-1].HTTPAddress + "/readyz")
		require.NoError(t, err)
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		assert.Contains(t, string(body), "install the newer release")
	}, waitTimeout, pollInterval)
	f.installRelease(nextVersion)
	require.NoError(f.t, f.cluster.InjectFault("stop", name))
	require.NoError(f.t, f.cluster.InjectFault("start", name))
}
