package devcluster_test

import (
	"crypto/rand"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
	"github.com/tervola/quorate/internal/node/datadir"
)

const (
	testTimeout  = 60 * time.Second
	pollInterval = 20 * time.Millisecond
)

func TestMain(m *testing.M) { os.Exit(clustertest.RunTests(m)) }

func runCommand(t *testing.T, node devcluster.Node, arguments ...string) resp.Value {
	t.Helper()
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", node.ClientAddress)
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	_, err = connection.Write(resp.AppendCommand(nil, arguments...))
	require.NoError(t, err)
	reply, err := resp.NewReader(connection, 4096).ReadValue()
	require.NoError(t, err)
	return reply
}

// measureWriteToAll repeats a write until every node confirms it, and returns the duration of that attempt.
func measureWriteToAll(t *testing.T, node devcluster.Node, value string) (duration time.Duration) {
	t.Helper()
	require.Eventually(t, func() bool {
		start := time.Now()
		reply := runCommand(t, node, "PUT", "bookings", "key", value, "SCOPE", "all")
		duration = time.Since(start)
		return reply.GetField("rule").GetText() == "ALL CLUSTER"
	}, testTimeout, pollInterval)
	return duration
}

func TestFaultsTakeEffectAndEnd(t *testing.T) {
	directory := t.TempDir()
	cluster := clustertest.StartCluster(t, devcluster.Options{Directory: directory, Groups: "a=2,b=1"})
	a1 := cluster.GetManifest().Nodes[0]
	injectFault := func(command string) {
		require.NoError(t, devcluster.SendFault(t.Context(), directory, strings.Fields(command)...))
		manifest, err := devcluster.ReadManifest(directory)
		require.NoError(t, err)
		require.Equal(t, cluster.GetManifest(), manifest)
	}
	for _, commands := range [][2]string{
		{"pause b1", "resume b1"}, {"freeze b1", "resume b1"}, {"kill b1", "start b1"}, {"wipe b1", "start b1"},
		{"flip-last-record b1", "start b1"},
		{"partition b1", "heal"}, {"partition b1 --one-way", "heal"}, {"loss b1 100%", "loss b1 5%"},
	} {
		injectFault(commands[0])
		reply := runCommand(t, a1, "PUT", "bookings", "key", "value", "SCOPE", "ALL CLUSTER ABORT ON (timeout=200ms)")
		require.Equal(t, resp.TypeError, reply.Type, commands[0])
		injectFault(commands[1])
		measureWriteToAll(t, a1, "value")
	}
	for _, command := range []string{"delay b1 80ms", "slow-disk b1 80ms", "bandwidth b1 1MB"} {
		injectFault("heal")
		injectFault(command)
		incompressible := make([]byte, 200<<10)
		_, _ = rand.Read(incompressible)
		measureWriteToAll(t, a1, "value")
		require.GreaterOrEqual(t, measureWriteToAll(t, a1, string(incompressible)), 80*time.Millisecond, command)
	}
}

func TestGroupRoundTripAndReopening(t *testing.T) {
	options := devcluster.Options{Directory: t.TempDir(), Groups: "a=1,b=1", GroupRoundTrip: 60 * time.Millisecond}
	cluster := clustertest.StartCluster(t, options)
	require.GreaterOrEqual(t, measureWriteToAll(t, cluster.GetManifest().Nodes[0], "kept"), options.GroupRoundTrip)
	_, err := devcluster.Start(t.Context(), options)
	require.ErrorContains(t, err, "another `quorate dev` may be running")
	require.NoError(t, cluster.Close())
	require.NoFileExists(t, filepath.Join(options.Directory, "cluster.json"))

	options.Groups = "a=3"
	_, err = devcluster.Start(t.Context(), options)
	require.ErrorContains(t, err, "other groups")

	cluster = clustertest.StartCluster(t, devcluster.Options{Directory: options.Directory, NoProxy: true})
	require.Equal(t, "kept",
		runCommand(t, cluster.GetManifest().Nodes[1], "GET", "bookings", "key").GetField("value").GetText())
	for command, expected := range map[string]string{
		"explode a1": "unknown action", "kill a1 z9": `unknown node "z9"`, "wipe ..": "unknown node",
		"kill":     "expected one or more of a1, b1, w1",
		"delay a1": "needs a node and a value", "delay a1 30": "invalid delay", "loss a1 NaN": "invalid loss",
		"bandwidth a1 0": "invalid bandwidth",
		"delay a1 1ms":   "--no-proxy", "partition a1": "--no-proxy", "heal a1": "no arguments",
		"flip-bit": "needs a node", "clock-behind a1 -1h": "invalid clock offset",
		"truncate z9": "unknown node", "mount b1": "needs an earlier unmount",
	} {
		require.ErrorContains(t, cluster.InjectFault(strings.Fields(command)...), expected)
	}
	require.NotZero(t, cluster.GetManifest().Nodes[0].PID)
}

func TestInvalidOptionsNameTheCause(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	for expected, options := range map[string]devcluster.Options{
		"choose another --base-port": {BasePort: listener.Addr().(*net.TCPAddr).Port - 400},
		"the base port is 65500":     {BasePort: 65500},
		`invalid group "a=0"`:        {Groups: "a=0"},
		"invalid node name":          {Groups: "../a=1"},
		"already exists":             {Groups: "w=1"},
		`unknown key "cache"`:        {Settings: []string{"cache=1GiB"}},
		"--no-proxy":                 {NoProxy: true, GroupRoundTrip: time.Millisecond},
		"unknown flag --missing":     {Groups: "a=1", ServeArguments: []string{"--missing"}},
	} {
		options.Directory = t.TempDir()
		options.Executable = clustertest.GetExecutable()
		_, err := devcluster.Start(t.Context(), options)
		require.ErrorContains(t, err, expected)
	}
}

func TestNodesEndWithTheDevCommand(t *testing.T) {
	directory := t.TempDir()
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		command := exec.CommandContext(t.Context(), clustertest.GetExecutable(), "dev", "--dir", directory, "--base-port",
			"0", "--groups", "a=2")
		require.NoError(t, command.Start())
		var manifest devcluster.Manifest
		require.Eventually(t, func() bool {
			manifest, _ = devcluster.ReadManifest(directory)
			return len(manifest.Nodes) == 3
		}, testTimeout, pollInterval)
		require.NoError(t, exec.CommandContext(t.Context(), clustertest.GetExecutable(), "fault", "--dir", directory, "pause",
			"a2").Run())
		require.NoError(t, command.Process.Signal(signal))
		require.Equal(t, signal == syscall.SIGTERM, command.Wait() == nil)
		for _, node := range manifest.Nodes {
			require.Eventually(t, func() bool {
				lock, err := datadir.Lock(node.DataDirectory)
				return err == nil && lock.Close() == nil
			}, testTimeout, pollInterval, "%s after %s", node.Name, signal)
		}
	}
}
