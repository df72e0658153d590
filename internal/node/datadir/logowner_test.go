package datadir

import (
	"errors"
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

func requireOwnership(t *testing.T, d *Directory) {
	t.Helper()
	require.True(t, hasSeparateLog(t, d))
	expected, err := describeOwner(d.Path, GetLogPath(d.Path))
	require.NoError(t, err)
	require.Equal(t, expected, readLogOwner(GetLogPath(d.Path)))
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
	requireOwnership(t, lockForTest(t, copyPath, logDirectory))
}

func TestRenamedOrReplacedDataDirectoryKeepsItsLog(t *testing.T) {
	logDirectory := t.TempDir()
	path := renameDirectory(t, createLog(t, logDirectory))
	d := lockForTest(t, path, logDirectory)
	require.NoError(t, d.Close())

	require.NoError(t, os.CopyFS(path, os.DirFS(renameDirectory(t, path))))
	d = lockForTest(t, path, logDirectory)
	requireOwnership(t, d)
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
	require.True(t, mayAdoptLog(path+".old", GetLogPath(path+".old")), "a copy in the same parent has another inode")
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
	requireOwnership(t, d)
	requireSegment(t, GetLogPath(path))
}

// F1220: the snapshot has the recorded path and inode, and the original is not mounted.
func TestSnapshotAtTheOriginalMountPointLeavesItsLogUnchanged(t *testing.T) {
	for name, openSnapshot := range map[string]func(t *testing.T, path string) *Directory{
		"no log directory":    func(t *testing.T, path string) *Directory { return lockForTest(t, path, "") },
		"other log directory": func(t *testing.T, path string) *Directory { return lockForTest(t, path, t.TempDir()) },
		"recovery in place": func(t *testing.T, path string) *Directory {
			d, err := Lock(path)
			require.NoError(t, err)
			require.NoError(t, errors.Join(d.DetachLog(), d.Close()))
			return d
		},
	} {
		t.Run(name, func(t *testing.T) {
			logDirectory := t.TempDir()
			original := lockForTest(t, createLog(t, logDirectory), logDirectory)
			segmentPath := filepath.Join(GetLogPath(original.Path), segmentName)
			rejected := original.PrepareRejected(Reason{})
			require.NoError(t, errors.Join(rejected.Move(segmentPath), os.WriteFile(segmentPath, []byte("frames"), 0o600)))
			require.NoError(t, original.Close())
			// Only the directory at the recorded path has the recorded inode, so that is the snapshot.
			unmountedPath := copyDirectory(t, original.Path)

			snapshot := openSnapshot(t, original.Path)
			requireSegment(t, GetLogPath(snapshot.Path))
			require.NoError(t, errors.Join(os.Truncate(segmentPath, 0), snapshot.WriteOrigin(Origin{ClusterID: "rehearsal"})))
			setAside, err := snapshot.ListRejected()
			require.NoError(t, errors.Join(err, setAside[0].Remove()))

			require.NoError(t, errors.Join(os.RemoveAll(original.Path), os.Rename(unmountedPath, original.Path)))
			origin, err := lockForTest(t, original.Path, logDirectory).ReadOrigin()
			require.NoError(t, err)
			require.Equal(t, "id", origin.ClusterID)
			requireSegment(t, GetLogPath(original.Path))
			requireSegment(t, rejected.GetLogPath())
		})
	}
}

func TestReturnToALogDirectoryKeepsTheFormerLogUnderAnotherName(t *testing.T) {
	logDirectory := t.TempDir()
	path := createLog(t, logDirectory)
	name := listNames(t, logDirectory)[0]
	d := lockForTest(t, path, "")
	require.Equal(t, []string{filepath.Join(logDirectory, name)}, d.ListFormerLogs())
	require.NoError(t, errors.Join(os.WriteFile(filepath.Join(GetLogPath(path), "later.log"), nil, 0o600), d.Close()))
	_, err := LockWithLog(copyDirectory(t, path), logDirectory)
	require.ErrorIs(t, err, ErrUnpaired, "a copy may not rename it")

	d = lockForTest(t, path, logDirectory)
	require.NoError(t, d.RelocateLog())
	requireOwnership(t, d)
	require.FileExists(t, filepath.Join(GetLogPath(path), "later.log"))
	formerPath := filepath.Join(logDirectory, formerLogPrefix+name)
	require.Equal(t, []string{formerPath}, d.ListFormerLogs())
	requireSegment(t, formerPath)
	require.NoError(t, os.RemoveAll(formerPath))
	require.Empty(t, d.ListFormerLogs())
}

func TestMoveKeepsWhatOnlyTheOriginOfTheLogShows(t *testing.T) {
	for _, hasOtherLog := range []bool{false, true} {
		path := createLog(t, t.TempDir())
		if hasOtherLog {
			require.NoError(t, writeOrigin(getLogOriginPath(path), Origin{ClusterID: "id", Name: "a1", Generation: 7}))
		} else {
			require.NoError(t, os.Remove(getOriginPath(path)))
		}
		d := lockForTest(t, path, "")
		origin, err := d.ReadOrigin()
		require.NoError(t, err)
		require.Equal(t, Origin{Version: originVersion, ClusterID: "id", Name: "a1", HasOtherLog: hasOtherLog}, origin)

		require.NoError(t, d.WriteOrigin(origin))
		origin, err = d.ReadOrigin()
		require.NoError(t, err)
		require.False(t, origin.HasOtherLog, "a repair ends the mismatch")
	}
}

// F1281: the former log's directory then holds the current log too.
func TestFormerLogOfAnOperatorsLinkExcludesTheCurrentLog(t *testing.T) {
	path, disk := createLog(t, ""), filepath.Join(t.TempDir(), "disk")
	require.NoError(t, errors.Join(os.Rename(GetLogPath(path), disk), os.Symlink(disk, GetLogPath(path))))
	require.NoError(t, lockForTest(t, path, "").Close())
	d := lockForTest(t, path, disk)
	require.Contains(t, d.ListFormerLogs(), filepath.Join(disk, segmentName))
	for _, formerPath := range d.ListFormerLogs() {
		require.NoError(t, os.RemoveAll(formerPath))
	}
	requireSegment(t, GetLogPath(path))
	require.Empty(t, d.ListFormerLogs())
}

// F1282: a log of release 0.5.0 has no owner.
func TestLogWithoutAnOwnerBecomesAFormerLog(t *testing.T) {
	logDirectory := t.TempDir()
	path := createLog(t, logDirectory)
	require.NoError(t, os.Remove(filepath.Join(GetLogPath(path), logOwnerName)))
	d := lockForTest(t, path, "")
	require.Len(t, d.ListFormerLogs(), 1)
	require.NoError(t, d.Close())

	d = lockForTest(t, path, logDirectory)
	require.NoError(t, d.RelocateLog())
	requireOwnership(t, d)
	requireSegment(t, GetLogPath(path))
}

func TestCopyStopsListingAFormerLogThatTheOriginalHasAdopted(t *testing.T) {
	logDirectory := t.TempDir()
	path := createLog(t, logDirectory)
	require.NoError(t, os.Remove(filepath.Join(GetLogPath(path), logOwnerName)))
	copied := lockForTest(t, copyDirectory(t, path), "")
	requireOwnership(t, lockForTest(t, path, logDirectory))
	require.Empty(t, copied.ListFormerLogs())
}
