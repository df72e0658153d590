package node_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/cli/jsonl"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/storage/archive"
)

// extendArchive runs an archiver that has only this node's address, until the archive has a new write.
func (n *testNode) extendArchive(location string) {
	output, err := archive.Open(location)
	require.NoError(n.t, err)
	position := parsePosition(n.t, n.writeRows(0, 1, "majority"))
	ctx, cancel := context.WithCancel(n.t.Context())
	defer cancel()
	result, options := make(chan error, 1), client.Options{Addresses: []string{n.member.ClientAddress}}
	go func() { result <- backup.ArchiveLog(ctx, output, options, api.GetRelease(), n.options.Logger) }()
	require.Eventually(n.t, func() bool {
		last, _ := output.ReadLastSegment(ctx)
		return last != nil && !last.GetLast().Less(position)
	}, testTimeout, pollInterval)
	cancel()
	require.NoError(n.t, <-result)
}

// createScope returns the position of a later write.
func (n *testNode) createScope(name string) api.Position {
	n.requireSuccess("ADMIN", "scope.create", fmt.Sprintf(`{"name": %q, "text": "MAJORITY CLUSTER"}`, name))
	return parsePosition(n.t, n.writeRows(0, 1, "majority"))
}

func restorePosition(t *testing.T, directory, location string, position api.Position) *backup.Result {
	target := configureNodes(t, "x1")[0].getTarget()
	target.Point = backup.Point{Archive: location, Position: &position}
	result, err := backup.Restore(t.Context(), directory, target)
	require.NoError(t, err)
	return result
}

func listAddedScopes(state *metadata.State) (names []string) {
	for _, named := range state.Scopes {
		if strings.HasPrefix(named.Name, "added") {
			names = append(names, named.Name)
		}
	}
	return names
}

func TestRestoreHasTheCatalogsThatTheArchiversNodeMissed(t *testing.T) {
	t.Parallel()
	leader, replica := findRoles(startCluster(configureNodes(t, "a1", "b1", "c1")))
	location := t.TempDir()
	replica.extendArchive(location)
	directory, _ := replica.createBackup()
	stopNodes(replica)
	var names []string
	var positions []api.Position
	for i := range 20 { // They exceed one reply.
		names = append(names, fmt.Sprintf("added%02d", i))
		positions = append(positions, leader.createScope(names[i]))
	}
	for range 2 { // The second start forgets whatever the first has learned.
		stopNodes(replica)
		startNodes(replica)
		replica.waitForMetric("quorate_ready", 1)
	}
	replica.extendArchive(location)

	for _, i := range []int{0, 10, 18} {
		result := restorePosition(t, directory, location, positions[i])
		require.ElementsMatch(t, names[:i+1], listAddedScopes(result.State))
		require.Empty(t, result.ListWarnings())
	}
	verification, err := backup.Verify(t.Context(), directory, location, nil)
	require.NoError(t, err)
	require.Empty(t, verification.Archive.CatalogGaps)
}

func TestRestoreHasTheCatalogsThatNoArchiverCopiedBeforeARestart(t *testing.T) {
	t.Parallel()
	n, location := startCluster(configureNodes(t, "a1"))[0], t.TempDir()
	directory, _ := n.createBackup()
	n.extendArchive(location)
	var names []string
	var positions []api.Position
	for i := range 20 { // They exceed one reply.
		names = append(names, fmt.Sprintf("added%02d", i))
		positions = append(positions, n.createScope(names[i]))
		if i%10 == 9 {
			stopNodes(n)
			startNodes(n)
			n.waitForMetric("quorate_ready", 1)
		}
	}
	n.extendArchive(location)

	for _, i := range []int{0, 10, 18} {
		result := restorePosition(t, directory, location, positions[i])
		require.ElementsMatch(t, names[:i+1], listAddedScopes(result.State))
		require.Empty(t, result.ListWarnings())
	}
	verification, err := backup.Verify(t.Context(), directory, location, nil)
	require.NoError(t, err)
	require.Empty(t, verification.Archive.CatalogGaps)
}

func TestRestoreAndVerifyReportACatalogThatNoNodeHas(t *testing.T) {
	t.Parallel()
	n, location := startCluster(configureNodes(t, "a1"))[0], t.TempDir()
	directory, _ := n.createBackup()
	before := n.createScope("added1")
	n.extendArchive(location)
	within := n.createScope("added2")
	after := n.createScope("added3")
	stopNodes(n)
	require.NoError(t, os.RemoveAll(datadir.GetCatalogPath(n.options.DataDirectory)))
	startNodes(n)
	n.waitForMetric("quorate_ready", 1)
	n.extendArchive(location)

	require.True(t, restorePosition(t, directory, location, within).LacksCatalog)
	for position, scopeCount := range map[api.Position]int{before: 1, after: 3} {
		result := restorePosition(t, directory, location, position)
		require.Len(t, listAddedScopes(result.State), scopeCount)
		require.Empty(t, result.ListWarnings())
	}
	verification, err := backup.Verify(t.Context(), directory, location, nil)
	require.NoError(t, err)
	require.Len(t, verification.Archive.CatalogGaps, 1)
	gap := verification.Archive.CatalogGaps[0]
	require.True(t, before.Less(gap.First) && !gap.Last.Less(within) && gap.Last.Less(after), gap)
}

