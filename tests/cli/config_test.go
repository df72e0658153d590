package cli_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/cli/console"
)

func TestConfigCheckFindsWhatServeWouldRefuse(t *testing.T) {
	t.Parallel()
	const node = "[[node]]\nname = \"a1\"\ngroup = \"a\"\npeer_address = \"192.0.2.1:7600\"\nclient_address = \":7400\"\n"
	const tls = "[tls]\nca = \"certs/ca.crt\"\ncertificate = \"certs/{node}.crt\"\nkey = \"certs/{node}.key\"\n"
	s, directory := shell{t: t}, t.TempDir()
	path := filepath.Join(directory, "cluster.toml")
	writeConfig := func(text string, flags ...string) (arguments []string) {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return append([]string{"config", "check", "--config", path}, flags...)
	}

	summary := runJSON[console.ConfigSummary](s, writeConfig("[tuning]\nlease = \"1s\"\n"+node, "--insecure", "--set",
		"relay=true")...)
	assert.Equal(t, map[string]any{"lease": "1s", "relay": true}, summary.Settings)
	assert.Equal(t, "127.0.0.1:7400", summary.Nodes[0].ClientAddress)
	s.requireFailure("TLS and authentication are required", writeConfig(node)...)
	s.requireFailure("leese", writeConfig("[tuning]\nleese = \"1s\"\n"+node, "--insecure")...)
	s.requireFailure("no data node has that group", writeConfig(node, "--insecure", "--set", "preferred_group=b")...)
	s.requireFailure("invalid location", writeConfig(node, "--insecure", "--set", "archive=ftp://x")...)
	s.requireFailure("expected an absolute path", writeConfig(node, "--insecure", "--set", "archive=relative")...)
	s.requireFailure("TLS and authentication are required",
		writeConfig("[[node]]\nname = 'a1'\ngroup = 'a'\npeer_address = ':7600'\nclient_address = ':7400'\n"+
			"dial_address = '192.0.2.1:7600'\n")...)
	s.requireFailure(`has no node "a2"`, writeConfig(node, "--node", "a2")...)

	s.requireFailure("ca.crt", writeConfig(tls+node)...)
	s.runCommand("certs", "--config", path, "--output", filepath.Join(directory, "certs"))
	assert.NotContains(t, s.runCommand(writeConfig(tls+node, "--node", "a1")...), "WARNING")
	moved := tls + strings.Replace(node, ":7400", "192.0.2.2:7400", 1)
	s.requireFailure("cannot verify node a1", writeConfig(moved, "--node", "a1")...)
	s.requireFailure("a1.crt is not valid for 192.0.2.2", "certs", "--config", path, "--output", filepath.Join(directory, "certs"))
	writeConfig(tls + node)
	s.runCommand("certs", "--config", path, "--output", filepath.Join(directory, "certs"), "--router", "*.db.test")
	s.requireFailure("router.crt is not valid for db.test", "certs", "--config", path, "--output", filepath.Join(directory, "certs"),
		"--router", "db.test")
	require.NoError(t, os.Remove(filepath.Join(directory, "certs", "router.key")))
	assert.Contains(t, s.runCommand("certs", "--config", path, "--output", filepath.Join(directory, "new")), "[ca a1 router]")
	require.NoError(t, os.Remove(filepath.Join(directory, "certs", "a1.key")))
	assert.Contains(t, s.runCommand(writeConfig(tls+node)...), "no certificate or key was checked")
	s.requireFailure("a1.key", writeConfig(tls+node, "--node", "a1")...)
}
