package wal

import (
	"errors"
	"math"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// reopenAfterCrash returns the log that a crash of fs leaves, its file system and its LogState.TornEpoch.
func reopenAfterCrash(t *testing.T, fs *vfs.MemFS) (*Log, *vfs.MemFS, uint64) {
	t.Helper()
	image := fs.CrashClone(vfs.CrashCloneCfg{})
	log := openLog(t, "/log", getTestOptions(image))
	state, err := log.LoadState(math.MaxUint64)
	require.NoError(t, err)
	return log, image, state.TornEpoch
}

// Eight wrong bytes at any offset of the last record are noticed, also if that record starts a segment.
func TestDamageToTheLastRecordSetsTheTornEpoch(t *testing.T) {
	for _, startsSegment := range []bool{false, true} {
		fs := vfs.NewCrashableMem()
		log := openLog(t, "/log", getTestOptions(fs))
		expected := appendFrames(t, log, 2, 20)
		if startsSegment {
			log.closeTailFile()
		}
		frames := makeFrames(newRandom(1), log.getTail().last, 1, 20)
		require.NoError(t, log.Append(frames))
		tail := *log.getTail()
		_, _, tornEpoch := reopenAfterCrash(t, fs)
		require.Zero(t, tornEpoch)
		for offset := range recordHeaderBytes + len(frames[0].Data) - 8 {
			image := fs.CrashClone(vfs.CrashCloneCfg{})
			for i := range 8 {
				flipBit(t, image, tail.path, tail.end-blockBytes+int64(offset+i))
			}
			syncFile(t, image, tail.path)
			damaged, _, tornEpoch := reopenAfterCrash(t, image)
			require.EqualValues(t, 1, tornEpoch, "offset %d, startsSegment %t", offset, startsSegment)
			require.Equal(t, expected, readAllFrames(t, damaged))
		}
	}
}

// faultyReadFS fails the first failureCount reads that include badOffset.
type faultyReadFS struct {
	vfs.FS
	badPath      string
	badOffset    int64
	failureCount int
}

type faultyReadFile struct {
	vfs.File
	fs *faultyReadFS
}

func (f *faultyReadFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || name != f.badPath {
		return file, err
	}
	return faultyReadFile{file, f}, nil
}

func (f faultyReadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= f.fs.badOffset && f.fs.badOffset < offset+int64(len(buffer)) && f.fs.failureCount > 0 {
		f.fs.failureCount--
		return 0, syscall.ENODATA
	}
	return f.File.ReadAt(buffer, offset)
}

func TestUnreadableLastRecordIsNotTakenForTheEnd(t *testing.T) {
	// Seven failures last for exactly one call of ReadSectors.
	for name, failureCount := range map[string]int{"for good": math.MaxInt, "at first": 7} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fs := vfs.NewCrashableMem()
			log := openLog(t, "/log", getTestOptions(fs))
			appendFrames(t, log, 3, 20)
			tail := log.getTail()
			image := &faultyReadFS{fs.CrashClone(vfs.CrashCloneCfg{}), tail.path, tail.end - blockBytes, failureCount}
			reopened, err := Open("/log", getTestOptions(image))
			if name == "at first" {
				require.ErrorContains(t, err, "is intact now")
				reopened, err = Open("/log", getTestOptions(image))
			}
			require.NoError(t, err)
			state, err := reopened.LoadState(math.MaxUint64)
			require.NoError(t, errors.Join(err, reopened.Close()))
			require.Equal(t, name == "for good", state.TornEpoch != 0)
			require.Equal(t, name == "at first", reopened.getTail().last == tail.last)
		})
	}
}

func syncFile(t *testing.T, fs vfs.FS, path string) {
	t.Helper()
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
}

func TestTornEpochOutlivesAppendsUntilItIsCleared(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openLog(t, "/log", getTestOptions(fs))
	appendFrames(t, log, 2, 100)
	tail := log.getTail()
	flipTwoBits(t, fs, tail.path, tail.end-blockBytes+recordHeaderBytes)
	syncFile(t, fs, tail.path)
	log, fs, _ = reopenAfterCrash(t, fs)
	appendFrames(t, log, 1, 100)
	log, fs, tornEpoch := reopenAfterCrash(t, fs)
	require.EqualValues(t, 1, tornEpoch)
	require.NoError(t, log.ClearTornEpoch())
	_, _, tornEpoch = reopenAfterCrash(t, fs)
	require.Zero(t, tornEpoch)
}

func TestStaleRecordsOfRecycledFilesAreNotTorn(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openLog(t, "/log", getTestOptions(fs))
	random := newRandom(1)
	for step := range 200 {
		last := log.getTail().last
		last.Epoch = uint64(step + 1)
		before := log.getTail().last
		require.NoError(t, log.Append(makeFrames(random, last, 2, 10<<10)))
		if random.IntN(3) == 0 {
			require.NoError(t, log.Truncate(before, nil))
		}
		_, err := log.Trim(before.Index, testSegmentBytes)
		require.NoError(t, err)
		_, _, tornEpoch := reopenAfterCrash(t, fs)
		require.Zero(t, tornEpoch, "step %d", step)
	}
}
