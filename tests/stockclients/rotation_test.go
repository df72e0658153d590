package stockclients

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// tlsCluster is the nodes a1, a2 and a3 and a router, on a loopback address of their own, so free ports stay free.
type tlsCluster struct {
	t               *testing.T
	directory, host string
	processes       map[string]*exec.Cmd
	listeners       map[string]net.Listener
}

func startTLSCluster(t *testing.T) *tlsCluster {
	c := &tlsCluster{t: t, directory: t.TempDir(), processes: map[string]*exec.Cmd{}, listeners: map[string]net.Listener{}}
	c.host = fmt.Sprintf("127.%d.%d.%d", 1+rand.N(254), rand.N(256), 1+rand.N(254))
	config := "[tls]\nca = 'tls/ca.crt'\ncertificate = 'tls/{node}.crt'\nkey = 'tls/{node}.key'\n"
	names := []string{"a1", "a2", "a3"}
	for _, name := range names {
		config += fmt.Sprintf("[[node]]\nname = %q\ngroup = 'a'\nclient_address = %q\nhttp_address = %q\npeer_address = %q\n",
			name, c.getAddress(name), c.getAddress(name+" http"), c.getAddress(name+" peer"))
	}
	c.getAddress("router")
	for _, listener := range c.listeners {
		require.NoError(t, listener.Close())
	}
	c.writeFile("cluster.toml", config)
	c.generateCertificates("tls")
	for _, name := range names {
		c.startNode(name)
	}
	c.runCommand("", "init", "--config", "cluster.toml")
	c.runCommand("", "table", "create", "sailings")
	c.runCommand("first", "user", "create", "app", "--right", "sailings=write")
	c.startRouter()
	return c
}

// getAddress selects a port at the first call for name.
func (c *tlsCluster) getAddress(name string) string {
	if c.listeners[name] == nil {
		listener, err := new(net.ListenConfig).Listen(c.t.Context(), "tcp", c.host+":0")
		require.NoError(c.t, err)
		c.listeners[name] = listener
	}
	return c.listeners[name].Addr().String()
}

func (c *tlsCluster) readFile(name string) string {
	data, err := os.ReadFile(filepath.Join(c.directory, name))
	require.NoError(c.t, err)
	return string(data)
}

func (c *tlsCluster) writeFile(name, text string) {
	require.NoError(c.t, os.WriteFile(filepath.Join(c.directory, name), []byte(text), 0o600))
}

func (c *tlsCluster) newCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(c.t.Context(), filepath.Join(workDirectory, "quorate"), arguments...)
	command.Dir = c.directory
	command.Env = []string{
		"QUORATE_CA=tls/ca.crt", "QUORATE_USER=admin", "QUORATE_PASSWORD=secret", "QUORATE_ADDR=" + c.getAddress("a1"),
	}
	return command
}

func (c *tlsCluster) runCommand(input string, arguments ...string) []byte {
	command := c.newCommand(arguments...)
	command.Stdin, command.Stderr = strings.NewReader(input), c.t.Output()
	output, err := command.Output()
	require.NoError(c.t, err, arguments)
	return output
}

func (c *tlsCluster) generateCertificates(outputDirectory string) {
	c.runCommand("", "certs", "--config", "cluster.toml", "--output", outputDirectory, "--router", c.host)
}

func (c *tlsCluster) startProcess(name string, arguments ...string) {
	_ = os.Remove(filepath.Join(c.directory, name+".log")) // A predecessor keeps writing to its own file.
	logFile, err := os.Create(filepath.Join(c.directory, name+".log"))
	require.NoError(c.t, err)
	defer logFile.Close()
	process := c.newCommand(append(arguments, "--supervised")...)
	process.Stderr = logFile
	_, err = process.StdinPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, process.Start())
	c.t.Cleanup(func() { _ = process.Wait() })
	c.processes[name] = process
}

func (c *tlsCluster) startNode(name string) {
	c.startProcess(name, "serve", "--config", "cluster.toml", "--node", name, "--data-dir", name, "--set",
		"disk_reserve=16MiB")
}

