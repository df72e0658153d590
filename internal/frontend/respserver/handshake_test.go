package respserver_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/metadata"
)

func TestTransientFailureOfHelloLeavesNoConnectionInRESP2(t *testing.T) {
	rights := map[string]string{"*": "admin"}
	app, other := newUser(t, "default", rights), newUser(t, "other", rights)
	for name, before := range map[string]*metadata.State{
		"starting": nil, "behind the first user": {}, "behind this user": {Users: []metadata.User{other}},
	} {
		node := respservertest.Start(t, respservertest.Config{IsUnjoined: true})
		if before != nil {
			node.SetState(*before)
		}
		fallback, repeating := respservertest.Dial(t, node), respservertest.Dial(t, node)
		require.Regexp(t, "^-", fallback.RunInline("HELLO 3 AUTH default secret"), name)
		require.Regexp(t, "^-", repeating.RunInline("HELLO 3 AUTH default secret"), name)
		node.SetState(metadata.State{Users: []metadata.User{app, other}})

		fallback.SendText("AUTH secret\r\nPUT t k v\r\n")
		fallback.RequireEOF()
		require.Contains(t, repeating.RunInline("HELLO 3 AUTH default secret"), "proto :3", name)
		require.Equal(t, "OK", repeating.RunInline("AUTH secret"), name)
	}
}

func TestWrongPasswordInHelloCanBeCorrectedWithAuth(t *testing.T) {
	node := respservertest.Start(t, respservertest.Config{})
	node.SetState(metadata.State{Users: []metadata.User{newUser(t, "app", map[string]string{"*": "admin"})}})
	client := respservertest.Dial(t, node)
	require.Contains(t, client.RunInline("HELLO 3 AUTH app wrong"), "-NOAUTH invalid")
	require.Contains(t, client.RunInline("AUTH app wrong"), "-NOAUTH invalid")
	require.Equal(t, "OK", client.RunInline("AUTH app secret"))
}
