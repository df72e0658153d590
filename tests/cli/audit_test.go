package cli_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/base/audit"
	"github.com/tervola/quorate/internal/base/loopback/loopbacktest"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

const auditPassword = "secret-password"

// auditedServer is a node or a router whose cluster has the users root and reader. reader may read only sailings.
type auditedServer struct {
	t                                   *testing.T
	clientAddress, httpAddress, logPath string
}

func startAuditedServers(t *testing.T) (node, router auditedServer) {
	directory := t.TempDir()
	node = auditedServer{t: t, logPath: filepath.Join(directory, "node.jsonl")}
	options := devcluster.Options{Groups: "a=1", NoWitness: true, ServeArguments: []string{"--audit-log", node.logPath}}
	member := clustertest.StartCluster(t, options).GetManifest().GetDataNodes()[0]
	node.clientAddress, node.httpAddress = member.ClientAddress, member.HTTPAddress
	anonymous := shell{t: t}.withEnvironment("QUORATE_ADDR=" + node.clientAddress)
	anonymous.runCommand("table", "create", "salaries")
	anonymous.withInput(auditPassword).runCommand("user", "create", "root", "--right", "*=admin")
	node.logIn("root").withInput(auditPassword).runCommand("user", "create", "reader", "--right", "sailings=read")

	router = auditedServer{t, loopbacktest.ReserveAddress(t), loopbacktest.ReserveAddress(t), filepath.Join(directory, "router.jsonl")}
	process := devcluster.NewCommand(t.Context(), conventionalFileLimit, clustertest.GetExecutable(), []string{
		"router", "--listen", router.clientAddress, "--http", router.httpAddress, "--addr", node.clientAddress,
		"--audit-log", router.logPath,
	})
	process.Stderr = t.Output()
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() })
	waitUntil(t, func() bool {
		_, _, err := router.logIn("root").tryCommand("put", "sailings", "secret-key", "secret-value")
		return err == nil
	})
	return node, router
}

func (s auditedServer) logIn(user string) shell {
	return shell{t: s.t}.withEnvironment("QUORATE_ADDR="+s.clientAddress, "QUORATE_USER="+user, "QUORATE_PASSWORD="+auditPassword)
}

// sendCommands returns the text of the last reply.
func (s auditedServer) sendCommands(commands ...[]string) (text string) {
	connection, err := new(net.Dialer).DialContext(s.t.Context(), "tcp", s.clientAddress)
	require.NoError(s.t, err)
	defer func() { _ = connection.Close() }()
	reader := resp.NewReader(connection, 4096)
	for _, command := range commands {
		_, err := connection.Write(resp.AppendCommand(nil, command...))
		require.NoError(s.t, err)
		reply, err := reader.ReadValue()
		require.NoError(s.t, err)
		text = reply.GetText()
	}
	return text
}

// sendRequest uses POST if body is not empty, and logs in if user is not.
func (s auditedServer) sendRequest(user, path, body string) string {
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(s.t.Context(), method, "http://"+s.httpAddress+path, strings.NewReader(body))
	require.NoError(s.t, err)
	if request.Close = true; user != "" {
		request.SetBasicAuth(user, auditPassword)
	}
	response, err := http.DefaultClient.Do(request)
	require.NoError(s.t, err)
	defer func() { _ = response.Body.Close() }()
	content, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	return string(content)
}

// waitForRecords compares all fields but the detail, and the argument by its prefix.
func (s auditedServer) waitForRecords(expectedRecords ...audit.Record) {
	for _, expected := range expectedRecords {
		require.EventuallyWithT(s.t, func(t *assert.CollectT) {
			content, err := os.ReadFile(s.logPath)
			require.NoError(t, err)
			isExpected := func(line string) bool {
				var actual audit.Record
				if json.Unmarshal([]byte(line), &actual) != nil || !actual.Address.IsLoopback() ||
					!strings.HasPrefix(actual.Argument, expected.Argument) {
					return false
				}
				actual.Address, actual.Detail, actual.Argument = expected.Address, "", expected.Argument
				return actual == expected
			}
			require.True(t, slices.ContainsFunc(strings.Split(string(content), "\n"), isExpected), "%+v is not in\n%s", expected, content)
		}, time.Minute, 20*time.Millisecond)
	}
}

