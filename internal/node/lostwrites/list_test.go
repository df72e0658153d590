package lostwrites

import (
	"testing"

	"github.com/stretchr/testify/require"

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
