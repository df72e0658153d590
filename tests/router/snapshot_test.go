package router_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// F394: the node tells the router that it may still get the snapshot, and the router asks the leader nevertheless.
func TestLocalReadOfAnUnappliedSnapshotIsLeftToTheLeader(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=1", NoWitness: true, RouterCount: 1})
	manifest := cluster.GetManifest()
	createUsers(t, manifest.Nodes[0].ClientAddress)
	l := openLink(t, manifest.Nodes[0].ClientAddress, "snapshot")
	id := api.SnapshotID{Position: api.Position{Epoch: l.state.Epoch, Index: 1 << 30}, UnixMillis: 1}

	answer, err := l.sendRequest(routerlink.KindLocalRead, api.Request{
		Kind: api.KindGet, Table: []byte("bookings"), Key: []byte("k"), ReplyByteLimit: 100,
		Consistency: api.AtSnapshot, Snapshot: &api.SnapshotRequest{ID: id},
	})
	require.NoError(t, err)
	batch, err := forward.DecodeReplies(answer)
	require.NoError(t, err)
	require.True(t, batch.Responses[0].Error.Dependent)

	// The node's rights may be outdated, so its denial says nothing about the snapshot.
	answer, err = l.sendRequest(routerlink.KindLocalRead, api.Request{
		Kind: api.KindGet, Table: []byte("sailings"), Key: []byte("k"), ReplyByteLimit: 100,
		Consistency: api.AtSnapshot, Snapshot: &api.SnapshotRequest{ID: api.SnapshotID{Position: api.Position{Epoch: 1, Index: 1}}},
	})
	require.NoError(t, err)
	response, isServed := routerlink.DecodeLocalRead(answer)
	require.False(t, isServed)
	require.True(t, response.HasError(api.CodeRefused))

	routed := dialAddress(t, manifest.Routers[0].ClientAddress)
	requireSuccess(t, routed, "AUTH root secret")
	_, err = fmt.Fprintf(routed, "GET bookings k AT %v\r\n", id)
	require.NoError(t, err)
	reply, err := resp.NewReader(routed, 4096).ReadValue()
	require.NoError(t, err)
	require.Regexp(t, "^LOST ", reply.GetText())
}
