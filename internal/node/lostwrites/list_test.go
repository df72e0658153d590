package lostwrites

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostlist"
	"github.com/tervola/quorate/internal/metadata"
)

func TestUnrecordedRoutersAreAGapOfTheirUser(t *testing.T) {
	c := newModelCluster()
	c.state.Users = []metadata.User{{Name: "alice"}, {Name: "mallory"}}
	c.state.Losses[0].Gateways = []metadata.Gateway{{GatewayID: metadata.OtherGateways, User: "mallory"}}
	for user, isComplete := range map[string]bool{"alice": true, "mallory": false} {
		list, err := ListWrites(t.Context(), c, user, lostlist.Query{Epoch: 1})
		require.NoError(t, err)
		require.Equal(t, isComplete, list.Complete, user)
	}
}

// F555: the gap named the user toward whose share the router counted, although the missing writes may be anyone's.
func TestGapOfASharedRouterNamesNoUser(t *testing.T) {
	c := newModelCluster()
	c.state.Users = []metadata.User{{Name: "alice"}, {Name: "bob"}}
	id := metadata.GatewayID{Node: api.NoNode, Router: 7, Run: metadata.SharedRouterRun}
	c.state.Losses[0].Gateways = []metadata.Gateway{{GatewayID: id, User: "alice"}}
	for _, user := range []string{"alice", "bob"} {
		list, err := ListWrites(t.Context(), c, user, lostlist.Query{Epoch: 1})
		require.NoError(t, err)
		require.Len(t, list.Gaps, 1, user)
		require.Regexp(t, "^a router has not reported", list.Gaps[0], user)
	}
}
