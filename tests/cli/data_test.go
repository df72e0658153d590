package cli_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
)

func TestDataCommands(t *testing.T) {
	c := startCluster(t)
	version := runJSON[client.Receipt](c.shell, "put", "bookings", "a", "first", "--if-absent", "--id",
		"r1").Position.String()
	assert.JSONEq(t, fmt.Sprintf(`{"key":"a","value":"first","version":%q,"in_doubt":false,"ttl_ms":null}`, version),
		c.runCommand("get", "bookings", "a", "--json"))
	assert.Equal(t, "first\n", c.runCommand("get", "bookings", "a", "--after", version, "--addr", c.addresses[2]))
	assert.Equal(t, "ALL CLUSTER", runJSON[client.Receipt](c.shell, "await", version, "--scope", "all").Rule)
	assert.Contains(t, c.runCommand("outcome", "r1"), "committed")
	c.requireFailure("CONFLICT", "put", "bookings", "a", "second", "--if-absent")

	c.withInput("\x1b[2J\n").runCommand("put", "bookings", "b\xff", "-")
	assert.Regexp(t, `^KEY.*\n"b\\xff" +\S+ +"\\x1b\[2J\\n"\n$`, c.runCommand("range", "bookings", "--reverse", "--limit",
		"1"))

	c.requireFailure("CONFLICT", "delete", "bookings", "a", "--if-version", "1:1")
	c.runCommand("delete", "bookings", "a", "--if-version", version)
	c.requireFailure("not found", "get", "bookings", "a")
	assert.Equal(t, []int64{2}, runJSON[client.Receipt](c.shell, "add", "sailings", "s", "2").Results)
	c.requireFailure("CONFLICT", "add", "sailings", "s", "--min", "0", "--", "-3")
	assert.Contains(t, c.runCommand("verify"), "identical")

	output, err := exec.CommandContext(t.Context(), "go", "run", "../../examples/booking-go", "-addr",
		c.addresses[1]).CombinedOutput()
	require.NoError(t, err, "%s", output)
	assert.Contains(t, string(output), "3 bookings, remaining capacity 0")
	assert.Equal(t, 2, strings.Count(string(output), "released"))
	assert.Contains(t, string(output), "1 bookings, remaining capacity 2")
}

func TestExpiryIsADeleteInTheChangeFeed(t *testing.T) {
	c := startCluster(t)
	c.runCommand("put", "bookings", "confirmed", "held", "--ttl", "1")
	c.runCommand("put", "bookings", "confirmed", "paid")
	start := time.Now()
	held := runJSON[client.Receipt](c.shell, "put", "bookings", "expiring", "held", "--ttl", "2")
	c.switchLeader("a2")
	page, err := c.database.GetChanges(t.Context(), client.ChangesQuery{After: held.Position, Block: testTimeout})
	require.NoError(t, err)
	assert.Greater(t, time.Since(start), 1990*time.Millisecond)
	require.Len(t, page.Changes, 1)
	assert.Regexp(t, `^\S+ +delete +bookings +expiring +held\n$`, c.runCommand("changes", held.Position.String()))
	c.requireFailure("not found", "get", "bookings", "expiring")
	assert.Equal(t, "paid\n", c.runCommand("get", "bookings", "confirmed"))
}

func TestClientAndChangeFeedSurviveTheLossOfTheirNode(t *testing.T) {
	c := startCluster(t)
	query, changeCount := client.ChangesQuery{Table: "sailings", Limit: 37, Block: testTimeout}, 0
	consumePage := func() {
		page, err := c.database.GetChanges(t.Context(), query)
		require.NoError(t, err)
		require.NotEmpty(t, page.Changes)
		for _, change := range page.Changes {
			changeCount++
			require.Equal(t, strconv.Itoa(changeCount), string(change.Value))
		}
		query.After = page.Next
	}
	writeCount := runUnderLoad(t, c.database, "majority", consumePage, func() { c.injectFault("kill", "a1") }, consumePage)
	for changeCount < writeCount {
		consumePage()
	}
	assert.Regexp(t, `a1 +- +unreachable`, c.requireFailure("could not be compared", "verify"))
}

func TestExportAndImportCopyATable(t *testing.T) {
	const rowCount = 12000
	c := startCluster(t)
	var lines []string
	for i := range rowCount {
		lines = append(lines, fmt.Sprintf(`{"key": "k%05d", "value": {"cargo": "<ä>", "index": %d}}`, i, i))
	}
	lines[1500] = `{"key": "k01500"}`
	output := c.withInput(strings.Join(lines, "\r\n")).requireFailure("line 1501: value", "import", "-", "--table",
		"bookings")
	assert.Contains(t, output, "Resume with --start-line 1501")
	require.Len(t, c.listRows(client.RangeQuery{Table: "bookings"}), 1500)
	lines[1500] = `{"key": {"base64": "/w=="}, "value": {"base64": "AP8="}}`
	c.withInput(strings.Join(lines, "\r\n")).runCommand("import", "-", "--table", "bookings", "--start-line", "1501")

	path := filepath.Join(t.TempDir(), "bookings.jsonl")
	c.requireFailure("unknown table", "export", "absent", "--output", path)
	c.runCommand("export", "bookings", "--output", path)
	c.requireFailure("file exists", "export", "--output", path)
	c.runCommand("import", path, "--table", "events")
	original := c.listRows(client.RangeQuery{Table: "bookings"})
	copied := c.listRows(client.RangeQuery{Table: "events", Reverse: true})
	slices.Reverse(copied)
	require.Len(t, original, rowCount)
	assert.Equal(t, []string{`k00000={"cargo": "<ä>", "index": 0}`, "\xff=\x00\xff"}, []string{
		original[0], original[rowCount-1],
	})
	assert.Equal(t, original, copied)
}

func (c *testCluster) listRows(query client.RangeQuery) (rows []string) {
	for page, err := range c.database.ScanPages(c.t.Context(), query) {
		require.NoError(c.t, err)
		for _, row := range page.Rows {
			rows = append(rows, row.Key+"="+string(row.Value))
		}
	}
	return rows
}
