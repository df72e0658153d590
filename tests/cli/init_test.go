package cli_test

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInitReturnsAfterEveryNodeHasStarted(t *testing.T) {
	c := initializeTLSCluster(t)
	transport := &http.Transport{TLSClientConfig: c.options.TLS, DisableKeepAlives: true}
	for _, node := range c.config.Nodes {
		url := "https://" + node.HTTPAddress + "/metrics"
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		// Unlike readiness, the epoch does not fall again on a loaded machine.
		require.Regexp(t, "\nquorate_epoch [1-9]", string(metrics), node.Name)
	}
}
