package indexes_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// The model orders rows by plain Go values, and so shares nothing with the encoding of the keys.
func TestQueriesMatchAModelOnEveryPath(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{RouterCount: 1})
	router := clustertest.NewClient(t, client.Options{Addresses: []string{c.cluster.GetManifest().Routers[0].ClientAddress}})
	c.buildIndex("by_port", false, "/port", "/teu")
	type booking struct {
		Port string `json:"port"`
		TEU  int    `json:"teu"`
	}
	random, model := rand.New(rand.NewPCG(1, 2)), map[string]booking{}
	for range 150 {
		key, row := fmt.Sprint("b", random.IntN(40)), booking{[]string{"FIHEL", "FIHE", "SEGOT"}[random.IntN(3)], random.IntN(24) - 12}
		var receipt client.Receipt
		switch current, exists := model[key]; {
		case exists && random.IntN(4) == 0:
			receipt = c.requireCommit(client.Delete(table, key))
			delete(model, key)
		case exists:
			receipt = c.requireCommit(client.Patch(table, key, fmt.Appendf(nil, `{"teu":%d.0}`, row.TEU)))
			model[key] = booking{current.Port, row.TEU}
		default:
			receipt = c.requireCommit(newPut(key, `{"port":%q,"teu":%d,"note":"%0900d"}`, row.Port, row.TEU, 0))
			model[key] = row
		}
		lower := random.IntN(24) - 16
		query := client.IndexQuery{
			Table: table, Index: "by_port", Equal: []any{row.Port}, Greater: lower, LessOrEqual: lower + 15,
			Limit: 1 + random.IntN(8), Reverse: random.IntN(2) == 0,
		}
		expected, expectedSum := slices.DeleteFunc(slices.Collect(maps.Keys(model)), func(key string) bool {
			return model[key].Port != row.Port || model[key].TEU <= lower || model[key].TEU > lower+15
		}), 0
		slices.SortFunc(expected, func(a, b string) int { return cmp.Or(cmp.Compare(model[a].TEU, model[b].TEU), cmp.Compare(a, b)) })
		if query.Reverse {
			slices.Reverse(expected)
		}
		for _, key := range expected {
			expectedSum += model[key].TEU
		}
		switch random.IntN(3) {
		case 0:
			query.After = receipt.Position
		case 1:
			snapshot, err := c.TakeSnapshot(t.Context(), 0)
			require.NoError(t, err)
			query.At = snapshot.ID
			c.requireCommit(newPut("later", `{"port":%q,"teu":%d}`, row.Port, lower+1))
		}
		for _, database := range []*client.Client{c.Client, router} {
			require.Equal(t, strings.Join(expected, " "), strings.Join(listKeys(t, database, query), " "), "%+v", query)
			whole := query
			whole.Limit = 0
			counted, err := database.Count(t.Context(), whole)
			require.NoError(t, err)
			require.Equal(t, client.Aggregate{Count: int64(len(expected))}, counted)
			summed, err := database.Sum(t.Context(), whole, "/teu")
			require.NoError(t, err)
			sum, _ := summed.Sum.Float64()
			require.Equal(t, []any{counted.Count, float64(expectedSum)}, []any{summed.Count, sum})
		}
		c.requireCommit(client.Delete(table, "later"))
	}
	require.Equal(t, map[string]uint64{"by_port": uint64(len(model))}, c.requireEqualIndexes())
}

