package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/kvstore"
	"github.com/tervola/quorate/internal/storage/wal"
)

// The rest of F958: the former cluster's backup follows the point of the restore, and should go too.
func TestKnownBugPruneKeepsABackupAfterThePointOfARestore(t *testing.T) {
	t.Parallel()
	former := newBranchBackup("one", 0, 20)
	earlier := []*storedBackup{former, newBranchBackup("two", 2000, 30), newBranchBackup("two", 2000, 40)}
	require.Contains(t, selectAnchors(earlier, nil), former)
}

// The rest of F958: the former cluster has ended, and its backup should go too.
func TestKnownBugPruneKeepsABackupBeforeARestoreToOtherAddresses(t *testing.T) {
	t.Parallel()
	former := newBranchBackup("one", 0, 10)
	former.NodeHashes = []string{"x1"}
	earlier := []*storedBackup{former, newBranchBackup("two", 2000, 30), newBranchBackup("two", 2000, 40)}
	require.Contains(t, selectAnchors(earlier, nil), former)
}

// The rest of F915: the table was last written at index 1, so a cursor there should continue after a restore.
func TestKnownBugBackupMissesALastWriteLongBeforeTheNodesStart(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	log, err := wal.Open(t.TempDir(), wal.Options{})
	require.NoError(t, err)
	data, err := kvstore.Open(directory, kvstore.Options{})
	require.NoError(t, err)
	frames := []logentry.Frame{newFrame(1, 1, "last")}
	for index := uint64(2); index < 100; index++ {
		header := logentry.Header{Epoch: 1, FirstIndex: index}
		frames = append(frames, logentry.EncodeFrame(header, []*logentry.Entry{{}}, logentry.CompressionNone))
	}
	require.NoError(t, log.Append(frames))
	require.NoError(t, data.Apply(frames, nil))
	require.NoError(t, data.Flush())
	require.NoError(t, data.Close())
	data, err = kvstore.Open(directory, kvstore.Options{})
	require.NoError(t, err)
	summary := summarizeLog(log, data, &metadata.State{Tables: []metadata.Table{{ID: 1}}}, data.GetApplied(), 200)
	require.Greater(t, summary.GetLastWriteIndex(new(api.TableID(1))), uint64(1))
	require.NoError(t, log.Close())
	require.NoError(t, data.Close())
}
