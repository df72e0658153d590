package cli_test

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// The first connections have had a reply, and the others never complete a request.
func TestIdleHTTPConnectionsExcludeNoClientOfARouter(t *testing.T) {
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Executable: clustertest.GetExecutable(), Directory: t.TempDir(), Groups: "a=1", NoWitness: true, NoProxy: true,
		OpenFileLimit: conventionalFileLimit, Settings: []string{"disk_reserve=16MiB"}, RouterCount: 1,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	router := cluster.GetManifest().Routers[0]
	largeHeader := strings.Repeat("x", 8<<10) // Each request needs a turn, and must release it.
	for range conventionalFileLimit {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", router.HTTPAddress)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		require.NoError(t, connection.SetDeadline(time.Now().Add(20*time.Second)))
		_, err = io.WriteString(connection, "GET /healthz HTTP/1.1\r\nHost: localhost\r\nX: "+largeHeader+"\r\n\r\n")
		require.NoError(t, err)
		_, err = connection.Read(make([]byte, 1024))
		require.NoError(t, err)
	}
	for range conventionalFileLimit {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", router.HTTPAddress)
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, _ = io.WriteString(connection, "GET /healthz HTTP/1.1\r\nX: "+largeHeader) // It may have been replaced.
	}
	database := newClient(t, client.Options{Addresses: []string{router.ClientAddress}})
	_, err = database.Put(t.Context(), "bookings", "k", []byte("v"))
	require.NoError(t, err)
}
