package node_test

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/node/backup"
)

// The options also hold the sizes that follow from the memory limit.
func TestExportFromABackupOpensItsStoreWithTheGivenOptions(t *testing.T) {
	t.Parallel()
	s := startBackupSet(t)
	s.addBackup("monday", "")
	var isUsed atomic.Bool
	options := backup.ExtractOptions{Backup: s.getPath("monday"), WorkDirectory: t.TempDir()}
	options.Store.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(errorfs.Op) error {
		isUsed.Store(true)
		return nil
	}))
	result, err := backup.ExtractRows(t.Context(), options, func(string, []byte, storedvalue.Value) error { return nil })
	require.NoError(t, err)
	require.EqualValues(t, 1, result.RowCount)
	require.True(t, isUsed.Load())
}