func TestQueryThroughHTTPAndTheCommandLine(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{})
	file := filepath.Join(t.TempDir(), "rows.jsonl")
	var lines strings.Builder
	for i, value := range []string{
		`{"status":"HELD","price":0.10,"containers":[{"number":"B"},{"number":"A"},{"number":"A"}]}`,
		`{"status":"HELD","price":0.2,"containers":[]}`, `{"price":"unknown","containers":[{"number":"A"}]}`,
	} {
		fmt.Fprintf(&lines, `{"table":%q,"key":"b%d","value":%q}`+"\n", table, i, value)
	}
	require.NoError(t, os.WriteFile(file, []byte(lines.String()), 0o600))
	c.requireOutput("by_status of table bookings is ready", "index", "create", table, "by_status", "--field", "/status")
	c.requireOutput("", "import", file)
	c.requireOutput("scan of 3 rows", "index", "create", table, "by_container", "--field", "/containers/*/number")
	c.requireOutput(`bookings +by_container +/containers/\*/number +false +ready`, "index", "list")
	require.NotContains(t, c.requireOutput("bookings", "table", "list"), "index")
	c.requireOutput(`VALUE\nb0 .*\nb2 .*\nb0 .*\n$`, "query", table, "by_container")
	c.requireOutput(`VALUE\nb2 \S* +[\d:]+ +\{"/price":"unknown"\}\n$`, "query", table, "by_status", "--eq", "null", "--field", "/price")
	c.requireOutput(`^count +3\nsum +0.30\n$`, "query", table, "by_status", "--sum", "/price")
	c.requireOutput(`^\{"count":0,"sum":null,"next":null,"in_doubt":false\}`, "query", table, "by_status", "--lt=-5", "--count", "--json")
	c.requireOutput(`^count +0\n$`, "query", table, "by_status", "--gt", "-5", "--count")
	c.requireOutput(`^count +0\n$`, "query", table, "by_status", "--eq", "-5", "--count")
	note := c.requireOutput(`b1 (?s:.*)add --cursor`, "query", table, "by_status", "--ge", `""`, "--limit", "1", "--reverse")
	cursor := strings.TrimSuffix(note[strings.LastIndex(note, " ")+1:], ".\n")
	c.requireOutput(`VALUE\nb0 .*\n$`, "query", table, "by_status", "--ge", `""`, "--reverse", "--cursor", cursor)
	c.requireOutput(`a1 +3 (?s:.*) by_container +3 +3 +equal`, "verify")
	c.requireFailure("a string needs double quotes", "query", table, "by_status", "--eq", "HELD")
	c.requireFailure(`has only the fields ["/status"]`, "query", table, "by_status", "--eq", "1", "--gt", "1")
	c.requireFailure(`has no index "status"`, "query", table, "status")
	c.requireFailure("does not start with '/'", "index", "create", table, "other", "--field", "status")
	c.requireFailure("already exists", "index", "create", table, "by_status", "--field", "/other")

	for body, expected := range map[string]string{
		`"eq":["HELD"],"fields":["/price"],"limit":1`: `^\{"rows":\[\{"key":"b0","value":\{"/price":0.10\},.*"next":"[\w.-]+"`,
		`"eq":[null],"as_json":true,"stale_ms":1000`:  `"value":\{"price":"unknown",.*"next":null`,
		`"ge":"A","count":true,"sum":"/price"`:        `^\{"count":2,"sum":0.30,"next":null,"in_doubt":false\}`,
		`"count":true`:                                `^\{"count":3,"sum":null,`,
		`"count":true,"fields":["/price"]`:            `"code":"ERR"`,
	} {
		url := "http://" + c.cluster.GetManifest().GetDataNodes()[1].HTTPAddress + "/v1/query"
		response, err := http.Post(url, "application/json", strings.NewReader(`{"table":"bookings","index":"by_status",`+body+"}"))
		require.NoError(t, err)
		reply, err := io.ReadAll(response.Body)
		require.NoError(t, cmp.Or(err, response.Body.Close()))
		require.Regexp(t, expected, string(reply))
	}

	c.requireOutput("", "index", "drop", table, "by_status")
	c.requireFailure(`has no index "by_status"`, "query", table, "by_status", "--stale", "1s")
	require.NotContains(t, c.requireOutput("", "changes", "0:0", "--json"), "index")
}

func TestIndexesConstrainWrites(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{})
	c.buildIndex("by_reference", true, "/reference")
	c.requireCommit(newPut("secret", `{"reference":7001}`), newPut("b", `{"reference":2}`), newPut("c", "{}"), newPut("d", "{}"))

	_, err := c.commit(newPut("e", "{}"), newPut("b", `{"reference":7.001e3}`))
	require.NotRegexp(t, "secret|7001", requireConflict(t, err, 2, "duplicate"))
	_, err = c.commit(newPut("secret", `{"reference":2}`), newPut("b", `{"reference":7001}`))
	requireConflict(t, err, 1, "duplicate")
	c.requireCommit(newPut("secret", "{}"), newPut("b", `{"reference":7001}`), newPut("secret", `{"reference":2}`))
	require.Equal(t, []string{"c", "d", "secret", "b"}, listKeys(t, c.Client, client.IndexQuery{Index: "by_reference"}))

	for value, message := range map[string]string{
		"{not json": "not JSON", `{"reference":[1]}`: "is an array", `{"reference":"` + strings.Repeat("x", 513) + `"}`: "too long",
	} {
		_, err = c.commit(newPut("b", "%s", value).IfAbsent())
		require.ErrorIs(t, err, client.ErrInvalid)
		require.ErrorContains(t, err, message)
	}
	_, err = c.commit(client.Patch(table, "b", []byte(`{"reference":{"a":1}}`)))
	requireConflict(t, err, 1, "invalid_result")

	// These rows are too large for the sequencer's own edits, and for one page.
	for i := range 6 {
		c.requireCommit(newPut(fmt.Sprint("large", i), `{"note":"%01000000d","reference":"old%d"}`, 0, i))
		c.requireCommit(newPut(fmt.Sprint("large", i), `{"note":"%01000000d","reference":"r%d"}`, 0, i).WithTTL(3 * time.Second))
		c.requireCommit(client.Patch(table, fmt.Sprint("large", i), []byte(`{"other":1}`)).WithTTL(time.Hour))
	}
	strings := client.IndexQuery{Index: "by_reference", GreaterOrEqual: "", Reverse: true}
	require.Equal(t, []string{"large5", "large4", "large3", "large2", "large1", "large0"}, listKeys(t, c.Client, strings))
	for i := range 6 {
		c.requireCommit(client.Patch(table, fmt.Sprint("large", i), []byte("{}")).WithTTL(time.Second))
	}
	require.Eventually(t, func() bool { return len(listKeys(t, c.Client, strings)) == 0 }, waitTimeout, pollInterval)
	c.requireCommit(newPut("reused", `{"reference":"r0"}`))
	require.Equal(t, map[string]uint64{"by_reference": 5}, c.requireEqualIndexes())
}

