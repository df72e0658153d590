package datadir

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const segmentName = "000000000001.log"

// createLog returns an unlocked data directory whose log has one file.
func createLog(t *testing.T, logDirectory string) string {
	d, err := LockWithLog(t.TempDir(), logDirectory)
	require.NoError(t, err)
	require.False(t, d.HasData())
	require.NoError(t, d.WriteOrigin(Origin{ClusterID: "id", Name: "a1"}))
	require.NoError(t, d.RelocateLog())
	require.NoError(t, os.MkdirAll(GetLogPath(d.Path), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(GetLogPath(d.Path), segmentName), []byte("frames"), 0o600))
	require.NoError(t, d.Close())
	return d.Path
}

func lockForTest(t *testing.T, path, logDirectory string) *Directory {
	t.Helper()
	d, err := LockWithLog(path, logDirectory)
	require.NoError(t, err)
	t.Cleanup(func() { _ = d.Close() })
	return d
}

func hasSeparateLog(t *testing.T, d *Directory) bool {
	isSeparate, err := d.HasSeparateLog()
	require.NoError(t, err)
	return isSeparate
}

// A link to itself makes each lookup below it fail, as an I/O error does.
func TestFailedLookupOfTheLogIsNoAbsence(t *testing.T) {
	t.Parallel()
	d := &Directory{Path: t.TempDir()}
	require.NoError(t, os.Symlink(currentName, filepath.Join(d.Path, currentName)))
	require.ErrorIs(t, d.finishMove(), syscall.ELOOP)
	require.ErrorIs(t, d.DetachLog(), syscall.ELOOP)
	require.ErrorContains(t, d.WriteOrigin(Origin{ClusterID: "id"}), "lstat "+GetLogPath(d.Path))
}

func requireSegment(t *testing.T, directory string) {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(directory, segmentName))
	require.NoError(t, err)
	require.Equal(t, "frames", string(data))
}

