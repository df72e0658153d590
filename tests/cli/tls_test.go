package cli_test

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/base/loopback/loopbacktest"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
	"github.com/tervola/quorate/internal/node/config"
)

// tlsCluster is set up as in production, with certs, serve and init. Its shell is the administrator's.
type tlsCluster struct {
	shell
	directory string
	config    config.Config
	options   client.Options
}

func startTLSCluster(t *testing.T) *tlsCluster {
	c := initializeTLSCluster(t)
	c.runCommand("table", "create", "sailings")
	c.waitForStatus(isEveryNodeStreaming)
	return c
}

func initializeTLSCluster(t *testing.T) *tlsCluster {
	c := &tlsCluster{directory: t.TempDir(), config: config.Config{
		TLS:    &config.TLS{CA: "tls/ca.crt", Certificate: "tls/{node}.crt", Key: "tls/{node}.key"},
		Tuning: config.NewDefaultTuning(),
	}}
	c.shell = shell{
		t: t, environment: []string{
			"QUORATE_CA=" + c.getPath("tls/ca.crt"), "QUORATE_USER=admin", "QUORATE_PASSWORD=admin-password",
		},
	}
	c.startNodes("a1", "a2", "a3")
	c.runCommand("init", "--config", c.getPath("cluster.toml"))
	trust, err := client.LoadTLS(c.getPath("tls/ca.crt"))
	require.NoError(t, err)
	c.options = client.Options{
		Addresses: []string{c.config.Nodes[1].ClientAddress}, TLS: trust, User: "admin", Password: "admin-password",
	}
	c.shell = c.withEnvironment("QUORATE_ADDR=" + c.options.Addresses[0])
	return c
}

func (c *tlsCluster) getPath(name string) string { return filepath.Join(c.directory, name) }

// startNodes adds nodes to the configuration, generates their certificates and starts their processes.
func (c *tlsCluster) startNodes(names ...string) {
	for _, name := range names {
		c.config.Nodes = append(c.config.Nodes, config.Node{
			Name: name, Group: "a", PeerAddress: loopbacktest.ReserveAddress(c.t),
			ClientAddress: loopbacktest.ReserveAddress(c.t), HTTPAddress: loopbacktest.ReserveAddress(c.t),
		})
	}
	text, err := c.config.Encode()
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(c.getPath("cluster.toml"), text, 0o600))
	c.runCommand("certs", "--config", c.getPath("cluster.toml"), "--output", c.getPath("tls"))
	for _, name := range names {
		server := devcluster.NewCommand(c.t.Context(), conventionalFileLimit, clustertest.GetExecutable(), []string{
			"serve", "--config", c.getPath("cluster.toml"), "--node", name, "--data-dir", c.getPath(name),
			"--set", "disk_reserve=16MiB", "--supervised",
		})
		server.Stderr = c.t.Output()
		_, err := server.StdinPipe()
		require.NoError(c.t, err)
		require.NoError(c.t, server.Start())
		c.t.Cleanup(func() { _ = server.Wait() })
	}
}

func (c *tlsCluster) postHTTP(user, password, path, body string) (statusCode int) {
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost,
		"https://"+c.config.Nodes[2].HTTPAddress+path, strings.NewReader(body))
	require.NoError(c.t, err)
	if user != "" {
		request.SetBasicAuth(user, password)
	}
	response, err := (&http.Transport{TLSClientConfig: c.options.TLS, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(c.t, err)
	require.NoError(c.t, response.Body.Close())
	return response.StatusCode
}

func TestRightsApplyToRESPAndHTTPOverTLS(t *testing.T) {
	const put = `{"table": "sailings", "key": "k", "value": "v"}`
	c := startTLSCluster(t)
	key, err := os.Stat(c.getPath("tls/ca.key"))
	require.NoError(t, err)
	assert.EqualValues(t, 0o600, key.Mode().Perm())
	c.requireFailure("certificate", "status", "--tls", "--ca", "")
	c.requireFailure("TLS", "status", "--ca", "")
	c.requireFailure("NOAUTH", "status", "--user", "", "--password", "")
	c.requireFailure("NOAUTH", "status", "--password", "mistyped")
	assert.Equal(t, http.StatusUnauthorized, c.postHTTP("", "", "/v1/put", put))

	c.withInput("first\r\n").runCommand("user", "create", "app", "--right", "sailings=read")
	app := c.withEnvironment("QUORATE_USER=app", "QUORATE_PASSWORD=first")
	app.runCommand("range", "sailings")
	app.runCommand("changes", "--table", "sailings")
	app.requireFailure("NOPERM", "changes")
	app.requireFailure("NOPERM", "put", "sailings", "k", "v")
	assert.Equal(t, http.StatusForbidden, c.postHTTP("app", "first", "/v1/put", put))

	c.runCommand("user", "alter", "app", "--right", "sailings=none,*=write")
	assert.Regexp(t, `app +\*=write\n`, c.runCommand("user", "list"))
	app.runCommand("put", "sailings", "k", "v")
	app.requireFailure("NOPERM", "table", "drop", "sailings", "--yes")
	assert.Equal(t, http.StatusOK, c.postHTTP("app", "first", "/v1/put", put))
	assert.Equal(t, http.StatusForbidden, c.postHTTP("app", "first", "/v1/admin/table.drop", `{"name": "sailings"}`))

	c.withInput("second").runCommand("user", "alter", "app", "--set-password")
	app.requireFailure("NOAUTH", "status")
	app.runCommand("status", "--password", "second")
	c.runCommand("user", "drop", "app")
	assert.Equal(t, http.StatusUnauthorized, c.postHTTP("app", "second", "/v1/put", put))
	c.requireFailure("last one", "user", "drop", "admin")
}

func TestNodeReplacesTheLeaderUnderLoadOverTLS(t *testing.T) {
	c := startTLSCluster(t)
	c.switchLeader("a1")
	runUnderLoad(t, newClient(t, c.options), "strict", func() {
		c.startNodes("a4")
		c.runCommand("node", "add", "a4", "--config", c.getPath("cluster.toml"))
		c.waitForStatus(isEveryNodeStreaming)
	}, func() {
		c.runCommand("node", "remove", "a1")
		c.waitForStatus(func(status client.Status) bool { return len(status.Nodes) == 3 })
	})
	assert.Equal(t, []string{"a2", "a3", "a4"}, runJSON[client.Receipt](c.shell, "put", "sailings", "k", "v", "--scope",
		"all").ConfirmedBy)
	assert.Contains(t, c.runCommand("verify"), "identical")
}
