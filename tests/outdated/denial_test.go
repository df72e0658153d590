package outdated_test

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/cli/jsonl"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

func (f *fixture) createTable(name string) {
	f.t.Helper()
	_, err := f.database.CreateTable(f.t.Context(), client.TableSettings{Name: name})
	require.NoError(f.t, err)
}

func TestOutdatedNodeDeniesNothing(t *testing.T) {
	for _, fault := range isolatingFaults {
		t.Run(fault, func(t *testing.T) {
			f := startFixture(t, devcluster.Options{})
			set := f.prepareCommands(nil)
			set.commands["AUTH"], set.connections["AUTH"] = "AUTH later later", f.dialNode(f.replica)
			set.commands["CHANGES later"] = "CHANGES 0:0 TABLE later"
			set.connections["CHANGES later"] = f.dialAsUser(f.replica, "root")
			f.injectFault(fault, f.replica.Name)
			_, err := f.database.AlterUser(t.Context(), client.User{Name: "subject", Rights: adminRights})
			require.NoError(t, err)
			f.createUser("later", adminRights)
			f.createTable("later")
			for name, errorText := range set.runCommands(set.listNamesWithout(), func() {}) {
				assert.Regexp(t, `^$|^(REFUSED|UNKNOWN) .*\[reason=(no_leader|behind|overload)\b`, errorText, name)
			}

			for _, user := range []string{"subject", "later"} {
				_, err = f.newClient(user, f.replica, f.leader).Get(t.Context(), "bookings", "k", client.ReadOptions{})
				require.NoError(t, err, user)
			}
			_, err = f.newClient("root", f.replica, f.leader).GetChanges(t.Context(), client.ChangesQuery{Table: "later"})
			require.NoError(t, err)
		})
	}
}

func TestRouterKeepsALoginThatOnlyAnOutdatedNodeRejects(t *testing.T) {
	f := startFixture(t, devcluster.Options{RouterCount: 1})
	f.createUser("root", adminRights)
	f.dialAsUser(f.replica, "root")
	f.injectFault("partition", f.replica.Name)
	f.createUser("later", adminRights)
	connection := f.dialAsUser(devcluster.Node{ClientAddress: f.GetManifest().Routers[0].ClientAddress}, "later")
	f.injectFault("kill", f.leader.Name, f.otherReplica.Name)
	require.Regexp(t, "^REFUSED", connection.runLine("GET bookings k"))
	f.injectFault("start", f.leader.Name, f.otherReplica.Name)
	f.injectFault("heal")
	f.waitUntil("the connection works again", func() bool {
		errorText := connection.runLine("GET bookings k")
		require.NotRegexp(t, "^NOAUTH", errorText)
		return errorText == ""
	})
}

func TestExportHasATableThatItsNodeHadMissed(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.injectFault("partition", f.replica.Name)
	f.createTable("invoices")
	f.commitOperations(client.Put("bookings", "b1", nil), client.Put("invoices", "b1", nil))
	healed := make(chan error)
	time.AfterFunc(time.Second, func() { healed <- f.InjectFault("heal") })
	var output bytes.Buffer
	_, err := jsonl.Export(t.Context(), f.newClient("", f.replica), &output, jsonl.ExportOptions{Progress: io.Discard})
	require.NoError(t, <-healed)
	require.NoError(t, err)
	require.Contains(t, output.String(), `"invoices"`)
}

func TestNodeThatMissedAGrantDeniesNoCommittedWrite(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.createUser("root", adminRights)
	f.createUser("app", map[string]string{"sailings": "write"})
	outdated := f.dialAsUser(f.replica, "app")
	f.injectFault("partition", f.replica.Name)
	_, err := f.database.AlterUser(t.Context(), client.User{Name: "app", Rights: map[string]string{"bookings": "write"}})
	require.NoError(t, err)
	const booking = "ADD bookings seats -1 ID booking"
	require.Empty(t, f.dialAsUser(f.leader, "app").runLine(booking))
	require.Regexp(t, "^UNKNOWN id=booking .*may be outdated", outdated.runLine(booking))
}

func TestRouterThatCatchesUpDeniesNoReadByAnUndoneRevocation(t *testing.T) {
	f := startFixture(t, devcluster.Options{RouterCount: 1})
	f.createUser("root", adminRights)
	f.createUser("reader", map[string]string{"bookings": "read"})
	router := f.GetManifest().Routers[0]
	connection := f.dialAsUser(devcluster.Node{ClientAddress: router.ClientAddress}, "reader")
	for range 8 { // The read races with the states, which arrive on other sockets.
		f.waitUntil("the read is served", func() bool { return connection.runLine("GET bookings k") == "" })
		f.injectFault("pause", router.Name)
		for _, right := range []string{"none", "read"} {
			user := client.User{Name: "reader", Rights: map[string]string{"bookings": right}}
			_, err := f.database.AlterUser(t.Context(), user)
			require.NoError(t, err)
		}
		connection.sendLine("GET bookings k")
		f.injectFault("resume", router.Name)
		require.Regexp(t, "^(REFUSED|$)", connection.readError())
	}
}

