package feed_test

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
	"github.com/tervola/quorate/internal/frontend/feed/consumers"
	"github.com/tervola/quorate/internal/metadata"
)

func TestCursorMovesOnlyForwardAndSurvivesAFailover(t *testing.T) {
	f := startFixture(t, devcluster.Options{RouterCount: 1})
	routed := clustertest.NewClient(t, client.Options{Addresses: []string{f.getRouterAddress()}})
	assert.JSONEq(t, "[]", f.runCommand("consumer", "list", "--json"))
	earlier := f.putKey("earlier")
	newQuery := func(after client.Position) client.ChangesQuery {
		return client.ChangesQuery{Consumer: "mail", After: after, StartsNow: true, Limit: 1}
	}
	resume := newQuery(client.Position{})
	f.requireKeys(routed, resume)
	for _, key := range []string{"first", "second", "third"} {
		f.putKey(key)
	}
	f.requireKeys(routed, resume, "first")
	next := f.requireKeys(f.database, resume, "first")
	f.requireKeys(routed, newQuery(next), "second")

	leader, _ := f.listNodes()
	require.NoError(t, f.InjectFault("kill", leader.Name))
	f.requireKeys(f.database, newQuery(earlier), "second")
	leader, _ = f.listNodes()
	for line, expected := range map[string]string{
		fmt.Sprintf("CHANGES %d:99999999 CONSUMER mail", earlier.Epoch+98): "REFUSED this node is behind",
		"CHANGES 0:99999999 CONSUMER mail":                                 "ERR position 0:99999999 is not in the log's history",
		"CHANGES $ CONSUMER mail TABLE events":                             "follows every table",
		"CHANGES $ CONSUMER other TABLE absent":                            "unknown table",
		"CHANGES $ CONSUMER $":                                             "invalid consumer name",
	} {
		assert.Contains(t, f.sendRESP(leader.ClientAddress, line).GetText(), expected)
	}
	_, reply := f.sendHTTP(http.MethodPost, leader.HTTPAddress+"/v1/changes", `{"position": "$", "consumer": "mail"}`)
	assert.Equal(t, "second", decodeJSON[struct{ Changes []struct{ Key string } }](t, reply).Changes[0].Key)

	_, metrics := f.sendHTTP(http.MethodGet, leader.HTTPAddress+"/metrics", "")
	assert.Regexp(t, `quorate_consumer_lag_seconds\{consumer="mail"\} [0-9.]*[1-9]`, metrics)
	assert.Regexp(t, `^.* second .*\n.* third .*\n$`, f.runCommand("changes", "--consumer", "mail"))
	assert.Empty(t, f.runCommand("changes", "--consumer", "mail"))
	assert.Regexp(t, `mail +- +\* +\S+ +0s\n`, f.runCommand("consumer", "list", "--addr", f.getRouterAddress()))

	f.runCommand("consumer", "drop", "mail")
	_, err := f.database.DropConsumer(t.Context(), "mail")
	require.ErrorContains(t, err, `unknown consumer "mail"`)
	f.requireKeys(f.database, client.ChangesQuery{Consumer: "mail", Limit: 1}, "earlier")

	assert.NotContains(t, f.runCommand("table", "list")+f.runCommand("export"), metadata.ConsumerTableName)
	for _, format := range []string{"GET %s mail", "PUT %s k v", "CHANGES 0:0 TABLE %s", `ADMIN table.alter {"name":%q}`} {
		for _, address := range []string{leader.ClientAddress, f.getRouterAddress()} {
			assert.Contains(t, f.sendRESP(address, fmt.Sprintf(format, metadata.ConsumerTableName)).GetText(), "unknown table")
		}
	}
	_, err = f.database.DropTable(t.Context(), metadata.ConsumerTableName)
	require.ErrorContains(t, err, "unknown table")
}

func TestConsumersAreAuthorizedAndBounded(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	const password = "a test password"
	createUser := func(name, table, right string) *client.Client {
		user := client.User{Name: name, Password: password, Rights: map[string]string{table: right}}
		_, err := f.database.CreateUser(t.Context(), user)
		require.NoError(t, err)
		return clustertest.NewClient(t, client.Options{Addresses: f.addresses, User: name, Password: password})
	}
	f.database = createUser("admin", "*", "admin")
	owner, other := createUser("owner", "bookings", "write"), createUser("other", "bookings", "read")
	query := client.ChangesQuery{Consumer: "mail", Table: "bookings", StartsNow: true}
	f.requireKeys(owner, query)
	_, err := owner.Put(t.Context(), "bookings", "k", nil)
	require.NoError(t, err)

	_, err = other.GetChanges(t.Context(), query)
	require.ErrorIs(t, err, client.ErrNoPermission)
	_, err = other.GetChanges(t.Context(), client.ChangesQuery{Consumer: "all"})
	require.ErrorIs(t, err, client.ErrNoPermission)
	_, err = other.DropConsumer(t.Context(), "mail")
	require.ErrorIs(t, err, client.ErrNoPermission)
	for database, expectedCount := range map[*client.Client]int{owner: 1, other: 0, f.database: 1} {
		listed, err := database.ListConsumers(t.Context())
		require.NoError(t, err)
		assert.Len(t, listed, expectedCount)
	}

	_, err = f.database.DropUser(t.Context(), "owner")
	require.NoError(t, err)
	page, err := other.GetChanges(t.Context(), query)
	require.NoError(t, err)
	require.Len(t, page.Changes, 1)
	assert.Equal(t, "owner", page.Changes[0].User)

	var creators sync.WaitGroup
	var createdCount atomic.Int64
	for node, address := range f.addresses {
		database := clustertest.NewClient(t, client.Options{Addresses: []string{address}, User: "other", Password: password})
		creators.Go(func() {
			for number := 0; ; {
				name := fmt.Sprint(node, "-", number)
				_, err := database.GetChanges(t.Context(), client.ChangesQuery{Consumer: name, Table: "bookings"})
				if err != nil {
					assert.ErrorContains(t, err, "the limit is 100 for each user")
					return
				}
				number++
				createdCount.Add(1)
			}
		})
	}
	creators.Wait()
	assert.EqualValues(t, consumers.MaxUserCount, createdCount.Load())
}
