package outdated_test

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

// outageReports work on a node that is cut off, for every user that it knows.
var outageReports = []string{"ADMIN status", "ADMIN history", "ADMIN upgrade.status"}

// listCommands returns a use of every data command and ADMIN operation, by name. position is a recent one.
func (f *fixture) listCommands(position client.Position, snapshot string) map[string]string {
	commands := map[string]string{
		"PUT":          "PUT bookings k changed",
		"DELETE":       "DELETE bookings k",
		"ADD":          "ADD bookings counter 1 ID add",
		"TXN":          "TXN PUT bookings k changed PUT events k changed",
		"PATCH":        `PATCH sailings k '{"port": "Oulu"}' ID patch`,
		"QUERY":        "QUERY sailings by_port",
		"QUERY STALE":  "QUERY sailings by_port STALE 3600000",
		"GET":          "GET bookings k",
		"GET STALE":    "GET bookings k STALE 3600000",
		"GET AT":       "GET bookings k AT " + snapshot,
		"RANGE":        fmt.Sprintf(`RANGE bookings "" "" AFTER %v`, position),
		"SNAPSHOT":     "SNAPSHOT",
		"AWAIT":        fmt.Sprintf("AWAIT %v", position),
		"OUTCOME":      "OUTCOME id FORUSER root",
		"CANCEL":       "CANCEL id FORUSER root",
		"POSITION":     "POSITION",
		"LOSSES":       "LOSSES",
		"CHANGES":      "CHANGES 0:0 TABLE bookings",
		"CHANGES mail": fmt.Sprintf("CHANGES %v CONSUMER mail TABLE bookings", position),
		"CHANGES new":  "CHANGES 0:0 CONSUMER new TABLE bookings",
	}
	confirmedReplica := fmt.Sprintf(`{"name": %q, "confirm": true}`, f.otherReplica.Name)
	release := fmt.Sprintf(`"release": {"max_cluster_version": %d}`, api.GetRelease().MaxClusterVersion)
	for operation, argument := range map[string]string{
		api.AdminStatus: "{}", api.AdminHistory: "{}", api.AdminUpgradeStatus: "{}", api.AdminUpgradeFinalize: "{}",
		api.AdminTableList: "{}", api.AdminScopeList: "{}", api.AdminUserList: "{}", api.AdminConsumerList: "{}",
		api.AdminSlowWrites: "{}", api.AdminSlowRequests: "{}", api.AdminClientList: "{}", api.AdminVerify: "{}",
		api.AdminHotKeys: "{}", api.AdminTableSizes: "{}",
		api.AdminBackupRead: "{}", api.AdminBackupEnd: "{}", api.AdminArchiveRead: "{" + release + "}",
		api.AdminBackupBegin:     `{"format_version": 3, ` + release + "}",
		api.AdminPlan:            fmt.Sprintf(`{"down": [%q]}`, f.replica.Name),
		api.AdminTableCreate:     `{"name": "created"}`,
		api.AdminTableAlter:      `{"name": "events", "write_while_fenced": true}`,
		api.AdminTableDrop:       `{"name": "sailings"}`,
		api.AdminIndexList:       `{"table": "sailings"}`,
		api.AdminIndexCreate:     `{"table": "sailings", "name": "created", "fields": ["/vessel"]}`,
		api.AdminIndexDrop:       `{"table": "sailings", "name": "by_port"}`,
		api.AdminScopeCreate:     `{"name": "created", "text": "ASYNC"}`,
		api.AdminScopeAlter:      `{"name": "custom", "text": "ASYNC"}`,
		api.AdminScopeDrop:       `{"name": "custom"}`,
		api.AdminScopeDegrade:    `{"name": "strict"}`,
		api.AdminScopeRestore:    `{"name": "strict"}`,
		api.AdminScopeExplain:    `{"scope": "strict"}`,
		api.AdminScopeAdvise:     `{"name": "strict"}`,
		api.AdminUserCreate:      `{"name": "created", "password": "created"}`,
		api.AdminUserAlter:       `{"name": "root", "password": "changed"}`,
		api.AdminUserDrop:        `{"name": "root"}`,
		api.AdminConsumerDrop:    `{"name": "mail"}`,
		api.AdminNodeAdd:         `{"name": "w9", "group": "w", "witness": true, "peer_address": "127.0.0.1:1"}`,
		api.AdminNodeRemove:      confirmedReplica,
		api.AdminNodePromote:     confirmedReplica,
		api.AdminNodeDemote:      confirmedReplica,
		api.AdminDeclareLost:     confirmedReplica,
		api.AdminSwitchover:      confirmedReplica,
		api.AdminLossAcknowledge: `{"epoch": 1}`, api.AdminLossWrites: `{"epoch": 1}`, api.AdminLossResubmit: `{"epoch": 1}`,
	} {
		commands["ADMIN "+operation] = fmt.Sprintf("ADMIN %s '%s'", operation, argument)
	}
	return commands
}

