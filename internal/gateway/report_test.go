package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/metadata"
)

func TestRouterReportsEachUsersWritesUnderThatUsersLogin(t *testing.T) {
	credentials := map[string]uint64{"alice": 5, "carol": 7}
	f := newFixture(t, Config{GetCredential: func(user string) uint64 { return credentials[user] }})
	f.contact = forward.Contact{Position: api.Position{Epoch: 1, Index: 20}, SafeIndex: 5}
	for offset, user := range []string{"carol", "bob", "alice", "bob", "carol", "alice"} {
		request := withUser(user, newPut("k", 10))
		request.Fingerprint = 1
		call := f.submitRequest(nil, request)
		receipt := api.Receipt{Position: api.Position{Epoch: 1, Index: uint64(10 + offset)}}
		f.sendResponses(api.Response{Tag: f.receiveRequests()[0].Tag, Receipt: receipt})
		f.requireSuccess(call)
	}
	f.gateway.Advance()
	require.True(t, f.gateway.NeedsLogin("bob"))
	require.False(t, f.gateway.NeedsLogin("dave"))

	reporter := metadata.Gateway{Epoch: 1, GatewayID: metadata.GatewayID{Run: 7}, User: "carol"}
	f.state.Losses = []metadata.Loss{{Gateways: []metadata.Gateway{reporter}}}
	f.contact = forward.Contact{Position: api.Position{Epoch: 2, Index: 7}}
	f.setLeader(2)
	reportedIndexes := map[string][]uint64{}
	for range 100 {
		for _, request := range f.runConnected(tickInterval) {
			require.True(t, metadata.IsOwnReport(&request))
			if reporter.IsLastRow(request.Operations) {
				require.Equal(t, map[string][]uint64{"alice": {12, 15}, "carol": {10, 14}}, reportedIndexes)
				require.Equal(t, lostwrite.EncodeIndex(13), request.Operations[0].Value, "bob's writes are omitted")
				return
			}
			require.Equal(t, credentials[request.User], request.Credential)
			if request.Credential == 0 {
				f.answerRequests([]api.Request{request}, api.Errorf(api.CodeNoAuth, "no session"))
				continue
			}
			for _, operation := range request.Operations {
				if key, _ := metadata.DecodeLostKey(operation.Key); key.Kind == metadata.LostKindWrite {
					reportedIndexes[key.User] = append(reportedIndexes[key.User], key.Index)
				}
			}
			f.answerRequests([]api.Request{request}, nil)
		}
	}
	require.Fail(t, "the report has not ended")
}