func (c *tlsCluster) startRouter() {
	c.startProcess("router", "router", "--take-over", "--listen", c.getAddress("router"),
		"--certificate", "tls/router.crt", "--key", "tls/router.key")
	c.waitForLogLines("router", "msg=serving", 1)
}

func (c *tlsCluster) waitForLogLines(name, text string, count int) {
	hasLines := func() bool { return strings.Count(c.readFile(name+".log"), text) >= count }
	require.Eventually(c.t, hasLines, waitTimeout, pollInterval, "%s: %s", name, text)
}

func (c *tlsCluster) reloadCertificates() {
	const message = "reloaded the TLS files"
	for name, process := range c.processes {
		previousCount := strings.Count(c.readFile(name+".log"), message)
		require.NoError(c.t, process.Process.Signal(syscall.SIGHUP))
		c.waitForLogLines(name, message, previousCount+1)
	}
}

// startLoads connects every library to the router and to a node. Each trusts the authorities that the file has now.
func (c *tlsCluster) startLoads(password string) (loads []*load) {
	authorityName := fmt.Sprintf("client-%d.crt", rand.Int())
	c.writeFile(authorityName, c.readFile("tls/ca.crt"))
	for _, name := range []string{"router", "a1"} {
		server := endpoint{c.getAddress(name), "app", password, filepath.Join(c.directory, authorityName)}
		loads = append(loads, startLoadAt(c.t, server))
	}
	return loads
}

func (c *tlsCluster) countOldPasswordConnections() int {
	var users []struct {
		OldPassword struct {
			ConnectionCount int `json:"connection_count"`
		} `json:"old_password"`
	}
	require.NoError(c.t, json.Unmarshal(c.runCommand("", "user", "list", "--json"), &users))
	return users[1].OldPassword.ConnectionCount
}

func finishWithoutErrors(t *testing.T, loads ...*load) {
	for _, l := range loads {
		l.waitForProgress()
		l.finishLoad(l.server.address)
		assert.Empty(t, l.failures)
	}
}

// The steps are those of docs/operations/maintenance.md. Each set of loads stands for one deployment of an application.
func TestRotationCausesNoError(t *testing.T) {
	if user != "" {
		t.Skip("it has its own cluster, and has run in the anonymous pass")
	}
	c := startTLSCluster(t)
	first := c.startLoads("first")

	c.runCommand("second", "user", "alter", "app", "--add-password")
	c.generateCertificates("next")
	c.writeFile("tls/ca.crt", c.readFile("tls/ca.crt")+c.readFile("next/ca.crt"))
	c.reloadCertificates()
	second := c.startLoads("second")
	finishWithoutErrors(t, first[1])
	assert.Positive(t, c.countOldPasswordConnections(), "the router's clients still use it")
	finishWithoutErrors(t, first[0])

	for name := range c.processes {
		c.writeFile("tls/"+name+".crt", c.readFile("next/"+name+".crt"))
		c.writeFile("tls/"+name+".key", c.readFile("next/"+name+".key"))
	}
	c.reloadCertificates()
	c.writeFile("tls/ca.crt", c.readFile("next/ca.crt"))
	c.reloadCertificates()
	require.Eventually(t, func() bool { return c.countOldPasswordConnections() == 0 }, waitTimeout, pollInterval)
	c.runCommand("", "user", "alter", "app", "--drop-old-password")

	// These restarts need new handshakes between the nodes, and between them and the router.
	c.startRouter()
	require.NoError(t, c.processes["a3"].Process.Signal(syscall.SIGTERM))
	require.NoError(t, c.processes["a3"].Wait())
	c.startNode("a3")
	finishWithoutErrors(t, append(second, c.startLoads("second")...)...)
	for _, l := range second {
		outdated := l.server
		outdated.password = "first"
		client := outdated.newGoRedisClient()
		assert.ErrorContains(t, client.Ping(t.Context()).Err(), "NOAUTH")
		assert.NoError(t, client.Close())
	}
}
