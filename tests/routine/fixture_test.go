// Package routine_test runs an operator's routine procedures on real processes.
package routine_test

import (
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/base/loopback/loopbacktest"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
	"github.com/tervola/quorate/internal/node/config"
)

func TestMain(m *testing.M) { os.Exit(clustertest.RunTests(m)) }

// fixture is the nodes a1, a2 and a3 with TLS. Commands run in directory as the user admin.
type fixture struct {
	t                                *testing.T
	directory                        string
	routerAddress, routerHTTPAddress string
	nodes                            []config.Node
	processes                        map[string]*exec.Cmd
}

func startFixture(t *testing.T) *fixture {
	f := &fixture{t: t, directory: t.TempDir(), processes: map[string]*exec.Cmd{}}
	f.routerAddress = loopbacktest.ReserveAddress(t)
	f.routerHTTPAddress = loopbacktest.ReserveAddress(t)
	for _, name := range []string{"a1", "a2", "a3"} {
		f.nodes = append(f.nodes, config.Node{
			Name: name, Group: "a", PeerAddress: loopbacktest.ReserveAddress(t),
			ClientAddress: loopbacktest.ReserveAddress(t), HTTPAddress: loopbacktest.ReserveAddress(t),
		})
	}
	cluster := config.Config{
		TLS:   &config.TLS{CA: "tls/ca.crt", Certificate: "tls/{node}.crt", Key: "tls/{node}.key"},
		Nodes: f.nodes, Tuning: config.NewDefaultTuning(),
	}
	text, err := cluster.Encode()
	require.NoError(t, err)
	f.writeFile("cluster.toml", string(text))
	f.generateCertificates("tls")
	for _, node := range f.nodes {
		f.startNode(node.Name)
	}
	f.runCommand("", "init", "--config", "cluster.toml")
	return f
}

func (f *fixture) generateCertificates(outputDirectory string) {
	routerHost, _, err := net.SplitHostPort(f.routerAddress)
	require.NoError(f.t, err)
	f.runCommand("", "certs", "--config", "cluster.toml", "--output", outputDirectory, "--router", routerHost)
}

func (f *fixture) newCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(f.t.Context(), clustertest.GetExecutable(), arguments...)
	command.Dir = f.directory
	command.Env = []string{
		"QUORATE_CA=tls/ca.crt", "QUORATE_USER=admin", "QUORATE_PASSWORD=first", "QUORATE_ADDR=" + f.nodes[0].ClientAddress,
		clustertest.GetStateAssignment(),
	}
	return command
}

func (f *fixture) tryCommand(input string, arguments ...string) (output string, err error) {
	command := f.newCommand(arguments...)
	command.Stdin = strings.NewReader(input)
	data, err := command.CombinedOutput()
	return string(data), err
}

func (f *fixture) runCommand(input string, arguments ...string) {
	f.t.Helper()
	output, err := f.tryCommand(input, arguments...)
	require.NoError(f.t, err, output)
}

func (f *fixture) requireFailure(expectedMessage, input string, arguments ...string) {
	f.t.Helper()
	output, err := f.tryCommand(input, arguments...)
	require.Error(f.t, err, output)
	require.Contains(f.t, output, expectedMessage)
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(20 * time.Millisecond) {
		require.True(f.t, time.Now().Before(deadline), "timed out waiting for %s", description)
	}
}

func (f *fixture) waitForSuccess(arguments ...string) {
	f.t.Helper()
	f.waitUntil(strings.Join(arguments, " "), func() bool {
		_, err := f.tryCommand("", arguments...)
		return err == nil
	})
}

// startProcess sends the process's log to NAME.log.
func (f *fixture) startProcess(name string, arguments ...string) {
	log, err := os.Create(filepath.Join(f.directory, name+".log"))
	require.NoError(f.t, err)
	defer log.Close()
	process := f.newCommand(append(arguments, "--supervised")...)
	process.Stderr = log
	_, err = process.StdinPipe()
	require.NoError(f.t, err)
	require.NoError(f.t, process.Start())
	f.t.Cleanup(func() { _ = process.Wait() })
	f.processes[name] = process
}

func (f *fixture) startNode(name string) {
	f.startProcess(name, "serve", "--config", "cluster.toml", "--node", name, "--data-dir", name, "--set",
		"disk_reserve=16MiB")
}

func (f *fixture) startRouter() {
	f.startProcess("router", "router", "--listen", f.routerAddress, "--http", f.routerHTTPAddress,
		"--certificate", "tls/router.crt", "--key", "tls/router.key")
}

func (f *fixture) stopNode(name string) {
	require.NoError(f.t, f.processes[name].Process.Signal(syscall.SIGTERM))
	require.NoError(f.t, f.processes[name].Wait())
}

// sendHangups signals every process, and waits until each has logged expectedMessage once more.
func (f *fixture) sendHangups(expectedMessage string) {
	f.t.Helper()
	for name, process := range f.processes {
		previousCount := strings.Count(f.readFile(name+".log"), expectedMessage)
		require.NoError(f.t, process.Process.Signal(syscall.SIGHUP))
		f.waitUntil(expectedMessage, func() bool {
			return strings.Count(f.readFile(name+".log"), expectedMessage) > previousCount
		})
	}
}

func (f *fixture) readFile(name string) string {
	data, err := os.ReadFile(filepath.Join(f.directory, name))
	require.NoError(f.t, err)
	return string(data)
}

func (f *fixture) writeFile(name, text string) {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.directory, name), []byte(text), 0o600))
}

// getMetric returns a metric of a1, or of the router if its name says so.
func (f *fixture) getMetric(name string) float64 {
	address := f.nodes[0].HTTPAddress
	if strings.HasPrefix(name, "quorate_router_") {
		address = f.routerHTTPAddress
	}
	trust, err := client.LoadTLS(filepath.Join(f.directory, "tls/ca.crt"))
	require.NoError(f.t, err)
	httpClient := http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}}
	response, err := httpClient.Get("https://" + address + "/metrics")
	require.NoError(f.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	match := regexp.MustCompile(`(?m)^` + name + ` (.*)$`).FindSubmatch(body)
	require.NotNil(f.t, match, name)
	value, err := strconv.ParseFloat(string(match[1]), 64)
	require.NoError(f.t, err)
	return value
}
