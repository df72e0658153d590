package respserver_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// newUser returns a user whose password is "secret".
func newUser(t *testing.T, name string, rights map[string]string) metadata.User {
	hash, err := auth.HashPassword("secret")
	require.NoError(t, err)
	return metadata.User{Name: name, PasswordHash: hash, Rights: rights}
}

func TestNothingRunsUntilMultiEnds(t *testing.T) {
	client := respservertest.Dial(t, startRejectingNode(t))
	endings := map[string]string{"EXEC": "no command since MULTI has run", "discard": "OK", "RESET": "RESET"}
	for end, expected := range endings {
		require.Equal(t, "OK", client.RunInline("MULTI"))
		for _, command := range []string{"PUT t k v", "MULTI", "GET t k", "ADMIN status", "HELLO 3", "PING", "CANCEL r"} {
			require.Contains(t, client.RunInline(command), "are not run")
		}
		require.Contains(t, client.RunInline(end), expected)
		require.Equal(t, "PONG", client.RunInline("PING"))
	}
	require.Contains(t, client.RunInline("DISCARD"), "-ERR DISCARD without MULTI")
}

func TestNoDataCommandRunsAfterAFailedSelect(t *testing.T) {
	client := respservertest.Dial(t, respservertest.Start(t, respservertest.Config{}))
	for failure, remedy := range map[string]string{"SELECT 1": "SELECT 0", "SELECT 0 1": "RESET", "SELECT": "SELECT 00"} {
		require.Contains(t, client.RunInline(failure), "out of range")
		for _, command := range []string{"PUT t k v", "GET t k", "CHANGES 0:0", "ADMIN status"} {
			require.Contains(t, client.RunInline(command), "an earlier SELECT failed")
		}
		require.Equal(t, "PONG", client.RunInline("PING"))
		require.NotRegexp(t, "^-", client.RunInline(remedy))
		require.Equal(t, expectedReceipt, client.RunInline("PUT t k v"))
	}
}

func TestFailedAuthenticationEndsTheEarlierOne(t *testing.T) {
	node := respservertest.Start(t, respservertest.Config{})
	node.SetState(metadata.State{Users: []metadata.User{newUser(t, "app", map[string]string{"*": "admin"})}})
	client := respservertest.Dial(t, node)
	for _, command := range []string{
		"AUTH other secret", "AUTH", "AUTH a b c", "HELLO 3 AUTH other", "HELLO 4 AUTH app secret",
		"HELLO 3 AUTH app secret AUTH app secret", "RESET",
	} {
		require.Equal(t, "OK", client.RunInline("AUTH app secret"))
		require.Regexp(t, "^-|^RESET$", client.RunInline(command+"\r\nPUT t k v"))
		require.Contains(t, client.ReadReply(), "-NOAUTH", command)
	}
	anonymous := respservertest.Dial(t, node)
	require.Contains(t, anonymous.RunInline("SELECT 1"), "-NOAUTH")
	anonymous.RunInline("AUTH app secret")
	require.Contains(t, anonymous.RunInline("PUT t k v"), "an earlier SELECT failed")
}

// After an error from MULTI, go-redis leaves the other replies of the block for later commands (F1010).
func TestMultiSucceedsWithoutAccess(t *testing.T) {
	node := respservertest.Start(t, respservertest.Config{})
	node.SetState(metadata.State{Users: []metadata.User{newUser(t, "app", map[string]string{"*": "admin"})}})
	client := respservertest.Dial(t, node)
	require.Equal(t, "OK", client.RunInline("MULTI"))
	require.Contains(t, client.RunInline("AUTH app secret"), "are not run")
	require.Contains(t, client.RunInline("PUT t k v"), "are not run")
	require.Contains(t, client.RunInline("EXEC"), "-NOAUTH")
	require.Equal(t, "OK", client.RunInline("AUTH app secret"))
}

func TestSuppressingRepliesClosesTheConnection(t *testing.T) {
	node := startRejectingNode(t)
	for _, mode := range []string{"OFF", "skip"} {
		client := respservertest.Dial(t, node)
		require.Equal(t, "OK", client.RunInline("CLIENT REPLY ON"))
		require.Contains(t, client.RunInline("CLIENT REPLY "+mode+"\r\nPUT t k v"), "supports only ON")
		client.RequireEOF()
	}
}
