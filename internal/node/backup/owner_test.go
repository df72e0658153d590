package backup

import (
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

func TestRecoveryAsRootLeavesNoFileOfRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can create a directory of another user")
	}
	const ownerID = 65534
	state, err := metadata.NewState("old", []metadata.Member{{Name: "b1", Group: "b"}}, nil, nil)
	require.NoError(t, err)
	directory := writeSurvivor(t, state, "b1", func(storage.Log) error { return nil })
	require.NoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		return os.Lchown(path, ownerID, ownerID)
	}))
	recovery, err := OpenRecovery([]string{directory})
	require.NoError(t, err)
	require.NoError(t, recovery.Close())
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		require.EqualValues(t, ownerID, info.Sys().(*syscall.Stat_t).Uid, path)
		return nil
	}))
}
