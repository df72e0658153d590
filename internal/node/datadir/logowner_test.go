package datadir

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func copyDirectory(t *testing.T, path string) string {
	copyPath := t.TempDir()
	require.NoError(t, os.CopyFS(copyPath, os.DirFS(path)))
	return copyPath
}

func renameDirectory(t *testing.T, path string) string {
	newPath := filepath.Join(t.TempDir(), "renamed")
	require.NoError(t, os.Rename(path, newPath))
	return newPath
}

func TestCopyOfADataDirectoryLeavesTheOriginalLogUnchanged(t *testing.T) {
	for _, variant := range []string{"no log directory", "empty log directory", "copied log", "renamed original", "0.5.0"} {
		t.Run(variant, func(t *testing.T) {
			logDirectory, copyLogDirectory := t.TempDir(), ""
			path := createLog(t, logDirectory)
			switch variant {
			case "empty log directory":
				copyLogDirectory = t.TempDir()
			case "copied log":
				copyLogDirectory = copyDirectory(t, logDirectory)
			case "renamed original":
				path = renameDirectory(t, path)
			case "0.5.0":
				require.NoError(t, os.Remove(filepath.Join(GetLogPath(path), logOwnerName)))
			}
			copied := lockForTest(t, copyDirectory(t, path), copyLogDirectory)
			require.NoError(t, copied.RelocateLog())
			requireSegment(t, GetLogPath(copied.Path))
			require.NoError(t, os.Truncate(filepath.Join(GetLogPath(copied.Path), segmentName), 0))

			require.NoError(t, lockForTest(t, path, logDirectory).RelocateLog(), "the copy has released the lock")
			requireSegment(t, GetLogPath(path))
		})
	}
}

func TestCopyIsRefusedTheLogDirectoryOfTheOriginalWithAdviceThatWorks(t *testing.T) {
	logDirectory := t.TempDir()
	copyPath := copyDirectory(t, renameDirectory(t, createLog(t, logDirectory)))
	_, err := LockWithLog(copyPath, logDirectory)
	require.ErrorIs(t, err, ErrUnpaired)
	require.Regexp(t, "only if it replaces .*, delete .*"+logOwnerName, err.Error())

	require.NoError(t, os.Remove(filepath.Join(GetLogPath(copyPath), logOwnerName)))
	require.True(t, lockForTest(t, copyPath, logDirectory).ownsLog())
}

func TestRenamedOrReplacedDataDirectoryKeepsItsLog(t *testing.T) {
	logDirectory := t.TempDir()
	path := renameDirectory(t, createLog(t, logDirectory))
	d := lockForTest(t, path, logDirectory)
	require.NoError(t, d.Close())

	require.NoError(t, os.CopyFS(path, os.DirFS(renameDirectory(t, path))))
	d = lockForTest(t, path, logDirectory)
	require.True(t, hasSeparateLog(t, d) && d.ownsLog())
}

func TestCopyLeavesTheSetAsideLogOfTheOriginal(t *testing.T) {
	logDirectory := t.TempDir()
	d := lockForTest(t, createLog(t, logDirectory), logDirectory)
	rejected := d.PrepareRejected(Reason{})
	require.NoError(t, rejected.MoveAll())
	copies, err := lockForTest(t, copyDirectory(t, d.Path), "").ListRejected()
	require.NoError(t, err)
	require.NoError(t, copies[0].Remove())
	requireSegment(t, rejected.GetLogPath())
}

func TestCopyFromBeforeARepairDoesNotTakeTheRepairedLog(t *testing.T) {
	logDirectory := t.TempDir()
	d := lockForTest(t, createLog(t, logDirectory), logDirectory)
	copyPath := copyDirectory(t, d.Path)
	require.NoError(t, d.WriteOrigin(Origin{ClusterID: "id", Name: "a1", Generation: 7}))
	require.NoError(t, d.Close())
	_, err := LockWithLog(copyPath, "")
	require.ErrorIs(t, err, ErrUnpaired)
}

// recordOwner replaces the record of the log of root. A test cannot create a snapshot, but it can record a copy's inode.
func recordOwner(t *testing.T, root, recordedPath string) {
	owner, err := describeOwner(root, GetLogPath(root))
	require.NoError(t, err)
	owner.Path = recordedPath
	require.NoError(t, writeChecksummed(filepath.Join(GetLogPath(root), logOwnerName), owner))
}

func TestSnapshotLeavesTheOriginalLogUnchanged(t *testing.T) {
	path := createLog(t, t.TempDir())
	snapshotPath := copyDirectory(t, path)
	recordOwner(t, snapshotPath, path)
	requireSegment(t, GetLogPath(lockForTest(t, snapshotPath, "").Path))
	requireSegment(t, GetLogPath(path))
}

func TestOriginalIsFoundAfterARenameInItsParent(t *testing.T) {
	path := createLog(t, t.TempDir())
	snapshotPath := copyDirectory(t, path)
	require.NoError(t, os.Rename(path, path+".old"))
	owner := readLogOwner(GetLogPath(snapshotPath))
	require.True(t, owner.isOtherDirectory(snapshotPath, GetLogPath(snapshotPath)))
	require.True(t, isLogOwner(path+".old", GetLogPath(path+".old")), "a copy in the same parent has another inode")
}

// absentOwnerPath lies on another file system than any temporary directory.
const absentOwnerPath = "/dev/absent/b1"

func TestSnapshotLeavesTheLogOfAnAbsentOriginalUnchanged(t *testing.T) {
	path := createLog(t, t.TempDir())
	snapshotPath := copyDirectory(t, path)
	recordOwner(t, snapshotPath, absentOwnerPath)
	d := lockForTest(t, snapshotPath, "")
	require.NoError(t, d.RelocateLog())
	require.False(t, hasSeparateLog(t, d))
	requireSegment(t, GetLogPath(snapshotPath))
	requireSegment(t, GetLogPath(path))
}

func TestDataDirectoryAtAnotherMountPointAdoptsItsLog(t *testing.T) {
	logDirectory := t.TempDir()
	path := createLog(t, logDirectory)
	recordOwner(t, path, absentOwnerPath)
	d := lockForTest(t, path, logDirectory)
	require.True(t, hasSeparateLog(t, d) && d.ownsLog())
	requireSegment(t, GetLogPath(path))
}

// F1220: the snapshot has the recorded path and inode. The original, which is mounted elsewhere, should keep its log.
func TestKnownBugSnapshotAtTheOriginalMountPointTakesItsLog(t *testing.T) {
	path := createLog(t, t.TempDir())
	snapshotPath := copyDirectory(t, path)
	recordOwner(t, snapshotPath, snapshotPath)
	require.NoError(t, lockForTest(t, snapshotPath, "").RelocateLog())
	requireSegment(t, GetLogPath(snapshotPath))
	_, err := Lock(path)
	require.ErrorIs(t, err, ErrUnpaired)
}
