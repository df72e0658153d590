package cluster_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/codec/tagged"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// claimRoute asks for the status as a router does at its active node.
func (c *rawConnection) claimRoute() (status tagged.Status) {
	header := tagged.Header{Tag: 1, Protocol: resp.RESP3, Route: api.Route{ID: 1}}
	_, err := c.Write(tagged.AppendRequest(nil, &header, resp.AppendCommand(nil, tagged.StatusName)))
	require.NoError(c.t, err)
	_, reply, err := tagged.DecodeReply(c.readReply())
	require.NoError(c.t, err)
	value, err := resp.NewReader(bytes.NewReader(reply), len(reply)).ReadValue()
	require.NoError(c.t, err)
	require.NoError(c.t, json.Unmarshal(value.Bytes, &status))
	return status
}

func TestRoutesOfOneUserAreInvisibleToAnother(t *testing.T) {
	t.Parallel()
	node := clustertest.StartCluster(t, devcluster.Options{Groups: "a=1", NoWitness: true}).GetManifest().Nodes[0]
	root := createUsers(t, node, `{}`)
	root.requireSuccess("PUT events k v")
	var last *rawConnection
	for count := 1; count <= 10; count++ {
		last = dialAsUser(t, node, "app")
		assert.Equal(t, count, last.claimRoute().RouteCount)
	}
	anonymous := dialAddress(t, node.ClientAddress).claimRoute()
	assert.Zero(t, anonymous.RouteCount)
	assert.Zero(t, anonymous.Contact)
	assert.NotEqual(t, anonymous.SealedContact, dialAddress(t, node.ClientAddress).claimRoute().SealedContact)
	assert.Zero(t, anonymous.AppliedIndex)
	assert.Empty(t, anonymous.Addresses)
	assert.Equal(t, 1, root.claimRoute().RouteCount)

	last.requireSuccess("AUTH root secret")
	assert.Equal(t, 2, last.claimRoute().RouteCount)
	assert.Equal(t, 10, dialAsUser(t, node, "app").claimRoute().RouteCount)
	require.NoError(t, last.Close())
	require.Eventually(t, func() bool { return root.claimRoute().RouteCount == 1 }, waitTimeout, pollInterval)
}
