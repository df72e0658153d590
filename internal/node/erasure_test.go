package node_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/control/filedisk"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/node/datadir"
)

func (n *testNode) createBackup() (directory string, manifest *backup.Manifest) {
	directory = n.t.TempDir()
	manifest, err := backup.Create(n.t.Context(), n.connectClient().RunAdminOperation, directory, nil)
	require.NoError(n.t, err)
	return directory, manifest
}

func TestDeletedRowsLeaveNoTextOnTheWitnessOrInLaterBackups(t *testing.T) {
	t.Parallel()
	const name = "Quackenbush"
	nodes := startCluster(configureNodes(t, "a1", "b1", "w1"))
	n, witness := nodes[0], nodes[2]
	// The default timeout of 2 s would abort transactions of this size on a slow machine.
	const scope = "MAJORITY CLUSTER ABORT ON (timeout=1m)"
	puts, deletes := []string{"TXN", "SCOPE", scope}, []string{"TXN", "SCOPE", scope}
	for number := range 750 {
		key := name + strconv.Itoa(number)
		document := fmt.Sprintf(`{"customer_name":%q,"permissions":{%q:1},"booking":%s}`, name, name,
			formatDocument(number))
		puts = append(puts, "PUT", "bookings", key, document, "TTL", "3600")
		deletes = append(deletes, "DELETE", "bookings", key)
	}
	n.requireSuccess(puts...)
	n.requireSuccess(puts...)
	n.requireSuccess("PUT", "bookings", "overwritten", name)
	require.Eventually(t, func() bool {
		_, manifest := n.createBackup()
		return len(manifest.State.Tables[0].Dictionaries) > 0
	}, testTimeout, pollInterval)
	// A restart flushes the rows to the store's files.
	stopNodes(n)
	startNodes(n)
	n.waitForMetric("quorate_ready", 1)
	n.requireSuccess(deletes...)
	n.requireSuccess("PUT", "bookings", "overwritten", "surviving text")

	directory, manifest := n.createBackup()
	var compressed []byte
	for _, file := range manifest.Checkpoint.Files {
		part, err := os.ReadFile(filepath.Join(directory, file.Name))
		require.NoError(t, err)
		compressed = append(compressed, part...)
	}
	stream, err := zstd.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	defer stream.Close()
	pages, err := io.ReadAll(stream)
	require.NoError(t, err)
	require.Contains(t, string(pages), "surviving text")
	require.NotContains(t, string(pages), name)

	n.requireSuccess("ADMIN", api.AdminTableAlter, `{"name": "bookings", "dictionary": "none"}`)
	_, withoutDictionaries := n.createBackup()
	require.Empty(t, withoutDictionaries.State.Tables[0].Dictionaries)

	stopNodes(nodes...)
	disk, err := filedisk.Open(datadir.GetControlPath(witness.options.DataDirectory))
	require.NoError(t, err)
	info, err := control.ReadDisk(disk)
	require.NoError(t, err)
	require.NoError(t, disk.Close())
	for _, state := range []*metadata.State{manifest.State, info.State} {
		require.Contains(t, string(state.Tables[0].Dictionaries[0].Data), "customer_name")
		require.NotContains(t, string(state.Tables[0].Dictionaries[0].Data), name[:6])
	}
}
