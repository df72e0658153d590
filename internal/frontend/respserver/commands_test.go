package respserver_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// startRejectingNode fails the test if any request reaches the leader.
func startRejectingNode(t *testing.T) *respservertest.Node {
	return respservertest.Start(t, respservertest.Config{Respond: func(*api.Request) api.Response {
		t.Error("a request reached the leader")
		return api.Response{}
	}})
}

func TestReplyFormats(t *testing.T) {
	node := respservertest.Start(t, respservertest.Config{})
	node.SetState(metadata.State{
		Tables: []metadata.Table{{ID: 1, Name: "events"}},
		Losses: []metadata.Loss{{Epoch: 1, AfterIndex: 5, Tables: []api.TableID{1, 2}, IsListed: true}},
		Fences: []metadata.Fence{
			{Epoch: 2, AfterIndex: 9, Grants: []metadata.Grant{{Tables: []api.TableID{1}}, {Tables: []api.TableID{1}}}},
		},
	})
	client := respservertest.Dial(t, node)
	for command, expected := range map[string]string{
		"PUT t k v":             expectedReceipt,
		"AWAIT 3:1042":          expectedReceipt,
		"GET t k STALE 5":       "[value k version 3:1042 in_doubt :0 ttl_ms null]",
		"RANGE t a z":           "[rows [[a a 3:1042]] next z in_doubt :0]",
		`RANGE t a ""`:          "[rows [[a a 3:1042]] next null in_doubt :0]",
		"OUTCOME r":             "[state committed position 3:1042 rule ANY 2 CLUSTER confirmed_by a1,a2 at_risk :0 user null]",
		"CANCEL r":              "[state committed position 3:1042 rule ANY 2 CLUSTER confirmed_by a1,a2 at_risk :0 user null]",
		"POSITION":              "[position 3:1042 time :0]",
		"LOSSES":                "[[epoch :1 after_index :5 tables [events #2] state lost] [epoch :2 after_index :9 tables [events] state in_doubt]]",
		"CHANGES 1:2 TABLE t":   "[changes [[position 1:2 version 1:2 table t operation delete key k value null time :0 user null expires_at null expired :0]] next 1:2]",
		"ADMIN status {}":       `["","status","{}"]`,
		"ping":                  "PONG",
		"ECHO x":                "x",
		"SELECT 0":              "OK",
		"COMMAND DOCS":          "[]",
		"CLIENT SETINFO a b":    "OK",
		"CLIENT TRACKING OPTIN": "OK",
	} {
		assert.Equal(t, expected, client.RunInline(command))
	}
	require.Contains(t, client.RunInline("INFO"), "loading:0")
	require.Contains(t, client.RunInline("HELLO 3 SETNAME x"), "{server quorate version 7.0.0 proto :3")
	require.Equal(t, "{value k version 3:1042 in_doubt :0 ttl_ms null}", client.RunInline("GET t k"))
	require.Equal(t, "OK", client.RunInline("QUIT"))
	client.RequireEOF()
}

func TestRemainingTTLIsNullOrNotNegative(t *testing.T) {
	client := respservertest.Dial(t, respservertest.Start(t, respservertest.Config{Respond: func(*api.Request) api.Response {
		rows := []api.Row{{Key: []byte("a")}, {Key: []byte("b"), ExpiresAt: 999}, {Key: []byte("c"), ExpiresAt: 1005}}
		return api.Response{Found: true, ExpiresAt: 1250, UnixMillis: 1000, Rows: rows}
	}}))
	require.Contains(t, client.RunInline("GET t k"), "ttl_ms :250]")
	require.Equal(t, "[rows [[a  0:0 null] [b  0:0 :0] [c  0:0 :5]] next null in_doubt :0 time :1000]",
		client.RunInline("RANGE t a z WITHTTL"))
}

func TestFingerprintCoversTheUncompressedValue(t *testing.T) {
	value := strings.Repeat("compressible", 1000)
	expected := api.ComputeFingerprint([]api.Operation{{Table: []byte("t"), Key: []byte("k"), Value: []byte(value)}})
	client := respservertest.Dial(t, respservertest.Start(t, respservertest.Config{Respond: func(request *api.Request) api.Response {
		assert.Less(t, len(request.Operations[0].Value), len(value))
		assert.Equal(t, expected, request.Fingerprint)
		return api.Response{Receipt: api.Receipt{Replayed: true}}
	}}))
	require.Contains(t, client.RunCommand("PUT", "t", "k", value), "replayed :1]")
}