func formatQuote(index int) string {
	return fmt.Sprintf(`{"customer": "c%d", "text": %q}`, index*7919, strings.Repeat("refrigerated trailer ", 9))
}

// createQuotesWithDictionary fills the new table quotes until its writes use a content dictionary.
func (n *testNode) createQuotesWithDictionary() (rowCount int) {
	n.requireSuccess("ADMIN", "table.create", `{"name": "quotes", "dictionary": "content"}`)
	addRows := func() {
		for range 50 {
			rowCount++
			n.requireSuccess("PUT", "quotes", fmt.Sprint(rowCount), formatQuote(rowCount), "SCOPE", "async")
		}
	}
	for hasDictionary := false; !hasDictionary; addRows() {
		require.Less(n.t, rowCount, 200_000)
		if rowCount%250 == 0 {
			_, manifest := n.createBackup()
			hasDictionary = manifest.State.CountContentDictionaries() > 0
		}
	}
	time.Sleep(2 * time.Second) // A node uses a dictionary only after storedvalue's activationDelay.
	addRows()
	return rowCount
}

func TestRestoreTakesADictionaryThatTheBackupOmitsFromTheArchive(t *testing.T) {
	t.Parallel()
	c := startSuspendingCluster(configureNodes(t, "a1", "b1", "c1"))
	quoteCount := c.leader.createQuotesWithDictionary()
	position, replies := c.suspendWrite("waiting", waitingScope, "PUT", "quotes", "k", formatQuote(0))
	c.leader.requireSuccess("ADMIN", "table.alter", `{"name": "quotes", "dictionary": "none"}`)
	location := c.leader.archiveLog()
	directory, manifest := c.leader.createBackup()
	require.Zero(t, manifest.State.CountContentDictionaries())
	startNodes(c.stopped)
	requireReceipt(t, position, replies)
	c.leader.extendArchive(location)

	verification, err := backup.Verify(t.Context(), directory, location, nil)
	require.NoError(t, err)
	require.Empty(t, verification.Archive.MissingDictionaries)
	point := backup.Point{Archive: location}
	options := backup.ExtractOptions{Backup: directory, Point: point, Tables: []string{"quotes"}}
	exported, err := jsonl.Extract(t.Context(), io.Discard, options)
	require.NoError(t, err)
	require.Equal(t, quoteCount+1, exported.RowCount)
	row := restoreToPoint(t, directory, point).requireSuccess("GET", "quotes", "k")
	require.Equal(t, formatQuote(0), row.GetField("value").GetText())
}

func TestVerifyAndExportReportADictionaryThatNoNodeHas(t *testing.T) {
	t.Parallel()
	n, location := startCluster(configureNodes(t, "a1"))[0], t.TempDir()
	directory, _ := n.createBackup()
	n.extendArchive(location)
	n.createQuotesWithDictionary()
	position := parsePosition(t, n.writeRows(0, 1, "majority"))
	n.requireSuccess("ADMIN", "table.drop", `{"name": "quotes"}`)
	stopNodes(n)
	for _, path := range n.findCatalogFiles(dictionaryField) {
		require.NoError(t, os.Remove(path))
	}
	startNodes(n)
	n.waitForMetric("quorate_ready", 1)
	n.extendArchive(location)

	verification, err := backup.Verify(t.Context(), directory, location, nil)
	require.NoError(t, err)
	require.Len(t, verification.Archive.MissingDictionaries, 1)
	require.Equal(t, "quotes", verification.Archive.MissingDictionaries[0].Table)

	options := backup.ExtractOptions{Backup: directory, Point: backup.Point{Archive: location, Position: &position}}
	exported, err := jsonl.Extract(t.Context(), io.Discard, options)
	require.NoError(t, err)
	require.Equal(t, 1, exported.RowCount)
	require.Len(t, exported.Warnings, 2, "one for the deleted catalog, and one for its dictionary")
	require.Contains(t, exported.Warnings[1], "tables [quotes] are omitted")
	require.Equal(t, restorePosition(t, directory, location, position).ListWarnings(), exported.Warnings)
	options.Tables = []string{"quotes"}
	_, err = jsonl.Extract(t.Context(), io.Discard, options)
	require.ErrorContains(t, err, "a dictionary that the archive lacks")
}
