package node_test

import (
	"encoding/binary"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
	"github.com/tervola/quorate/internal/transport"
)

// serveAsRelease020 answers each handshake at address as release 0.2.0 does.
func serveAsRelease020(t *testing.T, address string) (stop func() error) {
	const body = `{"error":"unsupported peer protocol version 3, expected 2"}`
	reply := append(binary.LittleEndian.AppendUint32([]byte("QRTP\x02\x00\x00\x00"), uint32(len(body))), body...)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			_, _, _ = transport.ReadCaller(connection)
			_, _ = connection.Write(reply)
			_ = connection.Close()
		}
	}()
	return listener.Close
}

func TestNodeNamesAPeerOfAnIncompatibleRelease(t *testing.T) {
	t.Parallel()
	const conflict = "cannot run together with release 0.2.0 on a3"
	nodes := configureNodes(t, "a1", "a2", "a3")
	waitForReadiness := func(expectedStatus int, hasConflict bool) {
		t.Helper()
		require.Eventually(t, func() bool {
			status, body := nodes[0].fetchPage("/readyz")
			return status == expectedStatus && strings.Contains(body, conflict) == hasConflict
		}, testTimeout, pollInterval)
	}
	stopOldNode := serveAsRelease020(t, nodes[2].member.PeerAddress)
	startNodes(nodes[0])
	waitForReadiness(http.StatusServiceUnavailable, true)
	stopNodes(nodes[0])
	require.NoError(t, stopOldNode())

	startCluster(nodes)
	stopNodes(nodes[2])
	stopOldNode = serveAsRelease020(t, nodes[2].member.PeerAddress)
	stopNodes(nodes[0])
	startNodes(nodes[0])
	waitForReadiness(http.StatusOK, true)
	database := clustertest.NewClient(t, client.Options{Addresses: []string{nodes[0].member.ClientAddress}})
	status, err := database.GetStatus(t.Context())
	require.NoError(t, err)
	assert.Contains(t, strings.Join(status.Warnings, " "), conflict)
	for i, expected := range []string{api.GetRelease().Version, api.GetRelease().Version, "0.2.0"} {
		assert.Equal(t, expected, status.Nodes[i].Version)
	}

	require.NoError(t, stopOldNode())
	startNodes(nodes[2])
	waitForReadiness(http.StatusOK, false)
}
