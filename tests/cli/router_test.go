package cli_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/base/loopback/loopbacktest"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

func TestRouterServesTheCommandLineOverTLS(t *testing.T) {
	c := startTLSCluster(t)
	certs := []string{"certs", "--config", c.getPath("cluster.toml"), "--output", c.getPath("tls"), "--router"}
	c.requireFailure(`name of node "a1"`, append(certs, "A1")...)
	c.requireFailure("without a port", append(certs, "localhost:7400")...)
	c.runCommand(append(certs, "127.0.0.1")...)
	address := loopbacktest.ReserveAddress(t)
	router := devcluster.NewCommand(t.Context(), conventionalFileLimit, clustertest.GetExecutable(), []string{
		"router", "--listen", address, "--addr", c.config.Nodes[0].ClientAddress, "--ca", c.getPath("tls/ca.crt"),
		"--certificate", c.getPath("tls/router.crt"), "--key", c.getPath("tls/router.key"),
	})
	router.Stderr = t.Output()
	require.NoError(t, router.Start())
	t.Cleanup(func() { _ = router.Wait() })

	routed := c.withEnvironment("QUORATE_ADDR=" + address)
	waitUntil(t, func() bool {
		_, _, err := routed.tryCommand("put", "sailings", "k", "v")
		return err == nil
	})
	routed.requireFailure("TLS", "status", "--ca", "")
	routed.requireFailure("NOAUTH", "status", "--user", "", "--password", "")
	routed.requireFailure("NOAUTH", "status", "--password", "mistyped")
	assert.Equal(t, "v\n", routed.runCommand("get", "sailings", "k"))
	assert.Equal(t, "router", runJSON[client.ClientList](routed, "clients").Node)
	assert.Regexp(t, `clients of router(.|\n)* get `, routed.runCommand("slow-requests"))
	routed.runCommand("backup", "--output", c.getPath("backup"))
	routed.waitForStatus(isEveryNodeStreaming)
}

func TestRouterRejectsInvalidFlags(t *testing.T) {
	s, node := shell{t: t}, loopbacktest.ReserveAddress(t)
	s.requireFailure("is not loopback", "router", "--listen", ":0", "--addr", node)
	s.requireFailure("expected HOST:PORT", "router", "--listen", "127.0.0.1:0", "--addr", "localhost")
	s.requireFailure("--key", "router", "--listen", "127.0.0.1:0", "--addr", node, "--certificate", "router.crt")
}
