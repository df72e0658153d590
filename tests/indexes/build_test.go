package indexes_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/storage/archive"
)

func TestFailedBuildNamesTheKeyAndConstrainsNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{})
	c.fillTable(5000)
	c.requireCommit(newPut("b004999", `{"number":17}`), newPut("text", "confirmed"))
	c.requireFailure(`key "b004999": unique index "by_number" has the same value for key "b000017"`,
		"index", "create", table, "by_number", "--field", "/number", "--unique")
	c.requireOutput("", "index", "create", table, "by_status", "--field", "/status", "--no-wait")
	_, err := c.WaitForIndex(t.Context(), table, "by_status", nil)
	require.ErrorContains(t, err, `key "text": the value is not JSON`)
	c.requireOutput(`by_status +/status +false +failed: key "text"`, "index", "list", table)
	_, err = c.Query(t.Context(), client.IndexQuery{Table: table, Index: "by_number"})
	require.ErrorIs(t, err, client.ErrRefused)
	require.ErrorContains(t, err, metadata.DuplicateCause, "F958: the control state has no key")

	c.requireCommit(newPut("text", "loaded"))
	c.requireCommit(client.Delete(table, "text"), client.Delete(table, "b004999"))
	c.requireOutput("", "index", "drop", table, "by_status")
	c.buildIndex("by_number", true, "/number")
	c.requireOutput(`^TABLE.*\nbookings +by_number .* ready\n$`, "index", "list")
	require.Equal(t, map[string]uint64{"by_number": 4999}, c.requireEqualIndexes())
	_, err = c.DropTable(t.Context(), table)
	require.NoError(t, err)
	require.Empty(t, c.requireEqualIndexes())
}

// changeRows patches random rows of fillTable, whatever the outcome, until stop is called.
func (c *testCluster) changeRows(rowCount int) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var writers sync.WaitGroup
	for writer := range uint64(4) {
		writers.Go(func() {
			for random := rand.New(rand.NewPCG(writer, 0)); ctx.Err() == nil; {
				patch := fmt.Appendf(nil, `{"number":%d,"status":"s%d"}`, rowCount+random.IntN(rowCount), random.IntN(5))
				if random.IntN(2) == 0 {
					patch = []byte(`{"note":"changed"}`)
				}
				_, _ = c.Commit(ctx, client.WriteOptions{Scope: "majority"}, client.Patch(table, fmt.Sprintf("b%06d", random.IntN(rowCount)), patch))
			}
		})
	}
	return func() { cancel(); writers.Wait() }
}

// Slow links make the build outlast the failover.
func TestBuildResumesAfterAFailoverUnderWrites(t *testing.T) {
	t.Parallel()
	const rowCount = 60_000
	c := startCluster(t, devcluster.Options{})
	c.fillTable(rowCount)
	status, err := c.GetStatus(t.Context())
	require.NoError(t, err)
	require.NoError(t, c.cluster.InjectFault("delay", status.Leader, "50ms"))
	c.startBuild("by_number", true, "/number")
	c.startBuild("by_status", false, "/status", "/number")
	stop := c.changeRows(rowCount)
	defer stop()
	var scannedRows uint64
	require.Eventually(t, func() bool {
		statuses, err := c.ListIndexes(t.Context(), table)
		if err == nil {
			scannedRows = statuses[0].ScannedRows
		}
		return scannedRows > 0
	}, waitTimeout, pollInterval)
	require.NoError(t, c.cluster.InjectFault("kill", status.Leader))
	require.Less(t, scannedRows, uint64(rowCount))
	for _, name := range []string{"by_number", "by_status"} {
		built, err := c.WaitForIndex(t.Context(), table, name, nil)
		require.NoError(t, err)
		require.EqualValues(t, rowCount, built.ScannedRows, "no row is indexed twice")
	}
	require.NoError(t, c.cluster.InjectFault("heal"))
	require.NoError(t, c.cluster.InjectFault("start", status.Leader))
	require.Equal(t, map[string]uint64{"by_number": rowCount, "by_status": rowCount}, c.requireEqualIndexes())
}

// The restore points lie before the index, at the start and in the middle of its build, after it, and after its drop.
func TestRestoreToAnyPositionHasExactIndexes(t *testing.T) {
	t.Parallel()
	const rowCount = 20_000
	directory := t.TempDir()
	location, full := filepath.Join(directory, "archive"), filepath.Join(directory, "full")
	c := startCluster(t, devcluster.Options{})
	archiver := c.newCommand("archive", "--output", location)
	require.NoError(t, archiver.Start())
	t.Cleanup(func() { _ = archiver.Wait() }) // The end of the test's context kills it.
	c.fillTable(rowCount)
	c.buildIndex("by_status", false, "/status")
	c.requireOutput("", "backup", "--output", full)
	stop := c.changeRows(rowCount)
	markPosition := func() client.Position { return c.requireCommit(newPut("mark", `{"number":-1}`)).Position }
	before := markPosition()
	c.startBuild("by_status_number", false, "/status", "/number")
	started := markPosition()
	_, err := c.WaitForIndex(t.Context(), table, "by_status_number", nil)
	require.NoError(t, err)
	built := markPosition()
	_, err = c.DropIndex(t.Context(), table, "by_status")
	require.NoError(t, err)
	dropped := markPosition()
	stop()
	last := markPosition()
	archived, err := archive.Open(location)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, err := archived.ReadSegment(t.Context(), last.Index)
		return err == nil
	}, waitTimeout, pollInterval)

	middle := client.Position{Epoch: started.Epoch, Index: (started.Index + built.Index) / 2}
	for position, names := range map[client.Position][]string{
		before: {"by_status"}, started: {"by_status", "by_status_number"}, middle: {"by_status", "by_status_number"},
		built: {"by_status", "by_status_number"}, dropped: {"by_status_number"},
	} {
		t.Run(position.String(), func(t *testing.T) {
			point := backup.Point{Archive: location, Position: &position}
			restored := startCluster(t, devcluster.Options{BackupDirectory: full, RestorePoint: point})
			expected := map[string]uint64{}
			for _, name := range names {
				_, err := restored.WaitForIndex(t.Context(), table, name, nil)
				require.NoError(t, err)
				expected[name] = rowCount + 1
			}
			restored.requireCommit(newPut("mark", `{"status":"restored"}`))
			require.Eventually(t, func() bool {
				verification, err := restored.VerifyReplicas(t.Context(), nil)
				return err == nil && verification.Result != api.VerifyIncomplete
			}, waitTimeout, time.Second)
			require.Equal(t, expected, restored.requireEqualIndexes())
		})
	}
}

func TestConcurrentCallersEnsureOneIndex(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{})
	c.fillTable(10)
	definition := client.IndexDefinition{Table: table, Name: "by_status", Fields: []string{"/status"}, Unique: true}
	require.ErrorContains(t, c.EnsureIndex(t.Context(), definition), "has the same value")

	definition.Unique = false
	var callers errgroup.Group
	for range 8 {
		callers.Go(func() error { return c.EnsureIndex(t.Context(), definition) })
	}
	require.NoError(t, callers.Wait())
	require.Len(t, listKeys(t, c.Client, client.IndexQuery{Index: definition.Name}), 10)

	definition.Fields = []string{"/number"}
	require.ErrorContains(t, c.EnsureIndex(t.Context(), definition), `exists with fields ["/status"]`)
	definition.Name, definition.Fields = "malformed", []string{"number"}
	require.ErrorContains(t, c.EnsureIndex(t.Context(), definition), "does not start with '/'")
}
