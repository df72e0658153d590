package node_test

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

const (
	shipmentCount          = 10
	archivedPartitionCount = 2
)

// archivedDocuments describes the indexed table "shipments".
type archivedDocuments struct {
	Rows map[string]archivedRow `json:"rows"`
	// Keys holds the rows' keys in the order of the unique index, by_number. The index by_container has each key twice.
	Keys []string `json:"keys"`
}

func formatShipment(number int, status string) string {
	return fmt.Sprintf(`{"number":%d,"status":%q,"containers":[{"code":"TRVU%04d-1"},{"code":"TRVU%04d-2"}]}`,
		number, status, number, number)
}

func (w *archiveWriter) createIndexes() {
	w.Documents.Rows = map[string]archivedRow{}
	w.requireSuccess("ADMIN", api.AdminTableCreate, `{"name": "shipments"}`)
	for _, definition := range []api.IndexDefinition{
		{Table: "shipments", Name: "by_number", Fields: []string{"/number"}, Unique: true},
		{Table: "shipments", Name: "by_container", Fields: []string{"/status", "/containers/*/code"}},
	} {
		require.NoError(w.t, w.connectClient().EnsureIndex(w.t.Context(), definition))
	}
}

// writeDocuments puts and patches new rows, and deletes the oldest one.
func (w *archiveWriter) writeDocuments(prefix string) {
	documents := &w.Documents
	for range shipmentCount {
		number := w.ChangeCount
		key := fmt.Sprint(prefix, "/", 1_000_000-number) // The keys' order is not that of the indexes.
		w.requireSuccess("PUT", "shipments", key, formatShipment(number, "held"))
		receipt := w.requireSuccess("PATCH", "shipments", key, `{"status":"confirmed"}`, "IF", "/status", "EQ", `"held"`, "ID", key)
		documents.Rows[key] = archivedRow{[]byte(formatShipment(number, "confirmed")), receipt.GetField("position").GetText()}
		documents.Keys = append(documents.Keys, key)
		w.ChangeCount += 2
	}
	w.requireSuccess("DELETE", "shipments", documents.Keys[0])
	delete(documents.Rows, documents.Keys[0])
	documents.Keys = documents.Keys[1:]
	w.ChangeCount++
}

// saveCursors gives each partition of a named consumer another position.
func (w *archiveWriter) saveCursors() {
	for index := range archivedPartitionCount {
		position := w.Documents.Rows[w.Documents.Keys[index]].Version
		w.requireSuccess("CHANGES", position, "CONSUMER", "archived", "TABLE", "shipments",
			"PARTITION", strconv.Itoa(index), strconv.Itoa(archivedPartitionCount), "LIMIT", "1")
		w.Cursors = append(w.Cursors, parsePosition(w.t, position))
	}
	require.Eventually(w.t, func() bool { return slices.Equal(w.Cursors, w.listCursors()) }, testTimeout, pollInterval)
}

func (n *testNode) listCursors() (positions []api.Position) {
	consumers, err := n.connectClient().ListConsumers(n.t.Context())
	require.NoError(n.t, err)
	for _, consumer := range consumers {
		positions = append(positions, consumer.Position)
	}
	return positions
}

func (n *testNode) queryShipmentKeys(arguments ...string) (keys []string) {
	for _, row := range n.requireSuccess(append([]string{"QUERY", "shipments"}, arguments...)...).GetField("rows").Elements {
		keys = append(keys, row.Elements[0].GetText())
	}
	return keys
}

func (n *testNode) checkArchivedDocuments(expected archivedDocuments) {
	require.NotEmpty(n.t, expected.Keys)
	require.Equal(n.t, expected.Rows, n.readArchivedRows("shipments"))
	require.Equal(n.t, expected.Keys, n.queryShipmentKeys("by_number"))
	containerKeys := n.queryShipmentKeys("by_container", "EQ", `"confirmed"`)
	require.Len(n.t, containerKeys, 2*len(expected.Keys))
	require.Equal(n.t, expected.Keys, slices.Compact(containerKeys))

	duplicate := n.runCommand("PUT", "shipments", "duplicate", string(expected.Rows[expected.Keys[0]].Value))
	require.Regexp(n.t, "^CONFLICT .*reason=duplicate", duplicate.GetText())
	verification, err := n.connectClient().VerifyReplicas(n.t.Context(), nil)
	require.NoError(n.t, err)
	require.Equal(n.t, api.VerifyIdentical, verification.Result)
}
