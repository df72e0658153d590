package node_test

import (
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/node/backup"
)

// backupSet is a directory with backups of one node.
type backupSet struct {
	*testNode
	parent string
}

func startBackupSet(t *testing.T) backupSet {
	return backupSet{startCluster(configureNodes(t, "a1"))[0], t.TempDir()}
}

func (s backupSet) getPath(name string) string { return filepath.Join(s.parent, name) }

// addBackup writes a row first. baseName may be empty.
func (s backupSet) addBackup(name, baseName string) *backup.Manifest {
	s.requireSuccess("PUT", "bookings", name, "v")
	options := &backup.CreateOptions{}
	if baseName != "" {
		options.Base = s.getPath(baseName)
	}
	manifest, err := backup.Create(s.t.Context(), s.connectClient().RunAdminOperation, s.getPath(name), options)
	require.NoError(s.t, err)
	return manifest
}

func (s backupSet) replaceLink(name, target string) {
	require.NoError(s.t, os.RemoveAll(s.getPath(name)))
	require.NoError(s.t, os.Symlink(target, s.getPath(name)))
}

// pruneBackups keeps only the last backup and its bases.
func (s backupSet) pruneBackups(progress backup.ProgressFunc) (*backup.PruneResult, error) {
	options := backup.PruneOptions{Cutoff: time.Now().Add(time.Hour), Progress: progress}
	return backup.Prune(s.t.Context(), s.parent, options)
}

func (s backupSet) requireRowCount(location string, expected int) {
	result, err := backup.Restore(s.t.Context(), location, configureNodes(s.t, "x1")[0].getTarget())
	require.NoError(s.t, err)
	require.EqualValues(s.t, expected, result.RowCount)
}

func TestPruneDeletesNothingThroughALink(t *testing.T) {
	t.Parallel()
	s := startBackupSet(t)
	s.addBackup("yearly", "")
	outside := filepath.Join(t.TempDir(), "yearly")
	require.NoError(t, os.Rename(s.getPath("yearly"), outside))
	s.replaceLink("yearly", outside)
	s.addBackup("monday", "")
	s.addBackup("tuesday", "")
	s.replaceLink("latest", "tuesday")
	s.replaceLink("verified", "tuesday")

	result, err := s.pruneBackups(nil)
	require.NoError(t, err)
	s.requireRowCount(s.getPath("tuesday"), 3)
	s.requireRowCount(outside, 1)
	require.NoDirExists(t, s.getPath("monday"))
	require.Len(t, result.Deleted, 1)
	require.Equal(t, []string{"yearly"}, result.Ignored)
}

func TestIncrementKeepsItsBaseWhenNamesChange(t *testing.T) {
	t.Parallel()
	s := startBackupSet(t)
	s.addBackup("monday", "")
	s.replaceLink("latest", "monday")
	require.Equal(t, "monday", s.addBackup("tuesday", "latest").Base.Name)
	s.replaceLink("latest", "tuesday")
	s.addBackup("wednesday", "latest")
	s.replaceLink("latest", "wednesday")

	// The recorded name is now a link to another backup, as in a chain of release 0.3.0.
	require.NoError(t, os.Rename(s.getPath("monday"), s.getPath("renamed")))
	s.replaceLink("monday", "wednesday")
	result, err := s.pruneBackups(nil)
	require.NoError(t, err)
	require.Empty(t, result.Deleted)
	outside := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(s.getPath("latest"), outside))
	s.requireRowCount(outside, 3)
}

func TestPruneKeepsTheBaseOfABackupThatEndsMeanwhile(t *testing.T) {
	t.Parallel()
	s := startBackupSet(t)
	s.addBackup("monday", "")
	s.addBackup("tuesday", "")
	addIncrement := sync.OnceFunc(func() { s.addBackup("wednesday", "monday") })
	_, err := s.pruneBackups(func(string, int64) io.Writer {
		addIncrement()
		return io.Discard
	})
	s.requireRowCount(s.getPath("wednesday"), 3)
	require.ErrorContains(t, err, "needs it")
}
