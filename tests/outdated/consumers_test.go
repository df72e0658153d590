package outdated_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

func TestCursorDoesNotPassToALaterTableOfTheSameName(t *testing.T) {
	f := startFixture(t, devcluster.Options{RouterCount: 1})
	routed := f.newClient("", devcluster.Node{ClientAddress: f.GetManifest().Routers[0].ClientAddress})
	readKeys := func(query client.ChangesQuery, expected string) (next client.Position) {
		query.Block = waitTimeout
		page, err := routed.GetChanges(t.Context(), query)
		require.NoError(t, err)
		require.Len(t, page.Changes, 1)
		require.Equal(t, expected, page.Changes[0].Key)
		return page.Next
	}
	f.commitOperations(client.Put("bookings", "old", nil))
	next := readKeys(client.ChangesQuery{Consumer: "copy", Table: "bookings"}, "old")
	_, err := f.database.DropTable(t.Context(), "bookings")
	require.NoError(t, err)
	f.createTable("bookings")
	f.createTable("unrelated")
	f.commitOperations(client.Put("bookings", "new", nil), client.Put("unrelated", "first", nil))

	for _, query := range []client.ChangesQuery{{Consumer: "copy"}, {Consumer: "copy", After: next}, {After: next}} {
		query.Table = "bookings"
		for _, database := range []*client.Client{f.database, routed} {
			_, err = database.GetChanges(t.Context(), query)
			require.ErrorContains(t, err, "was dropped and created again")
		}
	}
	readKeys(client.ChangesQuery{Table: "unrelated", After: next}, "first")
	readKeys(client.ChangesQuery{Table: "bookings"}, "new")
	next = readKeys(client.ChangesQuery{Consumer: "later", Table: "bookings"}, "new")
	f.commitOperations(client.Put("bookings", "last", nil))
	readKeys(client.ChangesQuery{Consumer: "later", Table: "bookings", After: next}, "last")
}

// The partition heals after the node has stopped waiting for the leader's state.
func TestTableThatANodeCreatesAfterAMissedDropEndsTheCursors(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	query := client.ChangesQuery{Table: "bookings", After: f.commitOperations(client.Put("bookings", "old", nil))}
	creator := f.newClient("", f.replica)
	f.injectFault("partition", f.replica.Name)
	_, err := f.database.DropTable(t.Context(), "bookings")
	require.NoError(t, err)
	healed := make(chan error)
	time.AfterFunc(5500*time.Millisecond, func() { healed <- f.InjectFault("heal") })
	_, _ = creator.CreateTable(t.Context(), client.TableSettings{Name: "bookings"}) // It may time out.
	require.NoError(t, <-healed)
	_, err = f.database.GetChanges(t.Context(), query)
	require.ErrorIs(t, err, client.ErrInvalid)
}

func TestOutdatedNodeRejectsNoCursorOfALaterTable(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.injectFault("stall-control", f.replica.Name)
	_, err := f.database.DropTable(t.Context(), "bookings")
	require.NoError(t, err)
	f.createTable("bookings")
	position := f.commitOperations(client.Put("bookings", "new", nil))
	require.Regexp(t, "^REFUSED", f.dialNode(f.replica).runLine("CHANGES "+position.String()+" TABLE bookings"))
}

func TestConsumerFromTheOldestChangeSkipsNone(t *testing.T) {
	f := startFixture(t, devcluster.Options{Settings: []string{"log_retention=2MiB"}})
	connection, value := f.dialNode(f.leader), make([]byte, api.MaxValueBytes)
	_, _ = rand.Read(value) // It never fails.
	// The second consumer starts in a log that has been trimmed.
	for _, name := range []string{"first", "second"} {
		command := "CHANGES 0:0 TABLE bookings CONSUMER " + name
		require.Empty(t, connection.runLine(command))
		earlier := f.commitOperations(client.Put("events", name, nil))
		f.commitOperations(client.Put("bookings", name, nil))
		f.waitUntil("the change is trimmed", func() bool {
			f.commitOperations(client.Put("events", "filler", value))
			return connection.runLine("CHANGES "+earlier.String()+" TABLE bookings") != ""
		})
		require.Contains(t, connection.runLine(command), "reason=cursor_trimmed")
	}
}

func TestNodeThatCatchesUpDuringChangesCallsNoLaterTableDropped(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	connection := f.dialNode(f.replica)
	f.injectFault("partition", f.replica.Name)
	_, err := f.database.DropTable(t.Context(), "bookings")
	require.NoError(t, err)
	f.createTable("bookings")
	position := f.commitOperations(client.Put("bookings", "new", nil))
	command := "CHANGES " + position.String() + " TABLE bookings"
	connection.sendLine(command)
	f.injectFault("heal")
	require.Regexp(t, "^(REFUSED|$)", connection.readError())
	f.waitUntil("the cursor is served", func() bool { return connection.runLine(command) == "" })
}
