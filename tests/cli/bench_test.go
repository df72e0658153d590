package cli_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/bench"
)

// parseLastRow returns the cells of the last row of a Markdown table by their column's name.
func parseLastRow(t *testing.T, output string) map[string]string {
	lines := strings.Split(strings.TrimSpace(output[strings.Index(output, "|"):]), "\n")
	names, cells := strings.Split(lines[0], "|"), strings.Split(lines[len(lines)-1], "|")
	require.Len(t, cells, len(names))
	row := map[string]string{}
	for i, name := range names {
		row[strings.TrimSpace(name)] = strings.TrimSpace(cells[i])
	}
	return row
}

func TestBenchTimesEachInterface(t *testing.T) {
	s := shell{t: t, environment: []string{"TMPDIR=" + t.TempDir()}}
	row := parseLastRow(t, s.runCommand("bench", "interfaces", "--cases", "^PUT, 200 B"))
	for _, name := range []string{"RESP", "HTTP", "Go client", "Command line"} {
		assert.Regexp(t, `^\d+\.\d\d$`, row[name], name)
	}
}

func TestBenchMeasuresInterference(t *testing.T) {
	s := shell{t: t, environment: []string{"TMPDIR=" + t.TempDir()}}
	row := parseLastRow(t, s.runCommand("bench", "interference", "--cases", "^Denied ADMIN",
		"--rate=100", "--connections=6", "--warmup=0s", "--duration=1s"))
	assert.Equal(t, "0", row["Served/s"])
	assert.NotEqual(t, "0", row["Rejected/s"])
	assert.Equal(t, "0", row["Exits"])
}

func TestBenchPatchesAndQueriesDocuments(t *testing.T) {
	c := startCluster(t)
	// The command fails unless every answer is right, and verify finds the indexes equal to their table.
	result := runJSON[bench.Result](c.shell, "bench", "--quiet", "--workload=documents", "--keys=200", "--sailings=10",
		"--hot-key-share=0.2", "--connections=4", "--rate=300", "--warmup=0s", "--duration=1s", "--scope=majority")
	assert.Positive(t, result.Summary.Queries.Count)
	indexes, err := c.database.ListIndexes(t.Context(), "document_bookings")
	require.NoError(t, err)
	assert.Len(t, indexes, 3)
}

func TestBenchWritesExtraPuts(t *testing.T) {
	c := startCluster(t)
	result := runJSON[bench.Result](c.shell, "bench", "--quiet", "--workload=put", "--keys=1", "--extra-puts=7",
		"--connections=2", "--rate=50", "--warmup=0s", "--duration=1s", "--scope=majority")
	assert.Positive(t, result.Summary.WritesPerSecond)
	page, err := newClient(t, client.Options{Addresses: c.addresses}).GetRange(t.Context(),
		client.RangeQuery{Table: "bookings", Start: "bench:extra:", End: "bench:extra;"})
	require.NoError(t, err)
	assert.Len(t, page.Rows, 7)
}
