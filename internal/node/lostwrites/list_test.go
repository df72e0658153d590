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

// F927.
func TestRecreatedUserNeitherSeesNorResubmitsTheFormerOnesWrites(t *testing.T) {
	c := newModelCluster()
	c.reportWrite(afterIndex+1, "app", true, newOperation(api.OpPut, 0, 1))
	c.reportWrite(afterIndex+2, "app", true, newOperation(api.OpPut, 1, 2))
	c.last = api.Position{Epoch: 2, Index: afterIndex}
	identity := metadata.UserIdentity{KeySalt: 1, CreatedAfter: api.Position{Epoch: 1, Index: afterIndex + 1}}
	c.state.Users = []metadata.User{
		{Name: "app", Rights: writeRights, UserIdentity: identity}, {Name: "root", Rights: map[string]string{"*": "admin"}},
	}
	for user, expectedCount := range map[string]int{"app": 1, "root": 2} {
		list, err := ListWrites(t.Context(), c, user, lostlist.Query{Epoch: 1})
		require.NoError(t, err)
		require.Len(t, list.Writes, expectedCount, user)
		require.EqualValues(t, afterIndex+2, list.Writes[expectedCount-1].Position.Index)
	}
	require.Contains(t, c.resubmitAll(t)[0].Reason, `user "app" was dropped`)
	require.Equal(t, [keyCount]string{"", "2000"}, c.listValues())
}
