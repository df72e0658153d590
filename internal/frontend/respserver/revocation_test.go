package respserver_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

func TestRevocationEndsWaitingReads(t *testing.T) {
	rights := map[string]string{"t": "write"}
	user := newUser(t, "app", rights)
	withoutRights := metadata.User{Name: user.Name, PasswordHash: user.PasswordHash}
	for name, test := range map[string]struct {
		user     metadata.User
		expected string
	}{
		"dropped":       {newUser(t, "other", rights), "NOAUTH"},
		"created again": {newUser(t, "app", rights), "NOAUTH"},
		"right revoked": {withoutRights, "NOPERM"},
		"unconfirmed":   {withoutRights, "REFUSED"}, // No leader returns.
	} {
		t.Run(name, func(t *testing.T) {
			node := respservertest.Start(t, respservertest.Config{})
			node.SetState(metadata.State{Users: []metadata.User{user}})
			answered, unanswered := respservertest.Dial(t, node), respservertest.Dial(t, node)
			require.Equal(t, "OK", answered.RunInline("AUTH app secret"))
			require.Equal(t, "OK", unanswered.RunInline("AUTH app secret"))
			answered.SendText("CHANGES 0:0 TABLE t BLOCK 300000\r\nGET t k\r\nPUT t k v\r\n")
			respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().SuccessCount == 2 })

			node.SetState(metadata.State{Users: []metadata.User{user}, Leader: api.NoNode})
			unanswered.SendText("GET t k\r\n")
			identity, err := node.Service.Authenticate(t.Context(), "app", "secret")
			require.NoError(t, err)
			access, err := node.Service.GetAccess(identity)
			require.NoError(t, err)
			result := make(chan error)
			go func() {
				request := &api.Request{Kind: api.KindGet, Table: []byte("t"), Key: []byte("k")}
				_, err := access.Execute(t.Context(), request, nil)
				result <- err
			}()
			respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().QueuedCount == 2 })

			node.SetState(metadata.State{Users: []metadata.User{test.user}, Leader: api.NoNode})
			if test.expected == "NOPERM" { // Only that needs a leader's confirmation.
				node.SetState(metadata.State{Users: []metadata.User{test.user}})
			}
			require.Contains(t, answered.ReadReply(), test.expected)
			require.Contains(t, answered.ReadReply(), test.expected)
			require.Equal(t, expectedReceipt, answered.ReadReply(), "the write took effect before the revocation")
			require.Contains(t, unanswered.ReadReply(), test.expected)
			require.ErrorContains(t, <-result, test.expected)

			// The gateway completes the revoked read later, and the connection's next commands are unaffected.
			node.SetState(metadata.State{})
			require.Equal(t, "RESET", unanswered.RunInline("RESET"))
			require.Equal(t, expectedReceipt, unanswered.RunInline("PUT t k v"))
		})
	}
}

// The node learns of the revocation while the reads wait, and of the later grant only when it asks the leader.
func TestUndoneRevocationDeniesNoWaitingRead(t *testing.T) {
	users := []metadata.User{newUser(t, "app", map[string]string{"t": "read"})}
	withoutRights := []metadata.User{{Name: "app", PasswordHash: users[0].PasswordHash}}
	node := respservertest.Start(t, respservertest.Config{Respond: func(request *api.Request) api.Response {
		if request.Kind == api.KindStateVersion {
			return api.Response{Value: []byte("3")}
		}
		return respservertest.EchoKey(request)
	}})
	node.SetState(metadata.State{Version: 1, Users: users})
	answered, unanswered := respservertest.Dial(t, node), respservertest.Dial(t, node)
	require.Equal(t, "OK", answered.RunInline("AUTH app secret"))
	require.Equal(t, "OK", unanswered.RunInline("AUTH app secret"))
	answered.SendText("CHANGES 0:0 TABLE t BLOCK 300000\r\nGET t k\r\n")
	respservertest.WaitUntil(t, func() bool { return node.FeedReadCount.Load() == 1 })
	respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().SuccessCount == 1 })

	node.SetState(metadata.State{Version: 1, Users: users, Leader: api.NoNode})
	unanswered.SendText("GET t k\r\n")
	identity, err := node.Service.Authenticate(t.Context(), "app", "secret")
	require.NoError(t, err)
	access, err := node.Service.GetAccess(identity)
	require.NoError(t, err)
	result := make(chan error)
	go func() {
		_, err := access.Execute(t.Context(), &api.Request{Kind: api.KindGet, Table: []byte("t"), Key: []byte("k")}, nil)
		result <- err
	}()
	respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().QueuedCount == 2 })

	node.SetState(metadata.State{Version: 2, Users: withoutRights, Leader: api.NoNode})
	node.SetState(metadata.State{Version: 3, Users: users})
	require.NotContains(t, answered.ReadReply(), "NOPERM")
	require.Contains(t, answered.ReadReply(), "-REFUSED")
	require.Contains(t, unanswered.ReadReply(), "-REFUSED")
	require.Regexp(t, "^(REFUSED|<nil>)", fmt.Sprint(<-result))
	require.NotRegexp(t, "^-", unanswered.RunInline("GET t k"))
}

func TestBlockedChangesEndsWithItsTable(t *testing.T) {
	node := respservertest.Start(t, respservertest.Config{})
	node.SetState(metadata.State{Tables: []metadata.Table{{ID: 1, Name: "t"}}})
	client := respservertest.Dial(t, node)
	client.SendText("CHANGES 0:0 TABLE t BLOCK 300000\r\nGET t k\r\n")
	respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().SuccessCount == 1 })
	node.SetState(metadata.State{Tables: []metadata.Table{{ID: 2, Name: "t"}}})
	require.Equal(t, `-ERR table "t" was dropped`, client.ReadReply())
}

func TestLeaderCanCheckTheRequestsOfAStaleNode(t *testing.T) {
	rights := map[string]string{"*": "admin"}
	leaderState := &metadata.State{Users: []metadata.User{newUser(t, "app", rights)}}
	node := respservertest.Start(t, respservertest.Config{Respond: func(request *api.Request) api.Response {
		return api.Response{Error: auth.CheckRequest(leaderState, request)}
	}})
	client := respservertest.Dial(t, node)
	commands := []string{"PUT t k v", "GET t k", "AWAIT 1:1", "OUTCOME r", "LOSSES", "ADMIN table.drop {}"}
	for _, command := range commands {
		require.Contains(t, client.RunInline(command), "-NOAUTH", "anonymous %s", command)
	}
	node.SetState(metadata.State{Users: []metadata.User{newUser(t, "app", rights)}})
	require.Equal(t, "OK", client.RunInline("AUTH app secret"))
	for _, command := range commands {
		require.Contains(t, client.RunInline(command), "-NOAUTH", "%s with an earlier password", command)
	}
}
