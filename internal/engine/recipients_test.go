package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func recordRouter(set *recipientSet, user string, router uint64) metadata.Gateway {
	s := &stream{user: user}
	s.reply.Stream.Router = router
	return set.findRecipient(s, &metadata.State{}).Gateway
}

func TestRoutersOfOneUserLeaveEntriesForTheOthers(t *testing.T) {
	set := newRecipientSet(nil, 1)
	var routerID uint64
	for _, user := range []string{"mallory", "trudy"} {
		var last metadata.Gateway
		for range 2 * maxRecipientCount {
			routerID++
			last = recordRouter(&set, user, routerID)
		}
		require.Equal(t, metadata.Gateway{GatewayID: metadata.OtherGateways, User: user}, last)
	}
	require.LessOrEqual(t, len(set.list), maxRecipientCount)
	expected := metadata.Gateway{GatewayID: metadata.GatewayID{Node: api.NoNode, Router: routerID + 1}, User: "alice"}
	require.Equal(t, expected, recordRouter(&set, "alice", routerID+1))
}
