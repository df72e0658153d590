package outdated_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

// isolatingFaults leave a node with an outdated control state. After the second, its requests still reach the leader.
var isolatingFaults = []string{"partition", "stall-control"}

const failurePattern = "^(NOAUTH|REFUSED|UNKNOWN) "

// describeCluster returns what the commands of listCommands would change.
func (f *fixture) describeCluster() []any {
	f.t.Helper()
	var description []any
	addResult := func(result any, err error) {
		require.NoError(f.t, err)
		description = append(description, result)
	}
	ctx := f.t.Context()
	addResult(f.database.ListTables(ctx))
	addResult(f.database.ListScopes(ctx))
	addResult(f.database.ListUsers(ctx))
	page, err := f.database.GetRange(ctx, client.RangeQuery{Table: "bookings"})
	addResult(page.Rows, err)
	consumers, err := f.database.ListConsumers(ctx)
	for i := range consumers {
		consumers[i].LagMillis = 0
	}
	addResult(consumers, err)
	status, err := f.database.GetStatus(ctx)
	addResult(len(status.Nodes), err)
	for _, event := range status.Log {
		assert.NotContains(f.t, event.Message, "subject ran switchover")
	}
	return description
}

func (f *fixture) dropSubject() {
	f.t.Helper()
	_, err := f.database.DropUser(f.t.Context(), "subject")
	require.NoError(f.t, err)
}

func TestIsolatedNodeEndsEveryAccessWithinItsTimeout(t *testing.T) {
	const accessTimeout = 2 * time.Second
	for _, fault := range isolatingFaults {
		t.Run(fault, func(t *testing.T) {
			f := startFixture(t, devcluster.Options{Settings: []string{"access_timeout=" + accessTimeout.String()}})
			set := f.prepareCommands(adminRights)
			f.injectFault(fault, f.replica.Name)
			f.dropSubject()
			expected := f.describeCluster()
			time.Sleep(accessTimeout)
			for name, errorText := range set.runCommands(set.listNamesWithout(outageReports...), func() {}) {
				// These change nothing and report what status does.
				if name != "ADMIN upgrade.finalize" {
					assert.Regexp(t, failurePattern, errorText, name)
				}
			}
			connection := f.dialAsUser(f.replica, "root")
			for _, name := range outageReports {
				assert.Empty(t, connection.runLine(name), name)
			}
			f.injectFault("heal")
			// The commands' timeouts add up to about 30 s, and a node closes its connections after such a gap in contact.
			root := f.newClient("root", f.replica)
			f.waitUntil("the node serves again", func() bool {
				_, err := root.ListTables(t.Context())
				return err == nil
			})
			require.Equal(t, expected, f.describeCluster())
		})
	}
}

// The partition heals after the node has stopped waiting for the leader's state. It runs at most 8 operations at once.
func TestCommandOfARevokedUserDoesNotOutlastAPartition(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	set := f.prepareCommands(adminRights)
	f.injectFault("partition", f.replica.Name)
	f.dropSubject()
	expected := f.describeCluster()
	names := []string{
		"ADMIN switchover", "ADMIN verify", "ADMIN backup.begin", "ADMIN consumer.drop", "ADMIN consumer.list",
		"ADMIN loss.writes", "ADMIN loss.resubmit", "ADMIN table.drop",
	}
	for name, errorText := range set.runCommands(names, func() {
		time.Sleep(5500 * time.Millisecond)
		f.injectFault("heal")
	}) {
		if name != "ADMIN table.drop" || !strings.Contains(errorText, "the user was dropped") {
			assert.Regexp(t, failurePattern, errorText, name)
		}
	}
	require.Equal(t, expected, f.describeCluster())
}

func TestOldPasswordReadsNoLaterCatalog(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	set := f.prepareCommands(adminRights)
	f.injectFault("partition", f.replica.Name)
	_, err := f.database.AlterUser(t.Context(), client.User{Name: "subject", Password: "changed"})
	require.NoError(t, err)
	for name, errorText := range set.runCommands([]string{"ADMIN archive.read"}, func() { f.injectFault("heal") }) {
		assert.Regexp(t, failurePattern, errorText, name)
	}
}

func TestOutdatedNodeMovesNoConsumerForAnotherUser(t *testing.T) {
	for _, change := range []string{"dropped administrator", "dropped owner", "new owner"} {
		t.Run(change, func(t *testing.T) {
			f := startFixture(t, devcluster.Options{})
			readRights := map[string]string{"bookings": "read"}
			query := client.ChangesQuery{Consumer: "owned", Table: "bookings", StartsNow: true}
			ownerName, subjectRights := "owner", readRights
			switch change {
			case "dropped administrator":
				subjectRights = adminRights
			case "dropped owner":
				ownerName = "subject"
			}
			set := f.prepareCommands(subjectRights)
			if change == "dropped administrator" {
				f.createUser(ownerName, readRights)
				f.dialAsUser(f.replica, ownerName)
			}
			f.injectFault("stall-control", f.replica.Name)
			if change == "new owner" {
				f.createUser(ownerName, readRights)
			}
			_, err := f.newClient(ownerName, f.leader).GetChanges(t.Context(), query)
			require.NoError(t, err)
			position := f.commitOperations(client.Put("bookings", "unread", nil))
			connection := set.connections["CHANGES"]
			f.waitUntil("the replica has the change", func() bool {
				return connection.runLine("CHANGES "+position.String()+" TABLE bookings") == ""
			})
			if change != "new owner" {
				f.dropSubject()
			}
			assert.Regexp(t, failurePattern, connection.runLine("CHANGES "+position.String()+" CONSUMER owned TABLE bookings"))
			page, err := f.database.GetChanges(t.Context(), query)
			require.NoError(t, err)
			require.Len(t, page.Changes, 1)
		})
	}
}

// Two of three data nodes return from a power loss, and wait for the third.
func TestDroppedAdministratorDeclaresNoLoss(t *testing.T) {
	f := startFixture(t, devcluster.Options{NoWitness: true})
	f.createUser("root", adminRights)
	f.createUser("subject", adminRights)
	f.dialAsUser(f.replica, "subject")
	time.Sleep(time.Second) // The replica stores its control state meanwhile.
	f.injectFault("kill", f.replica.Name)
	f.dropSubject()
	time.Sleep(time.Second)
	f.injectFault("kill", f.leader.Name, f.otherReplica.Name)
	f.injectFault("start", f.replica.Name, f.otherReplica.Name)
	awaitsLeader := func(node devcluster.Node) bool {
		status, _ := f.newClient("root", node).GetStatus(t.Context())
		return len(status.Awaited) == 1
	}
	f.waitUntil("both nodes wait", func() bool { return awaitsLeader(f.replica) && awaitsLeader(f.otherReplica) })

	_, err := f.newClient("subject", f.replica).DeclareLost(t.Context(), f.leader.Name)
	require.ErrorIs(t, err, client.ErrNoAuth)
	require.True(t, awaitsLeader(f.replica))
	declaration, err := f.newClient("root", f.replica).DeclareLost(t.Context(), f.leader.Name)
	require.NoError(t, err)
	require.True(t, declaration.Declared)
}
