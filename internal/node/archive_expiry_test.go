package node_test

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/cli/jsonl"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/node/datadir"
)

// dictionaryField occurs in a catalog that has a dictionary.
const dictionaryField = `"Dictionaries":[{`

// findCatalogFiles returns the paths of the node's saved catalogs that contain text.
func (n *testNode) findCatalogFiles(text string) (paths []string) {
	candidates, err := filepath.Glob(filepath.Join(datadir.GetCatalogPath(n.options.DataDirectory), "*", "*", "*"))
	require.NoError(n.t, err)
	for _, path := range candidates {
		// The node may have deleted the file since the listing.
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(text)) {
			paths = append(paths, path)
		}
	}
	return paths
}

// requireExpiryWithTheLog restarts the node with a short log, and writes until no saved catalog contains text.
func (n *testNode) requireExpiryWithTheLog(text string) {
	stopNodes(n)
	require.NotEmpty(n.t, n.findCatalogFiles(text), "the log still has the frames of that catalog")
	n.options.Engine.Replication.RetainBytes = 1
	startNodes(n)
	n.waitForMetric("quorate_ready", 1)
	n.writeRows(0, 4*rowCount, "majority")
	// A restart flushes the store, which lets the log be trimmed.
	stopNodes(n)
	startNodes(n)
	require.Eventually(n.t, func() bool { return len(n.findCatalogFiles(text)) == 0 }, testTimeout, pollInterval)
	require.NotEmpty(n.t, n.findCatalogFiles("bookings"), "the current catalog stays")
}

func TestDictionaryOfADroppedTableStaysAsLongAsItsLog(t *testing.T) {
	t.Parallel()
	n, location := startCluster(configureNodes(t, "a1"))[0], t.TempDir()
	n.requireSuccess("ADMIN", api.AdminTableAlter, `{"name": "bookings", "dictionary": "none"}`)
	directory, _ := n.createBackup()
	n.extendArchive(location)
	quoteCount := n.createQuotesWithDictionary()
	position := parsePosition(t, n.writeRows(0, 1, "majority"))
	n.requireSuccess("ADMIN", api.AdminTableDrop, `{"name": "quotes"}`)
	stopNodes(n)
	startNodes(n)
	n.waitForMetric("quorate_ready", 1)
	n.extendArchive(location)

	verification, err := backup.Verify(t.Context(), directory, location, nil)
	require.NoError(t, err)
	require.Empty(t, verification.Archive.MissingDictionaries)
	point := backup.Point{Archive: location, Position: &position}
	options := backup.ExtractOptions{Backup: directory, Point: point, Tables: []string{"quotes"}}
	exported, err := jsonl.Extract(t.Context(), io.Discard, options)
	require.NoError(t, err)
	require.Equal(t, quoteCount, exported.RowCount)
	row := restoreToPoint(t, directory, point).requireSuccess("GET", "quotes", "1")
	require.Equal(t, formatQuote(1), row.GetField("value").GetText())

	n.requireExpiryWithTheLog(dictionaryField)
}

func TestFormerPasswordHashExpiresWithTheLog(t *testing.T) {
	t.Parallel()
	n := startCluster(configureNodes(t, "a1"))[0]
	n.requireSuccess("ADMIN", api.AdminUserCreate, `{"name": "root", "password": "first secret", "rights": {"*": "admin"}}`)
	n.user, n.password = "root", "first secret"
	n.requireSuccess("ADMIN", api.AdminUserCreate, `{"name": "app", "password": "former secret"}`)
	_, manifest := n.createBackup()
	formerHash := manifest.State.FindUser("app").PasswordHash
	n.requireSuccess("ADMIN", api.AdminUserAlter, `{"name": "app", "password": "current secret"}`)

	n.requireExpiryWithTheLog(formerHash)
}