func TestReadersConsumerIsNoAdministrativeChange(t *testing.T) {
	t.Parallel()
	node, router := startAuditedServers(t)
	for _, server := range []auditedServer{node, router} {
		server.logIn("reader").runCommand("changes", "--table", "sailings", "--consumer", "mine")
		server.logIn("reader").runCommand("consumer", "drop", "mine")
		server.waitForRecords(audit.Record{Event: "admin", User: "reader", Operation: "consumer.drop", Argument: `{"name":"mine"`, Result: "ok"})
		content, err := os.ReadFile(server.logPath + audit.ChangesSuffix)
		require.NoError(t, err)
		require.NotContains(t, string(content), "consumer.drop")
	}
	require.NotContains(t, node.logIn("root").runCommand("status", "--json"), "consumer.drop")
}

func TestAuditLogRecordsEachKindOfAction(t *testing.T) {
	t.Parallel()
	node, router := startAuditedServers(t)
	const forgedName = "x\"}\n{\"event\":\"admin\""
	for i, server := range []auditedServer{node, router} {
		root, reader, user := server.logIn("root"), server.logIn("reader"), fmt.Sprint("user", i)
		root.withInput(auditPassword).runCommand("user", "create", user)
		root.runCommand("backup", "--output", filepath.Join(t.TempDir(), "backup"))
		reader.runCommand("export", "sailings")
		reader.requireFailure("NOPERM", "export", "salaries")
		reader.requireFailure("NOPERM", "put", "sailings", "secret-key", "secret-value")
		reader.requireFailure("NOPERM", "get", "salaries", "secret-key")
		reader.requireFailure("NOPERM", "changes", "--table", "salaries")
		reader.requireFailure("NOPERM", "table", "drop", "salaries", "--yes")
		require.Contains(t, server.sendCommands([]string{"AUTH", auditPassword, "root"}), "NOAUTH")
		require.Contains(t, server.sendCommands([]string{"AUTH", "reader", "wrong"}), "NOAUTH")
		require.Contains(t, server.sendCommands([]string{"AUTH", "reader", auditPassword}, []string{"GET", forgedName, "k"}), "NOPERM")
		require.Contains(t, server.sendCommands([]string{"GET", "sailings", "secret-key"}), "NOAUTH")
		require.Contains(t, server.sendRequest("unknown", "/v1/status", ""), "NOAUTH")
		require.Contains(t, server.sendRequest(user, "/v1/get", `{"table": "sailings", "key": "secret-key"}`), "NOPERM")
		require.Contains(t, server.sendRequest("root", "/v1/admin/user.alter", `{"name": "root", "pasword": "secret"}`), "ERR")
		joined := []string{"ADMIN", `user.create {"name": "x", "password": "secret"}`}
		require.Contains(t, server.sendCommands([]string{"AUTH", "root", auditPassword}, joined), "ERR")
		server.sendRequest("root", "/v1/admin/user.drop", `{"name": "`+user+`"}`)
		server.waitForRecords(
			audit.Record{Event: "login", User: "reader", Result: "ok"},
			audit.Record{Event: "login", User: user, Result: "ok"},
			audit.Record{Event: "login", User: audit.UnknownUser, Result: "NOAUTH"},
			audit.Record{Event: "login", User: "reader", Result: "NOAUTH"},
			audit.Record{Event: "denial", User: "reader", Operation: "read", Table: forgedName, Result: "NOPERM"},
			audit.Record{Event: "denial", Result: "NOAUTH"},
			audit.Record{Event: "denial", User: "reader", Operation: "write", Result: "NOPERM"},
			audit.Record{Event: "denial", User: "reader", Operation: "read", Table: "salaries", Result: "NOPERM"},
			audit.Record{Event: "denial", User: user, Operation: "read", Table: "sailings", Result: "NOPERM"},
			audit.Record{Event: "denial", User: "reader", Operation: "changes", Table: "salaries", Result: "NOPERM"},
			audit.Record{Event: "denial", User: "reader", Operation: "table.drop", Argument: `{"name":"salaries"`, Result: "NOPERM"},
			audit.Record{Event: "admin", User: "root", Operation: "user.create", Argument: `{"name":"` + user, Result: "ok"},
			audit.Record{Event: "admin", User: "root", Operation: "user.drop", Argument: `{"name":"` + user, Result: "ok"},
			audit.Record{Event: "admin", User: "root", Operation: "user.alter", Result: "ERR"},
			audit.Record{Event: "admin", User: "root", Operation: "(redacted)", Result: "ERR"},
			audit.Record{Event: "backup", User: "root", Operation: "backup.begin", Result: "ok"},
			audit.Record{Event: "backup", User: "root", Operation: "backup.end", Result: "ok"},
			audit.Record{Event: "export", User: "reader", Operation: "read", Table: "sailings", Result: "ok"},
		)
		require.Contains(t, server.sendRequest("", "/metrics", ""), "quorate_audit_lost_lines_total 0")
	}
	node.waitForRecords(
		audit.Record{Event: "login", User: "reader", ViaRouter: true, Result: "ok"},
		audit.Record{Event: "login", User: audit.UnknownUser, ViaRouter: true, Result: "NOAUTH"},
		audit.Record{Event: "denial", User: "reader", ViaRouter: true, Operation: "write", Result: "NOPERM"},
		audit.Record{Event: "export", User: "reader", ViaRouter: true, Operation: "read", Table: "sailings", Result: "ok"},
		audit.Record{Event: "admin", User: "root", Operation: "user.drop", Argument: `{"name":"user1"`, Result: "ok"},
	)
	for _, path := range []string{node.logPath, router.logPath, node.logPath + ".admin", router.logPath + ".admin"} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Contains(t, string(content), "user.drop")
		require.NotContains(t, string(content), "secret")
		require.NotRegexp(t, `"export".*salaries`, string(content))
	}
}

