package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func recordRouter(set *recipientSet, user string, router uint64) *recipient {
	s := &stream{user: user}
	s.reply.Stream.Router = router
	return set.findRecipient(s, &metadata.State{})
}

func TestRoutersOfOtherUsersLeaveAnEntryForEachUser(t *testing.T) {
	set := newRecipientSet(nil, 1)
	var routerID uint64
	for userIndex := range 20 {
		user := fmt.Sprint("user", userIndex)
		routerID++
		expected := metadata.Gateway{GatewayID: metadata.GatewayID{Node: api.NoNode, Router: routerID}, User: user}
		require.Equal(t, expected, recordRouter(&set, user, routerID).Gateway)
		for range maxRecipientCount {
			routerID++
			recordRouter(&set, user, routerID)
		}
		require.Nil(t, recordRouter(&set, user, routerID))
		require.Equal(t, max(maxRecipientCount>>(userIndex+1), 1), set.userCounts[user])
	}
}