func TestMissIsNullUnlessInDoubt(t *testing.T) {
	client := respservertest.Dial(t, respservertest.Start(t, respservertest.Config{Respond: func(request *api.Request) api.Response {
		return api.Response{InDoubt: string(request.Table) == "fenced"}
	}}))
	require.Equal(t, "null", client.RunInline("GET t k"))
	require.Equal(t, "[value null version null in_doubt :1 ttl_ms null]", client.RunInline("GET fenced k"))
}

func TestInvalidCommandsNameTheCauseAndKeepTheConnection(t *testing.T) {
	client := respservertest.Dial(t, startRejectingNode(t))
	for command, expected := range map[string]string{
		"SET k v":                           "use PUT table key value",
		"GET k":                             "the syntax is GET table key",
		`"NO\r\n+OK"`:                       `unknown command "NO\r\n+OK"`,
		"PUT t k v IFABSENT IFVERSION 1:1":  "IFABSENT and IFVERSION are mutually exclusive",
		"PUT t k v IFEXISTS IFABSENT ID r":  "IFEXISTS and IFABSENT are mutually exclusive",
		"PUT t k v IFABSENT":                "add ID <unique request ID>",
		"DELETE t k IFEXISTS":               "needs an ID",
		"PUT t k v IFVERSION 1:1 SINCE 1:1": "needs an ID",
		"TXN PUT t k v CHECK t l IFEXISTS":  "needs an ID",
		"PUT t k v ID a id b":               "option ID is repeated",
		"PUT t k v SINCE 0:0 SINCE 1:1":     "option SINCE is repeated",
		"PUT t k v SINCE -1:1":              "SINCE: invalid position",
		"PUT t k v TTL 1 TTL 1":             "option TTL is repeated",
		"PUT t k v TTL -1":                  "invalid TTL",
		"PUT t k v TTL 4294967296":          "invalid TTL",
		"PUT t k v TTL 0x10":                "invalid TTL",
		`PUT t k v SCOPE ""`:                "scope is empty",
		"ADD t k 1 IFVERSION 1:1 ID r":      "ADD does not allow IFVERSION",
		"ADD t k 1_000 ID r":                "invalid delta",
		"ADD t k 9223372036854775808 ID r":  "invalid delta",
		"ADD t k 1 TTL 5 ID r":              `unexpected argument "TTL"`,
		"CHANGES 0:0 BLOCK 0 BLOCK 5":       "option BLOCK is repeated",
		"GET t k STALE -1":                  "invalid STALE",
		"RANGE t a z LIMIT 0":               "invalid LIMIT",
		`CANCEL ""`:                         "request ID is empty",
		"POSITION 1:1":                      "unexpected argument",
		"QUERY t i GE 1 EQ 2":               "EQ follows GE",
		"PUT t k v IFVERSION 7":             "expected epoch:index",
		"PUT t k v TTL 0":                   "invalid TTL",
		"PUT t k v SCOPE":                   "missing argument: scope",
		`PUT t k v ID ""`:                   "request ID is empty",
		`PUT t "" v`:                        "key is empty",
		"DELETE t k IFABSENT":               "DELETE does not allow IFABSENT",
		"ADD t k 1":                         "needs an ID",
		"ADD t k 1.5 ID r":                  "invalid delta",
		"ADD t k 1 MIN 2 MAX 1 ID r":        "MIN 2 exceeds MAX 1",
		"TXN ID r":                          "0 operations",
		"TXN CHECK t k":                     "CHECK needs",
		"TXN PUT t k v SCOPE all":           `"SCOPE" must precede the first operation`,
		"GET t k STALE 1 AFTER 1:1":         "STALE and AFTER are mutually exclusive",
		"RANGE t a z LIMIT 10001":           "from 1 to 10000",
		"CHANGES 0:0 BLOCK 999999":          "the limit is 300000",
		"CLUSTER SLOTS":                     "cluster",
		"CLIENT MAINT_NOTIFICATIONS ON":     "unknown subcommand",

		"ADD t k 1 MIN -9223372036854775808 MIN 0 ID r":            "option MIN is repeated",
		"GET t " + strings.Repeat("k", api.MaxKeyBytes+1):          "key is too large",
		"TXN" + strings.Repeat(" DELETE t k", api.MaxOperations+1): "1001 operations",
	} {
		reply := client.RunInline(command)
		assert.Regexp(t, "^-ERR ", reply)
		assert.Contains(t, reply, expected)
	}
	value := strings.Repeat("v", api.MaxValueBytes)
	require.Contains(t, client.RunCommand("PUT", "t", "k", value+"v"), "value is too large")
	require.Contains(t, client.RunCommand(strings.Fields("TXN"+strings.Repeat(" PUT t k "+value, 5))...),
		"transaction is too large")
	require.Contains(t, client.RunInline("HELLO 4"), "-NOPROTO")
}