func TestRouterRefusesAnAuditLogThatItCannotOpen(t *testing.T) {
	t.Parallel()
	shell{t: t}.requireFailure("cannot open the audit log", "router", "--listen", loopbacktest.ReserveAddress(t),
		"--addr", loopbacktest.ReserveAddress(t), "--audit-log", t.TempDir())
}

func TestReportsNameOnlyTheTablesThatTheUserMayRead(t *testing.T) {
	t.Parallel()
	node, router := startAuditedServers(t)
	node.logIn("root").runCommand("put", "salaries", "k", "v")
	for _, report := range []struct {
		server     auditedServer
		path, body string
	}{
		{node, "/metrics", ""},
		{node, "/v1/admin/history", "{}"}, {router, "/v1/admin/history", "{}"},
		{node, "/v1/admin/table.list", "{}"}, {router, "/v1/admin/table.list", "{}"},
		{node, "/v1/admin/table.sizes", "{}"}, {router, "/v1/admin/table.sizes", "{}"},
		{node, "/v1/admin/plan", `{"down": ["a1"]}`},
	} {
		waitUntil(t, func() bool {
			content := report.server.sendRequest("root", report.path, report.body)
			return strings.Contains(content, `"salaries"`) && strings.Contains(content, `"sailings"`)
		})
		content := report.server.sendRequest("reader", report.path, report.body)
		assert.Contains(t, content, "sailings", report.path)
		assert.NotContains(t, content, "salaries", report.path)
	}
	for _, server := range []auditedServer{node, router} {
		waitUntil(t, func() bool {
			server.logIn("root").runCommand("put", "salaries", "secret-key", "v")
			return strings.Contains(server.sendRequest("root", "/v1/admin/hot-keys", "{}"), "secret-key") &&
				strings.Contains(server.sendRequest("root", "/v1/admin/slow-requests", "{}"), "secret-key")
		})
		for _, path := range []string{"/v1/admin/hot-keys", "/v1/admin/slow-requests"} {
			assert.Contains(t, server.sendRequest("reader", path, "{}"), "NOPERM")
		}
	}
	for _, user := range []string{"", "unknown"} {
		content := node.sendRequest(user, "/metrics", "")
		assert.Contains(t, content, "quorate_is_leader 1")
		assert.NotContains(t, content, "table=")
	}
}