func TestTransactionBeyondTheLimitOfIndexChangesIsAConflict(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{})
	c.buildIndex("by_element", false, "/*")
	elements := make([]int, api.MaxIndexedElements)
	for i := range elements {
		elements[i] = i
	}
	text, _ := json.Marshal(elements)
	var operations []client.Operation
	for i := range 100 {
		operations = append(operations, client.Put(table, fmt.Sprint("b", i), text))
	}
	_, err := c.commit(operations...)
	require.ErrorIs(t, err, client.ErrConflict)
	require.ErrorContains(t, err, "changes of indexes exceed the limit")
	c.requireCommit(operations[:50]...)
	c.requireCommit(operations[50:]...)
	c.buildIndex("unique", true, "/0/missing", "/*")
	require.Equal(t, map[string]uint64{"by_element": 100_000, "unique": 100_000}, c.requireEqualIndexes())
	c.requireOutput(`^count +100000\n$`, "query", table, "by_element", "--count")
}

func TestRightsOnATableCoverItsIndexes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{RouterCount: 1})
	c.buildIndex("by_status", false, "/status")
	c.requireCommit(newPut("b", "{}"))
	const password = "correct horse battery"
	logIn := func(name string, addresses ...string) *client.Client {
		return clustertest.NewClient(t, client.Options{Addresses: addresses, User: name, Password: password})
	}
	_, err := c.CreateUser(t.Context(), client.User{Name: "root", Password: password, Rights: map[string]string{"*": "admin"}})
	require.NoError(t, err)
	root := logIn("root", c.addresses...)
	_, err = root.CreateTable(t.Context(), client.TableSettings{Name: "other"})
	require.NoError(t, err)
	for name, rights := range map[string]map[string]string{"writer": {table: "write"}, "stranger": {"other": "admin"}} {
		_, err = root.CreateUser(t.Context(), client.User{Name: name, Password: password, Rights: rights})
		require.NoError(t, err)
	}
	for _, address := range []string{c.addresses[1], c.cluster.GetManifest().Routers[0].ClientAddress} {
		writer, stranger := logIn("writer", address), logIn("stranger", address)
		require.Equal(t, []string{"b"}, listKeys(t, writer, client.IndexQuery{Index: "by_status"}))
		statuses, err := writer.ListIndexes(t.Context(), "")
		require.NoError(t, err)
		require.Equal(t, api.IndexReady, statuses[0].State)
		statuses, err = stranger.ListIndexes(t.Context(), "")
		require.NoError(t, err)
		require.Empty(t, statuses)
		for _, options := range []client.ReadOptions{{}, {MaxStaleness: time.Minute}} {
			_, err = stranger.Count(t.Context(), client.IndexQuery{Table: table, Index: "by_status", ReadOptions: options})
			require.ErrorIs(t, err, client.ErrNoPermission)
		}
		_, err = writer.DropIndex(t.Context(), table, "by_status")
		require.ErrorIs(t, err, client.ErrNoPermission)
		_, err = stranger.CreateIndex(t.Context(), client.IndexDefinition{Table: table, Name: "own", Fields: []string{"/a"}})
		require.ErrorIs(t, err, client.ErrNoPermission)
		_, err = logIn("root", address).GetRange(t.Context(), client.RangeQuery{Table: "$index-2"})
		require.ErrorContains(t, err, "unknown table")
	}
}

func TestImportSplitsTransactionsAndStopsAtTheRejectedLine(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{})
	c.buildIndex("by_tag", false, "/tags/*")
	c.buildIndex("by_reference", true, "/reference")
	tags := make([]int, 200)
	for i := range tags {
		tags[i] = i
	}
	tagText, _ := json.Marshal(tags)
	// The index changes of one batch of these lines exceed the limit of a transaction.
	var lines strings.Builder
	for number := 1; number <= 600; number++ {
		reference := cmp.Or(map[int]string{550: "1", 580: "{}"}[number], fmt.Sprint(number))
		fmt.Fprintf(&lines, `{"table":%q,"key":"b%d","value":{"reference":%s,"tags":%s}}`+"\n", table, number, reference, tagText)
	}
	file := filepath.Join(t.TempDir(), "rows.jsonl")
	require.NoError(t, os.WriteFile(file, []byte(lines.String()), 0o600))

	c.requireFailure("lines 550 to 550: CONFLICT", "import", file)
	c.requireFailure("lines 580 to 580: ERR", "import", file, "--start-line", "551")
	c.requireOutput("", "import", file, "--start-line", "581")
	require.Equal(t, map[string]uint64{"by_tag": 598 * 200, "by_reference": 598}, c.requireEqualIndexes())
}