func TestNodeThatMissedAGrantDeniesNoLargeWrite(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.createUser("root", adminRights)
	f.createUser("loader", map[string]string{"bookings": "read"})
	value := strings.Repeat("x", 1<<20)
	sendLargeWrite := func(connection *rawConnection) {
		_, err := connection.Write(resp.AppendCommand(nil,
			"TXN", "ID", "load", "PUT", "bookings", "a", value, "PUT", "bookings", "b", value))
		require.NoError(t, err)
	}
	denied, refused, delayed := f.dialAsUser(f.replica, "loader"), f.dialAsUser(f.replica, "loader"),
		f.dialAsUser(f.replica, "loader")
	sendLargeWrite(denied)
	require.Regexp(t, "^ERR .*too large", denied.readError())

	f.injectFault("partition", f.replica.Name)
	_, err := f.database.AlterUser(t.Context(), client.User{Name: "loader", Rights: map[string]string{"bookings": "write"}})
	require.NoError(t, err)
	sendLargeWrite(refused)
	require.Regexp(t, "^(REFUSED|UNKNOWN) .*may be outdated", refused.readError())
	sendLargeWrite(delayed)
	f.injectFault("heal")
	require.Regexp(t, "^(REFUSED|UNKNOWN|$)", delayed.readError())
}

// recreateUserDuring gives the user app a new hash of its password, which f.replica misses because of fault. It returns
// an earlier connection of app to f.replica.
func (f *fixture) recreateUserDuring(fault string) *rawConnection {
	f.t.Helper()
	f.createUser("root", adminRights)
	f.createUser("app", adminRights)
	earlier := f.dialAsUser(f.replica, "app")
	f.waitUntil("the replica reaches the leader", func() bool { return earlier.runLine("GET bookings k") == "" })
	f.injectFault(fault, f.replica.Name)
	_, err := f.database.DropUser(f.t.Context(), "app")
	require.NoError(f.t, err)
	f.createUser("app", adminRights)
	return earlier
}

func TestLoginAtAPartitionedNodeEndsWithItsConnection(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	earlier := f.recreateUserDuring("partition")
	require.Regexp(t, "^REFUSED", earlier.runLine("GET bookings k")) // The node has noticed the partition by then.
	later := f.dialAsUser(f.replica, "app")
	f.injectFault("heal")
	f.waitUntil("the node has the new user", func() bool {
		return f.dialAsUser(f.replica, "app").runLine("GET bookings k") == ""
	})
	require.Regexp(t, `^REFUSED .*\[reason=closing`, later.runLine("GET bookings k"))
	_, err := later.reader.ReadValue()
	require.ErrorIs(t, err, io.EOF)
}

// F277: the leader denies the former hash, although the password is valid.
func TestLoginAtAnOutdatedNodeGetsNoFalseNoAuth(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.recreateUserDuring("stall-control")
	later := f.dialAsUser(f.replica, "app")
	assert.Regexp(t, `^REFUSED .*\[reason=(behind|no_leader)`, later.runLine("GET bookings k"))
	assert.Regexp(t, `^UNKNOWN .*\[reason=(behind|no_leader)`, later.runLine("PUT bookings k v ID r1"))
	assert.Regexp(t, "^REFUSED ", later.runLine("LOSSES"))
	assert.Equal(t, http.StatusServiceUnavailable, f.readAsApp(f.replica))

	f.injectFault("heal")
	f.waitUntil("the node has the new user", func() bool { return f.readAsApp(f.replica) == http.StatusOK })
	require.Regexp(t, `^REFUSED .*\[reason=closing`, later.runLine("GET bookings k"))
}

// F277: the node has not noticed its fault at the login.
func TestLoginJustAfterAPartitionEndsWithItsConnection(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.recreateUserDuring("partition")
	later := f.dialAsUser(f.replica, "app")
	f.injectFault("heal")
	f.waitUntil("the node has the new user", func() bool {
		return f.dialAsUser(f.replica, "app").runLine("GET bookings k") == ""
	})
	require.Regexp(t, `^REFUSED .*\[reason=closing`, later.runLine("GET bookings k"))
}

// F277: only the outdated node answers the router, so no leader confirms the login.
func TestUnconfirmedLoginAtARouterEndsWithItsConnection(t *testing.T) {
	f := startFixture(t, devcluster.Options{RouterCount: 1})
	f.recreateUserDuring("partition")
	f.injectFault("kill", f.leader.Name, f.otherReplica.Name)
	later := f.dialAsUser(devcluster.Node{ClientAddress: f.GetManifest().Routers[0].ClientAddress}, "app")
	f.injectFault("start", f.leader.Name, f.otherReplica.Name)
	f.injectFault("heal")
	f.waitUntil("the router closes the connection", func() bool {
		errorText := later.runLine("GET bookings k")
		require.Regexp(t, "^REFUSED", errorText)
		return strings.Contains(errorText, "[reason=closing")
	})
}

// readAsApp returns the HTTP status of a read through node.
func (f *fixture) readAsApp(node devcluster.Node) int {
	f.t.Helper()
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, "http://"+node.HTTPAddress+"/v1/position", nil)
	require.NoError(f.t, err)
	request.SetBasicAuth("app", "app")
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	require.NoError(f.t, response.Body.Close())
	return response.StatusCode
}