// The replies to unknown names list the known ones.
func TestTableHasEveryCommand(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	connection, commands := f.dialNode(f.leader), f.listCommands(client.Position{}, "")
	for prefix, marker := range map[string]string{"": "the data commands are ", "ADMIN ": "expected one of "} {
		_, list, isListed := strings.Cut(connection.runLine(prefix+"absent"), marker)
		require.True(t, isListed)
		for _, name := range regexp.MustCompile(", | and ").Split(list, -1) {
			assert.Contains(t, commands, prefix+name)
		}
	}
}

// createUser gives the user its name as its password. The first must be root, as which f.database then logs in.
func (f *fixture) createUser(name string, rights map[string]string) {
	f.t.Helper()
	_, err := f.database.CreateUser(f.t.Context(), client.User{Name: name, Password: name, Rights: rights})
	require.NoError(f.t, err)
	if name == "root" {
		f.database = f.newClient(name, f.leader, f.otherReplica)
	}
}

var adminRights = map[string]string{"*": "admin"}

// dialAsUser waits until node knows the user.
func (f *fixture) dialAsUser(node devcluster.Node, name string) *rawConnection {
	f.t.Helper()
	connection := f.dialNode(node)
	f.waitUntil("the login succeeds", func() bool { return connection.runLine("AUTH "+name+" "+name) == "" })
	return connection
}

// commandSet holds a connection to the replica for each command.
type commandSet struct {
	commands    map[string]string
	connections map[string]*rawConnection
}

// prepareCommands creates root, the user called subject, and the objects that the commands use.
func (f *fixture) prepareCommands(subjectRights map[string]string) commandSet {
	f.t.Helper()
	f.createUser("root", adminRights)
	f.createUser("subject", subjectRights)
	_, err := f.database.CreateScope(f.t.Context(), "custom", "MAJORITY CLUSTER")
	require.NoError(f.t, err)
	index := client.IndexDefinition{Table: "sailings", Name: "by_port", Fields: []string{"/port"}}
	require.NoError(f.t, f.database.EnsureIndex(f.t.Context(), index))
	_, err = f.database.GetChanges(f.t.Context(), client.ChangesQuery{Consumer: "mail", Table: "bookings"})
	require.NoError(f.t, err)
	snapshot, err := f.database.TakeSnapshot(f.t.Context(), api.MaxSnapshotTTL)
	require.NoError(f.t, err)
	position := f.commitOperations(client.Put("bookings", "k", []byte("value")))
	_, err = f.newClient("root", f.replica).GetChanges(f.t.Context(), client.ChangesQuery{After: position})
	require.NoError(f.t, err)
	set := commandSet{f.listCommands(position, snapshot.ID), map[string]*rawConnection{}}
	for name := range set.commands {
		set.connections[name] = f.dialAsUser(f.replica, "subject")
	}
	return set
}

// runCommands sends the named commands at once, calls beforeReplies, and returns the error of each, or "".
func (s commandSet) runCommands(names []string, beforeReplies func()) map[string]string {
	for _, name := range names {
		s.connections[name].sendLine(s.commands[name])
	}
	beforeReplies()
	errorTexts := map[string]string{}
	for _, name := range names {
		errorTexts[name] = s.connections[name].readError()
	}
	return errorTexts
}

func (s commandSet) listNamesWithout(omitted ...string) []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(s.commands)), func(name string) bool {
		return slices.Contains(omitted, name)
	})
}
