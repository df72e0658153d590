package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/host/hosttest"
	"github.com/tervola/quorate/internal/metadata"
)

func recordRouter(set *recipientSet, user string, router uint64) *recipient {
	s := &stream{user: user}
	s.reply.Stream.Router = router
	return set.requireRecipient(1, s.describeGateway(&metadata.State{}), 1)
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

func TestReceiptOfARouterWithoutAnEntryIsWithheldWhileItIsUnsafe(t *testing.T) {
	l := &leader{
		engine: &Engine{host: hosttest.New()}, grants: commit.NewGrants(nil, nil, 1, 1), batcher: &batcher{epoch: 1},
		recipients: newRecipientSet(nil, 1),
	}
	for routerID := range uint64(maxRecipientCount) {
		recordRouter(&l.recipients, "mallory", routerID+1)
	}
	s := &stream{user: "mallory", set: &l.streams}
	s.reply.Stream.Router = maxRecipientCount + 1
	receipt := api.Receipt{Position: api.Position{Epoch: 1, Index: 5}}
	s.reply.Responses = []api.Response{{Kind: api.KindWrite, Receipt: receipt}}
	l.holdUnrecorded(1, s, true)
	require.Empty(t, s.reply.Responses)
	l.holdUnrecorded(1+forward.HoldTimeout, s, true)
	require.Len(t, s.reply.Responses, 1)
	require.Equal(t, api.CodeUnknown, s.reply.Responses[0].Error.Code)
}
