package feed_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

func TestGroupSavesNoCursorOfAnotherUsersConsumer(t *testing.T) {
	const password = "a test password"
	f := startFixture(t, devcluster.Options{RouterCount: 1})
	createUser := func(name, table, right string) *client.Client {
		_, err := f.database.CreateUser(t.Context(), client.User{Name: name, Password: password, Rights: map[string]string{table: right}})
		require.NoError(t, err)
		return clustertest.NewClient(t, client.Options{Addresses: []string{f.getRouterAddress()}, User: name, Password: password})
	}
	f.database = createUser("admin", "*", "admin")
	owner, other := createUser("owner", "bookings", "read"), createUser("other", "bookings", "read")
	start := f.putKey("earlier")
	query := client.ChangesQuery{After: start, Table: "bookings", Consumer: "mail", Partition: client.Partition{Count: 1}}
	_, err := owner.GetChanges(t.Context(), query)
	require.NoError(t, err)
	query.Block = time.Minute
	for round := range 5 {
		// The unnamed page starts a watch that covers its Next, so the named command goes into a batch.
		f.putKey(fmt.Sprint("key", round))
		query.Consumer = ""
		page, err := other.GetChanges(t.Context(), query)
		require.NoError(t, err)
		f.putKey(fmt.Sprint("later", round))
		query.After, query.Consumer = page.Next, "mail"
		_, err = other.GetChanges(t.Context(), query)
		require.Error(t, err)
		t.Log(err)
		require.Equal(t, []client.Position{start}, f.listCursors())
	}
}
