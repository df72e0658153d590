package auth

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func TestRouterMayStoreOnlyItsUsersLostWrites(t *testing.T) {
	router := metadata.Gateway{Epoch: 3, GatewayID: metadata.GatewayID{Node: api.NoNode, Router: 7}, User: "alice"}
	node := metadata.Gateway{Epoch: 3, GatewayID: metadata.GatewayID{Node: 1, Run: 1}}
	state := &metadata.State{
		Users: []metadata.User{
			{Name: "alice", PasswordHash: "a", Rights: map[string]string{"*": "admin"}}, {Name: "bob", PasswordHash: "b"},
		},
		Losses: []metadata.Loss{{Epoch: 3, Gateways: []metadata.Gateway{router, node}}},
	}
	table, id := []byte(metadata.FormatLostWriteTableName(3)), api.RequestID{1}
	newRequest := func(user string, operations ...api.Operation) *api.Request {
		return &api.Request{User: user, Credential: NewIdentity(state.FindUser(user)).GetCredential(), Operations: operations}
	}
	own := api.Operation{Table: table, Key: metadata.EncodeLostWritePrefix(9, "alice")}
	require.Nil(t, CheckRequest(state, newRequest("alice", own, api.Operation{
		Table: table, Key: router.EncodeReportKey(),
	})))
	require.Error(t, AuthorizeRequest(state, "alice", newRequest("alice", own)), "a client's command")

	for name, operation := range map[string]api.Operation{
		"write of another user": {Table: table, Key: metadata.EncodeLostWritePrefix(9, "alice2")},
		"ID of another user":    {Table: table, Key: metadata.EncodeLostIDKey(metadata.LostKindID, id, "bob")},
		"report of a node":      {Table: table, Key: node.EncodeReportKey()},
		"resubmission":          {Table: table, Key: metadata.EncodeLostIDKey(metadata.LostKindResubmission, id, "alice")},
		"short key":             {Table: table, Key: []byte("w")},
		"delete":                {Table: table, Key: own.Key, Kind: api.OpDelete},
		"condition":             {Table: table, Key: own.Key, Condition: api.IfExists},
		"TTL":                   {Table: table, Key: own.Key, TTLSeconds: 1},
		"compressed value":      {Table: table, Key: own.Key, Value: []byte("\xff\x28\xb5\x2f\xfd\x20\x01")},
		"another epoch":         {Table: []byte(metadata.FormatLostWriteTableName(4)), Key: own.Key},
		"consumers":             {Table: []byte(metadata.ConsumerTableName), Key: own.Key},
	} {
		require.NotNil(t, CheckRequest(state, newRequest("alice", own, operation)), name)
		require.NotNil(t, CheckRequest(state, newRequest("alice", operation)), name)
	}
	unawaited := api.Operation{Table: table, Key: metadata.EncodeLostWritePrefix(9, "bob")}
	require.NotNil(t, CheckRequest(state, newRequest("bob", unawaited)))
	read := newRequest("alice")
	read.Kind = api.KindGet
	read.Table = table
	read.Key = own.Key
	require.NotNil(t, CheckRequest(state, read))
}
