package cli_test

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/codec/resp"
)

func TestRequestIDsOnTheCommandLine(t *testing.T) {
	c := startCluster(t)
	since := strings.TrimSpace(c.runCommand("position"))
	add := []string{"add", "sailings", "s", "010", "--id", "r1", "--since", since}
	first, second := runJSON[client.Receipt](c.shell, add...), runJSON[client.Receipt](c.shell, add...)
	assert.Equal(t, []any{[]int64{10}, false}, []any{first.Results, first.Replayed})
	assert.Equal(t, []any{[]int64{10}, true}, []any{second.Results, second.Replayed})
	c.requireFailure("reused", "add", "sailings", "s", "1", "--id", "r1")
	assert.Regexp(t, `(?s)committed.*rule +[A-Z]`, c.runCommand("cancel", "r1", "--since", since))

	assert.Equal(t, "cancelled", runJSON[client.Outcome](c.shell, "cancel", "r2").State)
	c.requireFailure("cancelled", "add", "sailings", "s", "1", "--id", "r2")
	c.requireFailure("CONFLICT operation=1 reason=absent", "add", "sailings", "other", "1", "--if-exists")
	c.requireFailure("SINCE", "add", "sailings", "s", "1", "--id", "r3", "--since", "1000000:1")
	c.runCommand("add", "sailings", "s", "1", "--if-exists")
	assert.Equal(t, "11\n", c.runCommand("get", "sailings", "s"))
}

func TestInvalidFlagsOfDataCommandsWriteNothing(t *testing.T) {
	c := startCluster(t)
	for commandLine, expected := range map[string]string{
		"put bookings k v --ttl 0":                       "invalid TTL",
		"put bookings k v --ttl 1.5":                     "--ttl",
		"put bookings k v --ttl 15m":                     "--ttl",
		"put bookings k v --ttl=-1":                      "--ttl",
		"put bookings k v --ttl 4294967296":              "--ttl",
		"put bookings k v --ttl 5 --ttl 6":               "--ttl is repeated",
		"put bookings k v --id=":                         "--id is empty",
		"put bookings k v --scope=":                      "--scope is empty",
		"put bookings k v --since=":                      "--since",
		"put bookings k v --since 0:0":                   "--since",
		"put bookings k v --if-version=":                 "--if-version",
		"put bookings k v --if-version 0:0":              "version 0:0",
		"put bookings k v --if-absent --if-exists":       "can't be used together",
		"delete bookings k --if-version 1:1 --if-exists": "can't be used together",
		"add bookings k 0x10":                            "invalid integer",
		"add bookings k 1_000":                           "invalid integer",
		"add bookings k 1 --min=":                        "--min",
		"add bookings k 1 --max 0 --max 5":               "--max is repeated",
		"add bookings k 9 --min 010":                     "below_min",
		"get bookings k --stale 500":                     "--stale",
		"get bookings k --stale=-1s":                     "--stale",
		"range bookings --limit 0":                       "--limit",
		"range bookings --limit 10001":                   "LIMIT",
		"changes --limit 0":                              "--limit",
		"changes --table=":                               "--table is empty",
		"import - --start-line 0":                        "--start-line",
		"import - --table=":                              "--table is empty",
		"await 1:1 --scope=":                             "--scope is empty",
	} {
		c.requireFailure(expected, strings.Fields(commandLine)...)
	}
	assert.Empty(t, c.listRows(client.RangeQuery{Table: "bookings"}))
}

