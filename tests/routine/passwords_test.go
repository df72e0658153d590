package routine_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

func TestEachOfTwoPasswordsEndsByItself(t *testing.T) {
	f := startFixture(t)
	f.startRouter()
	f.runCommand("", "table", "create", "sailings")
	f.runCommand("one", "user", "create", "app", "--right", "sailings=write")
	addresses := []string{f.routerAddress, f.nodes[1].ClientAddress}
	connectClients := func(password string) (clients []*client.Client) {
		for _, address := range addresses {
			f.waitForSuccess("position", "--user", "app", "--password", password, "--addr", address)
			database := clustertest.NewClient(t, client.Options{
				Addresses: []string{address}, AuthorityFile: filepath.Join(f.directory, "tls/ca.crt"), User: "app",
				Password: password,
			})
			_, err := database.Put(t.Context(), "sailings", "key", []byte(password))
			require.NoError(t, err)
			clients = append(clients, database)
		}
		return clients
	}
	requireWriteResult := func(expected error, clients ...*client.Client) {
		t.Helper()
		for _, database := range clients {
			_, err := database.Put(t.Context(), "sailings", "key", nil)
			require.ErrorIs(t, err, expected)
		}
	}
	listUsers := func() string {
		output, err := f.tryCommand("", "user", "list")
		require.NoError(t, err, output)
		return output
	}

	withOne := connectClients("one")
	f.requireFailure("has no old password", "", "user", "alter", "app", "--drop-old-password")
	f.requireFailure("already has that password", "one", "user", "alter", "app", "--add-password")
	f.requireFailure("can't be used together", "two", "user", "alter", "app", "--add-password", "--set-password")
	f.runCommand("two", "user", "alter", "app", "--add-password")
	f.requireFailure("already has two passwords", "three", "user", "alter", "app", "--add-password")
	withTwo := connectClients("two")
	requireWriteResult(nil, append(withOne, withTwo...)...)
	require.Regexp(t, `app +in use: \d+ connections`, listUsers())
	require.NotContains(t, f.readFile("a1.log"), `"two`)

	// A consumer with the new password outlasts the router's connections for the old one.
	pages := make(chan error, 1)
	go func() {
		_, err := withTwo[0].GetChanges(t.Context(), client.ChangesQuery{
			StartsNow: true, Table: "sailings", Block: time.Minute,
		})
		pages <- err
	}()
	f.runCommand("", "user", "alter", "app", "--drop-old-password")
	requireWriteResult(client.ErrNoAuth, withOne...)
	f.waitUntil("the page", func() bool {
		requireWriteResult(nil, withTwo...)
		return len(pages) > 0
	})
	require.NoError(t, <-pages)
	require.NotContains(t, listUsers(), "OLD PASSWORD")

	f.runCommand("three", "user", "alter", "app", "--add-password")
	withThree := connectClients("three")
	requireWriteResult(nil, append(withTwo, withThree...)...)
	f.runCommand("four", "user", "alter", "app", "--set-password")
	requireWriteResult(client.ErrNoAuth, append(withTwo, withThree...)...)

	f.runCommand("five", "user", "alter", "app", "--add-password")
	f.stopNode("a3")
	require.Regexp(t, `app +unused since the nodes started; unknown on a3`, listUsers())
}
