package node_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDataNodeWithoutOpenFilesGivesItsReasonOverHTTP(t *testing.T) {
	t.Parallel()
	nodes := configureNodes(t, "a1", "b1", "w1")
	startNodes(nodes...)
	fetchRefusal := func(n *testNode) string {
		n.waitForMetric("quorate_ready", 0)
		status, body := n.fetchPage("/v1/status")
		require.Equal(t, http.StatusServiceUnavailable, status)
		return body
	}
	body := fetchRefusal(nodes[0])
	require.Contains(t, body, `"reason":"closing"`)
	require.NotContains(t, body, "witness")
	require.Contains(t, fetchRefusal(nodes[2]), "this node is a witness")
}