// requestJSON sends a GET if body is empty, and otherwise a POST.
func (c *testCluster) requestJSON(path, body string) (reply map[string]any) {
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	url := "http://" + c.cluster.GetManifest().GetDataNodes()[1].HTTPAddress + "/v1/" + path
	request, err := http.NewRequestWithContext(c.t.Context(), method, url, strings.NewReader(body))
	require.NoError(c.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer func() { _ = response.Body.Close() }()
	require.NoError(c.t, json.NewDecoder(response.Body).Decode(&reply))
	return reply
}

func TestRequestIDsOverHTTP(t *testing.T) {
	c := startCluster(t)
	since := c.requestJSON("position", "")["position"]
	put := fmt.Sprintf(`{"table": "bookings", "key": "k", "value": "v", "ttl_seconds": 900, "id": "r1", "since": %q}`,
		since)
	assert.Equal(t, false, c.requestJSON("put", put)["replayed"])
	assert.Equal(t, true, c.requestJSON("put", put)["replayed"])
	assert.InDelta(t, 800_000, c.requestJSON("get", `{"table": "bookings", "key": "k"}`)["ttl_ms"], 100_000)
	outcome := c.requestJSON("outcome", `{"id": "r1"}`)
	assert.Equal(t, []any{"committed", false}, []any{outcome["state"], outcome["at_risk"]})
	assert.NotEmpty(t, outcome["rule"])
	assert.NotEmpty(t, outcome["confirmed_by"])

	conflict := c.requestJSON("txn", `{"id": "r2", "operations": [{"operation": "delete", "table": "bookings", "key": "k"},
		{"operation": "add", "table": "sailings", "key": "s", "delta": 1, "if_exists": true}]}`)
	assert.Equal(t, []any{"CONFLICT", 2.0, "absent"}, []any{conflict["code"], conflict["operation"], conflict["reason"]})
	assert.Equal(t, "cancelled", c.requestJSON("cancel", `{"id": "r3"}`)["state"])
	assert.Equal(t, "ABORTED", c.requestJSON("delete", `{"table": "bookings", "key": "k", "id": "r3"}`)["code"])
	assert.Equal(t, "ERR", c.requestJSON("delete", `{"table": "bookings", "key": "k", "if_version": null}`)["code"])
	assert.Equal(t, "v\n", c.runCommand("get", "bookings", "k"))
}

func TestConflictThroughAnotherNodeStandsWhenThePausedNodeResumes(t *testing.T) {
	c := startCluster(t)
	database := newClient(t, client.Options{Addresses: []string{c.addresses[1], c.addresses[0]}})
	options := client.WriteOptions{Scope: "majority"}
	_, err := database.Commit(t.Context(), options, client.Put("sailings", "s", []byte("0")))
	require.NoError(t, err)
	c.injectFault("pause", "a2")
	_, err = database.Commit(t.Context(), options, client.Add("sailings", "s", -1).WithMin(0))
	require.ErrorIs(t, err, client.ErrConflict)
	_, err = database.Commit(t.Context(), options, client.Add("sailings", "s", 1))
	require.NoError(t, err)
	c.injectFault("resume", "a2")
	c.runCommand("put", "sailings", "other", "v", "--addr", c.addresses[1])
	assert.Equal(t, "1\n", c.runCommand("get", "sailings", "s", "--addr", c.addresses[1]))
}

func TestFencedTableAcceptsNewEventsByDefault(t *testing.T) {
	c := startCluster(t)
	c.fenceEvents()
	// The Client's cached position is of the fenced epoch.
	_, err := c.database.Get(t.Context(), "bookings", "k", client.ReadOptions{})
	require.NoError(t, err)
	_, err = c.database.Commit(t.Context(), client.WriteOptions{Scope: "async"}, client.Put("events", "client", nil))
	require.NoError(t, err)
	c.runCommand("put", "events", "command-line", "v", "--scope", "async")
	const refusedAttempt = "UNKNOWN id=r1 this attempt had no effect, but an earlier one may have: REFUSED"
	c.requireFailure(refusedAttempt, "put", "events", "own-id", "v", "--scope", "async", "--id", "r1")
}

func TestIdleClientWritesAfterItsPositionIsForgotten(t *testing.T) {
	c := startCluster(t, "request_id_retention=1s", "request_id_memory=0")
	first, err := c.database.Commit(t.Context(), client.WriteOptions{}, client.Add("sailings", "s", 1))
	require.NoError(t, err)
	waitUntil(t, func() bool {
		_, diagnostics, _ := c.tryCommand("put", "bookings", "k", "v", "--since", first.Position.String())
		return strings.Contains(diagnostics, "older than the remembered")
	})
	c.requireFailure("UNKNOWN", "cancel", "r1", "--since", first.Position.String())
	second, err := c.database.Commit(t.Context(), client.WriteOptions{}, client.Add("sailings", "s", 1))
	require.NoError(t, err)
	assert.Equal(t, []int64{2}, second.Results)
}

func TestDocumentedHoldReturnsItsCapacityExactlyOnce(t *testing.T) {
	page, err := os.ReadFile("../../docs/guide/application.md")
	require.NoError(t, err)
	lines := regexp.MustCompile(`(?m)^(TXN|PATCH) .*$`).FindAllString(string(page), -1)
	require.Len(t, lines, 3)
	commands := map[string]string{"hold": lines[0], "confirm": lines[1], "release": lines[2], "delete": "DELETE bookings b2"}

	c := startCluster(t)
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", c.addresses[1])
	require.NoError(t, err)
	defer func() { _ = socket.Close() }()
	reader := resp.NewReader(socket, 4096)
	c.runCommand("put", "sailings", "s1", "1")
	for i, step := range []struct {
		name, expectedCapacity string
		isConflict             bool
	}{
		{"hold", "0", false}, {"release", "1", false}, {"release", "1", true}, {"confirm", "1", true},
		{"hold", "1", true}, {"delete", "1", false}, {"hold", "0", false}, {"confirm", "0", false}, {"release", "0", true},
	} {
		// Each step has its own ID, so that only the conditions protect the capacity.
		_, err := fmt.Fprint(socket, strings.Replace(commands[step.name], "ID ", fmt.Sprint("ID ", i), 1), "\r\n")
		require.NoError(t, err)
		reply, err := reader.ReadValue()
		require.NoError(t, err)
		assert.Equal(t, step.isConflict, reply.Type == resp.TypeError, "step %d: %s", i, reply.Bytes)
		assert.Equal(t, step.expectedCapacity+"\n", c.runCommand("get", "sailings", "s1"), "step %d", i)
	}
	assert.Equal(t, []string{`b2={"sailing":"s1","state":"confirmed","deadline":4102444800000}`}, c.listRows(client.RangeQuery{Table: "bookings"}))
}
