package feed_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

func (f *fixture) listCursors() (cursors []client.Position) {
	listed, err := f.database.ListConsumers(f.t.Context())
	require.NoError(f.t, err)
	for _, consumer := range listed {
		cursors = append(cursors, consumer.Position)
	}
	return cursors
}

func TestCursorsOfAGroupAreSavedTogetherAndNeverMoveBack(t *testing.T) {
	f := startFixture(t, devcluster.Options{RouterCount: 1})
	first, second, third := f.putKey("1"), f.putKey("2"), f.putKey("3")
	sendGroup := func(address, mask string, positions ...any) string {
		line := fmt.Sprintf("CHANGES %v CONSUMER mail PARTITION 0 3 MASK %s ACKNOWLEDGE %s", third, mask, fmt.Sprintln(positions...))
		return f.sendRESP(address, line).GetText()
	}
	node, otherNode := f.addresses[0], f.addresses[1]
	_, err := f.database.GetChanges(t.Context(), client.ChangesQuery{After: first, Consumer: "mail", Partition: client.Partition{Count: 3}})
	require.NoError(t, err)
	f.waitUntil("the node has saved the cursors", func() bool { return sendGroup(node, "5", second, second) == "" })
	assert.Equal(t, []client.Position{second, first, second}, f.listCursors())
	f.waitUntil("the other node has saved a cursor", func() bool { return sendGroup(otherNode, "4", third) == "" })
	assert.Regexp(t, "^ERR partition 2 .* is already at", sendGroup(node, "5", third, second), "its cached row is stale")
	assert.Equal(t, []client.Position{second, first, third}, f.listCursors())

	assert.Empty(t, sendGroup(node, "5", third, third))
	_, err = f.database.DropConsumer(t.Context(), "mail")
	require.NoError(t, err)
	assert.Regexp(t, "^ERR .* does not exist", sendGroup(node, "5", third, third))
	assert.Empty(t, f.listCursors())

	assert.Regexp(t, "^ERR a router does not accept MASK", sendGroup(f.getRouterAddress(), "1", third))
	for _, options := range []string{
		"MASK 0", "MASK 8", "MASK x", "MASK 1 CONSUMER mail", "MASK 1 ACKNOWLEDGE 1:1", "MASK 3 ACKNOWLEDGE 1:1 CONSUMER mail",
		"MASK 1 ACKNOWLEDGE 0:0 CONSUMER mail", "MASK 1 ACKNOWLEDGE 9:9 CONSUMER mail",
	} {
		assert.Regexp(t, "^ERR .*the syntax is", f.sendRESP(node, "CHANGES 1:1 PARTITION 0 3 "+options).GetText(), options)
	}
}

func TestEndOfARightOrATableStopsEveryPartitionOfAGroup(t *testing.T) {
	const password, partitionCount = "a test password", 8
	f := startFixture(t, devcluster.Options{RouterCount: 1})
	createUser := func(name, table, right string) *client.Client {
		_, err := f.database.CreateUser(t.Context(), client.User{Name: name, Password: password, Rights: map[string]string{table: right}})
		require.NoError(t, err)
		return clustertest.NewClient(t, client.Options{Addresses: []string{f.getRouterAddress()}, User: name, Password: password})
	}
	f.database = createUser("admin", "*", "admin")
	reader, start := createUser("reader", "bookings", "read"), f.putKey("earlier")
	startFollowers := func(database *client.Client, consumer string) (keys chan string, failures chan error) {
		keys, failures = make(chan string, 1000), make(chan error, partitionCount)
		for index := range partitionCount {
			query := client.ChangesQuery{After: start, Table: "bookings", Consumer: consumer}
			query.Partition = client.Partition{Index: index, Count: partitionCount}
			go func() {
				failures <- database.FollowChanges(t.Context(), query, func(_ context.Context, page client.ChangesPage) error {
					for _, change := range page.Changes {
						keys <- change.Key
					}
					return nil
				})
			}()
		}
		return keys, failures
	}
	readerKeys, readerFailures := startFollowers(reader, "mail")
	adminKeys, adminFailures := startFollowers(f.database, "")
	for round := range 3 {
		f.putKeys(fmt.Sprint("round", round), partitionCount)
		f.waitUntil("both users have the changes", func() bool {
			return len(readerKeys) == (round+1)*10*partitionCount && len(adminKeys) == len(readerKeys)
		})
	}
	_, err := f.database.AlterUser(t.Context(), client.User{Name: "reader", Rights: map[string]string{"bookings": "none"}})
	require.NoError(t, err)
	f.putKeys("secret", partitionCount)
	for range partitionCount {
		require.ErrorIs(t, <-readerFailures, client.ErrNoPermission)
	}
	assert.Len(t, readerKeys, 30*partitionCount)

	f.waitUntil("the administrator has the changes", func() bool { return len(adminKeys) == 40*partitionCount })
	_, err = f.database.DropTable(t.Context(), "bookings")
	require.NoError(t, err)
	_, err = f.database.CreateTable(t.Context(), client.TableSettings{Name: "bookings"})
	require.NoError(t, err)
	f.putKeys("later", partitionCount)
	for range partitionCount {
		require.Regexp(t, "dropped|unknown table", <-adminFailures)
	}
	assert.Len(t, adminKeys, 40*partitionCount)
}