func listNames(t *testing.T, directory string) (names []string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

// listMoveSteps returns the steps of a move after each of which a crash leaves another state.
func listMoveSteps(d *Directory) []func() error {
	link, next, old := GetLogPath(d.Path), d.getCurrentPath(nextLogName), d.getCurrentPath(oldLogName)
	unfinishedCopy := next + temporarySuffix
	if d.logDirectory != "" {
		unfinishedCopy = filepath.Join(d.logDirectory, drawLogName()+temporarySuffix)
	}
	return []func() error{
		func() error { return os.Mkdir(unfinishedCopy, 0o700) },
		d.commitCopy,
		func() error { return nameCopy(next) },
		func() error { return os.Rename(link, old) },
		func() error { return os.Rename(next, link) },
		func() error {
			if target, err := findLogTarget(old); target != "" || err != nil {
				return errors.Join(err, d.releaseOldLog(old))
			}
			return os.Remove(filepath.Join(old, segmentName))
		},
	}
}

func TestInterruptedMoveKeepsTheLog(t *testing.T) {
	for _, isSeparate := range [][2]bool{{false, true}, {true, true}, {true, false}} {
		for stepCount := range len(listMoveSteps(new(Directory))) + 1 {
			var directories [2]string
			for i := range directories {
				if isSeparate[i] {
					directories[i] = t.TempDir()
				}
			}
			path := createLog(t, directories[0])
			d := lockWithoutMove(t, path, directories[1])
			for _, step := range listMoveSteps(d)[:stepCount] {
				require.NoError(t, step())
			}
			require.NoError(t, d.Close())

			d = lockForTest(t, path, directories[1])
			requireSegment(t, GetLogPath(path))
			require.NoError(t, d.RelocateLog())
			requireSegment(t, GetLogPath(path))
			require.Equal(t, isSeparate[1], hasSeparateLog(t, d))
			expectedNames := []string{"log", originName}
			if isSeparate[0] {
				require.Len(t, listNames(t, directories[0]), 1)
				requireSegment(t, d.ListFormerLogs()[0])
				expectedNames = append([]string{formerLogPrefix + listNames(t, directories[0])[0]}, expectedNames...)
			}
			require.Equal(t, expectedNames, listNames(t, d.getCurrentPath("")))
			if isSeparate[1] {
				require.Len(t, listNames(t, directories[1]), 1)
			}
		}
	}
}

// lockWithoutMove is the first step of LockWithLog.
func lockWithoutMove(t *testing.T, path, logDirectory string) *Directory {
	d := &Directory{Path: path}
	require.NoError(t, d.lockDirectories(logDirectory))
	return d
}

func TestCopyOfAnAbandonedMoveIsDeleted(t *testing.T) {
	source, destination := t.TempDir(), t.TempDir()
	d := lockWithoutMove(t, createLog(t, source), destination)
	// The process crashes before the link commits the move.
	require.NoError(t, d.commitCopy())
	require.NoError(t, os.Remove(d.getCurrentPath(nextLogName)))
	require.NoError(t, d.Close())
	require.Len(t, listNames(t, destination), 1)

	require.NoError(t, lockForTest(t, d.Path, source).RelocateLog())
	require.Empty(t, listNames(t, destination))
	requireSegment(t, GetLogPath(d.Path))
}

func TestLogIsFoundAtAnotherMountPoint(t *testing.T) {
	first, second := filepath.Join(t.TempDir(), "first"), filepath.Join(t.TempDir(), "second")
	path := createLog(t, first)
	require.NoError(t, os.CopyFS(second, os.DirFS(first)))
	_, err := LockWithLog(path, second)
	require.ErrorIs(t, err, ErrUnpaired, "either copy may be the old one")
	require.NoError(t, os.RemoveAll(first))
	require.False(t, lockForTest(t, path, second).IsLogMisplaced())
	requireSegment(t, GetLogPath(path))
}

func TestLogDirectoryHasOneUser(t *testing.T) {
	logDirectory, image := t.TempDir(), t.TempDir()
	path := createLog(t, logDirectory)
	require.NoError(t, os.CopyFS(image, os.DirFS(path)))
	lockForTest(t, path, logDirectory)
	_, err := Lock(image)
	require.ErrorContains(t, err, "in use by another process")
}

func TestLogDirectoryMustBeOutsideTheCurrentFiles(t *testing.T) {
	path := createLog(t, "")
	for _, logDirectory := range []string{path, filepath.Join(path, currentName), GetLogPath(path) + "/below"} {
		_, err := LockWithLog(path, logDirectory)
		require.Error(t, err, logDirectory)
	}
	require.NoError(t, lockForTest(t, path, filepath.Join(path, "mount")).RelocateLog())
	requireSegment(t, GetLogPath(path))
}

func TestOriginRevealsALogOfAnotherGenerationOrNode(t *testing.T) {
	logDirectory := t.TempDir()
	d := lockForTest(t, createLog(t, logDirectory), logDirectory)
	old, err := d.ReadOrigin()
	require.NoError(t, err)
	require.False(t, old.HasOtherLog)
	require.NoError(t, d.WriteOrigin(Origin{ClusterID: "id", Name: "a1", Generation: 7}))
	require.NoError(t, writeOrigin(getOriginPath(d.Path), old))
	origin, err := d.ReadOrigin()
	require.NoError(t, err)
	require.True(t, origin.HasOtherLog)

	require.NoError(t, writeOrigin(getOriginPath(d.Path), Origin{ClusterID: "id", Name: "b1"}))
	_, err = d.ReadOrigin()
	require.ErrorIs(t, err, ErrUnpaired)

	require.NoError(t, os.Remove(getOriginPath(d.Path)))
	origin, err = d.ReadOrigin()
	require.NoError(t, err)
	require.Equal(t, Origin{Version: originVersion, ClusterID: "id", Name: "a1", Generation: 7}, origin)
}

func TestSeparateLogIsSetAsideOnItsOwnDisk(t *testing.T) {
	logDirectory := t.TempDir()
	d := lockForTest(t, createLog(t, logDirectory), logDirectory)
	rejected := d.PrepareRejected(Reason{NeedsOperator: true})
	require.NoError(t, rejected.MoveAll())
	require.False(t, d.HasData())
	require.Equal(t, []string{filepath.Base(rejected.Path)}, listNames(t, logDirectory))
	requireSegment(t, filepath.Join(rejected.Path, "log"))
	size := rejected.MeasureSize()
	require.NoError(t, os.Truncate(filepath.Join(rejected.Path, "log", segmentName), 0))
	require.EqualValues(t, len("frames"), size-rejected.MeasureSize())

	require.NoError(t, rejected.Remove())
	require.Empty(t, listNames(t, logDirectory))
	require.Equal(t, []string{currentName}, listNames(t, d.Path))
}

func TestLogOfTheClusterBeforeARestoreIsRefusedWithAdviceThatWorks(t *testing.T) {
	logDirectory, restoredPath := t.TempDir(), t.TempDir()
	createLog(t, logDirectory)
	_, err := LockWithLog(restoredPath, logDirectory)
	require.ErrorIs(t, err, ErrUnpaired)
	require.Regexp(t, "after a restore or recovery .* move it away .* only if .*ln -s", err.Error())

	require.NoError(t, os.Rename(logDirectory, filepath.Join(t.TempDir(), "old")))
	require.NoError(t, lockForTest(t, restoredPath, logDirectory).RelocateLog())
}
