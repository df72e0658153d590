package cli_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/cli/jsonl"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

func TestExportAndImportKeepExpiryTimes(t *testing.T) {
	c := startCluster(t)
	_, err := c.database.Commit(t.Context(), client.WriteOptions{},
		client.Put("bookings", "long\xff", []byte{0, 0xff}).WithTTL(time.Hour),
		client.Put("bookings", "permanent", []byte(`{"base64": "AA=="}`)),
		client.Put("bookings", "short", nil).WithTTL(3*time.Second))
	require.NoError(t, err)
	exported := c.runCommand("export", "bookings")
	waitUntil(t, func() bool { return len(c.listRows(client.RangeQuery{Table: "bookings"})) == 2 })

	// The last line is as release 0.1 exported it.
	input := exported + `{"table":"bookings","key":"released","value":{"base64":"/w=="},"version":"1:7"}`
	result := runJSON[jsonl.ImportResult](c.withInput(input), "import", "-", "--table", "sailings")
	assert.Equal(t, []int{3, strings.Count(exported, "short")}, []int{result.RowCount, result.ExpiredRowCount})
	assert.Equal(t, append(c.listRows(client.RangeQuery{Table: "bookings"}), "released=\xff"),
		c.listRows(client.RangeQuery{Table: "sailings"}))

	getFirstRows := func(table string) (expiresAt time.Time, secondTTL time.Duration) {
		page, err := c.database.GetRange(t.Context(), client.RangeQuery{Table: table})
		require.NoError(t, err)
		return page.Time.Add(page.Rows[0].TTL), page.Rows[1].TTL
	}
	original, _ := getFirstRows("bookings")
	copied, permanentTTL := getFirstRows("sailings")
	assert.WithinRange(t, copied, original, original.Add(testTimeout))
	assert.Zero(t, permanentTTL)
}

func TestChangesPrintsEveryPageOrSaysThatItStopped(t *testing.T) {
	const rowCount = 3500
	c := startCluster(t)
	var lines strings.Builder
	for i := range rowCount {
		fmt.Fprintf(&lines, `{"table": "bookings", "key": "k%d", "value": "v"}`+"\n", i)
	}
	c.withInput(lines.String()).runCommand("import", "-")
	output, diagnostics, err := c.tryCommand("changes", "0:0", "--addr", c.addresses[2])
	require.NoError(t, err)
	assert.Equal(t, rowCount, strings.Count(output, "\n"))
	assert.Empty(t, diagnostics)
	assert.Equal(t, rowCount, strings.Count(c.runCommand("changes", "--json"), `"put"`))

	for _, commandLine := range []string{"changes --limit 1000", "range bookings"} {
		_, diagnostics, err = c.tryCommand(strings.Fields(commandLine)...)
		require.NoError(t, err)
		assert.Contains(t, diagnostics, "may follow")
	}
}

func TestFailedWriteToStandardOutputFailsTheCommand(t *testing.T) {
	c := startCluster(t)
	unwritable, err := os.Open(os.DevNull)
	require.NoError(t, err)
	defer func() { _ = unwritable.Close() }()
	for _, commandLine := range []string{
		"put bookings k v", "get bookings k", "get bookings k --json", "range bookings", "changes", "changes --follow",
		"export", "import -", "position", "outcome r", "cancel r", "losses", "status",
	} {
		command := exec.CommandContext(t.Context(), clustertest.GetExecutable(), strings.Fields(commandLine)...)
		var diagnostics strings.Builder
		command.Env = c.environment
		command.Stdout = unwritable
		command.Stderr = &diagnostics
		require.Error(t, command.Run(), commandLine)
		assert.Contains(t, diagnostics.String(), "/dev/stdout", commandLine)
	}
}

// blockingWriter discards its input after a call of wait.
type blockingWriter struct{ wait func() }

func (w blockingWriter) Write(data []byte) (int, error) {
	w.wait()
	return len(data), nil
}

func TestExportNamesTheRefusedRenewalOfItsExpiredSnapshot(t *testing.T) {
	c := startCluster(t)
	// The first page is the first row, which exceeds the export's output buffer.
	for _, key := range []string{"first", "second"} {
		c.withInput(strings.Repeat("v", 1<<20)).runCommand("put", "bookings", key, "-")
	}
	waitUntil(t, func() bool {
		_, err := c.database.TakeSnapshot(t.Context(), time.Hour)
		return err != nil && strings.Contains(err.Error(), "this user's share")
	})
	snapshot, err := c.database.TakeSnapshot(t.Context(), 10*time.Second)
	require.NoError(t, err)
	// A renewal is a long lease only once the snapshot's age is above 0. If that holds for a later snapshot, it holds
	// for this one, which a successful renewal would extend.
	later, err := c.database.TakeSnapshot(t.Context(), api.DefaultSnapshotTTL)
	require.NoError(t, err)
	waitUntil(t, func() bool {
		_, err := c.database.RenewSnapshot(t.Context(), later.ID, api.DefaultSnapshotTTL)
		return err != nil && strings.Contains(err.Error(), "this user's share")
	})
	readOptions := client.ReadOptions{At: snapshot.ID}
	output := blockingWriter{func() {
		waitUntil(t, func() bool {
			_, err := c.database.Get(t.Context(), "bookings", "absent", readOptions)
			return errors.Is(err, client.ErrLost)
		})
	}}
	_, err = jsonl.Export(t.Context(), c.database, output,
		jsonl.ExportOptions{Tables: []string{"bookings"}, Read: readOptions, Progress: io.Discard})
	require.ErrorIs(t, err, client.ErrLost)
	require.ErrorContains(t, err, "this user's share")
}
