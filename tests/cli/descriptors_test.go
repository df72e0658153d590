package cli_test

import (
	"fmt"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
	"github.com/tervola/quorate/internal/node/config"
)

const conventionalFileLimit = 1024

// checkIdleConnections holds more idle connections to each address of target than the node has descriptors.
func checkIdleConnections(t *testing.T, target config.Node, scheme string, options client.Options) {
	options.Addresses = []string{target.ClientAddress}
	established := newClient(t, options)
	_, err := established.CreateTable(t.Context(), client.TableSettings{Name: "limits"})
	require.NoError(t, err)
	for _, address := range []string{target.HTTPAddress, target.ClientAddress, target.PeerAddress} {
		for range conventionalFileLimit + 76 {
			connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = connection.Close() })
		}
	}
	for _, database := range []*client.Client{established, newClient(t, options)} {
		_, err = database.Put(t.Context(), "limits", "k", []byte("v"))
		require.NoError(t, err)
	}
	url := fmt.Sprintf("%s://%s/readyz", scheme, target.HTTPAddress)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	require.NoError(t, err)
	response, err := (&http.Transport{TLSClientConfig: options.TLS, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusOK, response.StatusCode)

	// This opens files on every node, and a connection to each peer address.
	verification, err := established.VerifyReplicas(t.Context(), func(client.Verification) {})
	require.NoError(t, err)
	require.Equal(t, "identical", verification.Result)
}

func TestIdleConnectionsExcludeNoClientOrMemberOverTLS(t *testing.T) {
	c := startTLSCluster(t)
	checkIdleConnections(t, c.config.Nodes[0], "https", c.options)
}

func TestIdleConnectionsExcludeNoClientOrMember(t *testing.T) {
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Executable: clustertest.GetExecutable(), Directory: t.TempDir(), Groups: "a=3", NoWitness: true, NoProxy: true,
		OpenFileLimit: conventionalFileLimit, Settings: []string{"disk_reserve=16MiB"},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cluster.Close()) })
	configured, err := config.Load(cluster.GetConfigPath())
	require.NoError(t, err)
	checkIdleConnections(t, configured.Nodes[0], "http", client.Options{})
}
