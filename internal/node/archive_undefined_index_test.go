package node_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/node/datadir"
)

func TestRestoreMakesNoClientTableOfAnIndexThatNoCatalogHas(t *testing.T) {
	t.Parallel()
	n, location := startCluster(configureNodes(t, "a1"))[0], t.TempDir()
	directory, _ := n.createBackup()
	n.requireSuccess("ADMIN", api.AdminTableCreate, `{"name": "seats"}`)
	n.extendArchive(location)
	connected := n.connectClient()
	require.NoError(t, connected.EnsureIndex(t.Context(), api.IndexDefinition{Table: "seats", Name: "slot", Fields: []string{"/slot"}}))
	position := parsePosition(t, n.requireSuccess("PUT", "seats", "indexed", `{"slot": 7}`).GetField("position").GetText())
	_, err := connected.DropIndex(t.Context(), "seats", "slot")
	require.NoError(t, err)
	stopNodes(n)
	require.NoError(t, os.RemoveAll(datadir.GetCatalogPath(n.options.DataDirectory)))
	startNodes(n)
	n.waitForMetric("quorate_ready", 1)
	n.extendArchive(location)

	result := restorePosition(t, directory, location, position)
	require.Empty(t, result.UndefinedTables)
	require.Contains(t, fmt.Sprint(result.ListWarnings()), "1 indexes are omitted")
}