func TestHTTPBodyDoesNotRunAsCommands(t *testing.T) {
	client := respservertest.Dial(t, startRejectingNode(t))
	require.Contains(t, client.RunInline("POST / HTTP/1.1\r\nHost: localhost\r\n\r\nPUT t k v"), "this port serves RESP")
	client.RequireEOF()
}

func TestAuthenticationAndRightsApplyToOpenConnections(t *testing.T) {
	node := respservertest.Start(t, respservertest.Config{})
	client := respservertest.Dial(t, node)
	require.Equal(t, "PONG", client.RunInline("PING"))
	hash, err := auth.HashPassword("secret")
	require.NoError(t, err)
	setUser := func(hash, right string) {
		node.SetState(metadata.State{
			Users: []metadata.User{{Name: "app", PasswordHash: hash, Rights: map[string]string{"t": right}}},
		})
	}
	setUser(hash, "write")
	for _, command := range []string{"GET t k", "ADMIN status", "LOSSES", "HELLO 3", "AUTH app wrong"} {
		require.Contains(t, client.RunInline(command), "-NOAUTH")
	}
	anonymous := respservertest.Dial(t, node)
	require.Contains(t, anonymous.RunInline("*4\r\n$100000"), "-NOAUTH")
	anonymous.RequireEOF()

	require.Contains(t, client.RunInline("HELLO 2 AUTH app secret\r\nPUT t k "+strings.Repeat("v", 10000)), "proto :2")
	require.Equal(t, expectedReceipt, client.ReadReply())
	require.Equal(t, `["app","status",""]`, client.RunInline("ADMIN status"))
	setUser(hash, "read")
	for _, command := range []string{"PUT t k v", "GET other k", "CHANGES 0:0"} {
		require.Contains(t, client.RunInline(command), "-NOPERM")
	}
	setUser("changed", "read")
	require.Contains(t, client.RunInline("GET t k"), "-NOAUTH")
}

func TestChangesRefusesLongNamesBeforeItWaits(t *testing.T) {
	client, name := respservertest.Dial(t, respservertest.Start(t, respservertest.Config{})), strings.Repeat("n", 100_000)
	require.Contains(t, client.RunCommand("CHANGES", "1:2", "CONSUMER", name), "-ERR invalid consumer name")
	require.Contains(t, client.RunCommand("CHANGES", "1:2", "TABLE", name), "-ERR the table name has 100000 bytes")
}

func TestLossesMaskHiddenTables(t *testing.T) {
	node := respservertest.Start(t, respservertest.Config{})
	node.SetState(metadata.State{
		Users:  []metadata.User{newUser(t, "app", map[string]string{"events": "read"})},
		Tables: []metadata.Table{{ID: 1, Name: "events"}, {ID: 2, Name: "salaries"}},
		Losses: []metadata.Loss{{Epoch: 1, AfterIndex: 5, Tables: []api.TableID{1, 2}, IsListed: true}},
		Fences: []metadata.Fence{{Epoch: 2, AfterIndex: 9, Grants: []metadata.Grant{{Tables: []api.TableID{2}}}}},
	})
	client := respservertest.Dial(t, node)
	require.Equal(t, "OK", client.RunInline("AUTH app secret"))
	require.Equal(t,
		"[[epoch :1 after_index :5 tables [events #2] state lost] [epoch :2 after_index :9 tables [#2] state in_doubt]]",
		client.RunInline("LOSSES"))
}
