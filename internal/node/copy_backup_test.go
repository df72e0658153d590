package node_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/storage/archive"
)

func TestCopyDamagesNeitherTheArchiveNorTheBackupsOfTheOriginal(t *testing.T) {
	t.Parallel()
	original, location := startBackupSet(t), t.TempDir()
	original.extendArchive(location)
	original.addBackup("common", "")
	copied := backupSet{copyCluster([]*testNode{original.testNode})[0], original.parent}
	startUntilReady(original.testNode, copied.testNode)
	archiveCopy := func() error {
		output, err := archive.Open(location)
		require.NoError(t, err)
		options := client.Options{Addresses: []string{copied.member.ClientAddress}}
		return backup.ArchiveLog(t.Context(), output, options, api.GetRelease(), copied.options.Logger)
	}
	require.ErrorContains(t, archiveCopy(), "at other addresses")
	original.extendArchive(location)
	require.NoError(t, os.RemoveAll(filepath.Join(location, "owner")))
	require.ErrorContains(t, archiveCopy(), "not in the history")

	copied.addBackup("copy", "")
	_, err := backup.Verify(t.Context(), copied.getPath("copy"), location, nil)
	require.ErrorIs(t, err, archive.ErrOtherCluster)
	result, err := backup.Prune(t.Context(), original.parent, backup.PruneOptions{Now: time.Now().Add(time.Hour), Archive: location})
	require.NoError(t, err)
	require.Empty(t, result.Deleted)
	_, err = backup.Verify(t.Context(), original.getPath("common"), location, nil)
	require.NoError(t, err)

	original.addBackup("original", "")
	copied.addBackup("later copy", "")
	_, err = original.pruneBackups(nil)
	require.NoError(t, err)
	remaining, _ := filepath.Glob(original.getPath("*"))
	require.Equal(t, []string{original.getPath("later copy"), original.getPath("original")}, remaining)
}
