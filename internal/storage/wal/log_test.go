package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

func TestReadFindsEveryFrameBeforeAndAfterReopen(t *testing.T) {
	for _, buffered := range []bool{false, true} {
		path, options := t.TempDir(), Options{Buffered: buffered}
		log := openLog(t, path, options)
		expected := slices.Concat(appendFrames(t, log, 40, 40<<10), appendFrames(t, log, 1, 4<<20),
			appendFrames(t, log, 5, 100))
		for range 2 {
			for _, frame := range expected {
				frames, err := log.Read(frame.FirstIndex, 1)
				require.NoError(t, err)
				require.True(t, areSameFrames([]logentry.Frame{frame}, frames), "index %d", frame.FirstIndex)
			}
			frames, err := log.Read(expected[len(expected)-1].LastIndex+1, 1)
			require.NoError(t, err)
			require.Empty(t, frames)
			state, err := log.LoadState(expected[9].LastIndex)
			require.NoError(t, err)
			require.Equal(t, expected[10].Header, state.Headers[0])
			require.NoError(t, log.Close())
			log = openLog(t, path, options)
		}
	}
}

func TestInvalidChangesAreRefused(t *testing.T) {
	log := openLog(t, "/log", getTestOptions(vfs.NewMem()))
	expected := appendFrames(t, log, 3, 100)
	require.ErrorContains(t, log.Append(expected[:1]), "does not continue the log")
	require.ErrorContains(t, log.Truncate(api.Position{Epoch: 2, Index: expected[0].LastIndex}, nil),
		"neither the base nor the end of a frame")
	require.Equal(t, expected, readAllFrames(t, log))
}

func TestTrimRetainsBytesAndRecyclesFiles(t *testing.T) {
	fs := newHookedFS(vfs.NewMem())
	log := openLog(t, "/log", getTestOptions(fs))
	appendFrames(t, log, 400, 100)
	base, err := log.Trim(math.MaxUint64, 50*blockBytes)
	require.NoError(t, err)
	_, err = log.Read(base.Index, 1)
	require.ErrorIs(t, err, storage.ErrTrimmed)
	require.GreaterOrEqual(t, log.GetSize(), int64(50*blockBytes))
	require.Less(t, log.GetSize(), int64(50*blockBytes+4*testSegmentBytes))

	appendFrames(t, log, 64, 100) // Uses the spare that predates the trim.
	var reusedCount atomic.Int32
	firstRetained := log.segments[0].sequence
	fs.setHook(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && operation.Path < log.directory.getPath(firstRetained, freeExtension) {
			reusedCount.Add(1)
		}
		return nil
	})
	appendFrames(t, log, 64, 100)
	require.Positive(t, reusedCount.Load())
}

func TestLowSpaceDeletesRecycledFiles(t *testing.T) {
	fs := vfs.NewMem()
	var usableBytes atomic.Int64
	usableBytes.Store(math.MaxInt64)
	options := getTestOptions(fs)
	options.GetUsableBytes = usableBytes.Load
	log := openLog(t, "/log", options)
	appendFrames(t, log, 400, 100)
	// The tail and the spare always exist.
	for _, expectedCount := range []int{2 + maxFreeFiles, 2} {
		require.Eventually(t, func() bool {
			_, trimErr := log.Trim(math.MaxUint64, 0)
			names, listErr := fs.List("/log")
			return trimErr == nil && listErr == nil && len(names) <= expectedCount && len(names) >= expectedCount-1
		}, time.Minute, time.Millisecond)
		usableBytes.Store(0)
	}
}

func TestReadsRunDuringAppendAndTrim(t *testing.T) {
	log := openLog(t, t.TempDir(), getTestOptions(nil))
	expected := makeFrames(newRandom(1), api.Position{Epoch: 1}, 400, 6000)
	var appendedCount atomic.Int64
	var readers errgroup.Group
	for seed := range 2 {
		readers.Go(func() error {
			for random := newRandom(seed); ; {
				count := int(appendedCount.Load())
				if count == len(expected) {
					return nil
				}
				first := max(0, count-random.IntN(40))
				frames, err := log.Read(expected[first].FirstIndex, testSegmentBytes)
				if errors.Is(err, storage.ErrTrimmed) {
					continue
				}
				if err != nil {
					return err
				}
				if (first < count && len(frames) == 0) || !areSameFrames(expected[first:][:len(frames)], frames) {
					return fmt.Errorf("wrong frames at index %d", expected[first].FirstIndex)
				}
			}
		})
	}
	for i := range expected {
		require.NoError(t, log.Append(expected[i:i+1]))
		appendedCount.Add(1)
		_, err := log.Trim(math.MaxUint64, testSegmentBytes)
		require.NoError(t, err)
	}
	require.NoError(t, readers.Wait())
}

func TestFullDiskHasNoEffect(t *testing.T) {
	// A copy-on-write file system can refuse even a write to allocated blocks.
	for name, kind := range map[string]errorfs.OpKind{
		"allocation": errorfs.OpFilePreallocate, "write": errorfs.OpFileWriteAt, "sync": errorfs.OpFileSyncData,
	} {
		t.Run(name, func(t *testing.T) {
			fs := newHookedFS(vfs.NewMem())
			log := openLog(t, "/log", getTestOptions(fs))
			expected := appendFrames(t, log, 3, 3000)
			fs.failOperations(syscall.ENOSPC, kind)
			var err error
			for err == nil && len(expected) < 1000 {
				frames := makeFrames(newRandom(99), log.getTail().last, 2, 3000)
				if err = log.Append(frames); err == nil {
					expected = append(expected, frames...)
				}
			}
			require.ErrorIs(t, err, storage.ErrDiskFull)
			require.Equal(t, expected, readAllFrames(t, log))

			fs.setHook(nil)
			expected = append(expected, appendFrames(t, log, 20, 3000)...)
			require.NoError(t, log.Close())
			require.Equal(t, expected, readAllFrames(t, openLog(t, "/log", getTestOptions(fs))))
		})
	}
}

func TestFailedSyncIsPermanent(t *testing.T) {
	fs := newHookedFS(vfs.NewMem())
	log := openLog(t, "/log", getTestOptions(fs))
	expected := appendFrames(t, log, 1, 100)
	frames := makeFrames(newRandom(1), log.getTail().last, 1, 100)
	fs.failOperations(syscall.EIO, errorfs.OpFileSyncData)
	require.ErrorIs(t, log.Append(frames), syscall.EIO)
	fs.setHook(nil)
	require.ErrorIs(t, log.Append(frames), syscall.EIO)
	require.ErrorIs(t, log.Reset(api.Position{}), syscall.EIO)
	require.Equal(t, expected, readAllFrames(t, log))
}

func flipBit(t testing.TB, fs vfs.FS, path string, offset int64) {
	t.Helper()
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	value := make([]byte, 1)
	_, err = file.ReadAt(value, offset)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{value[0] ^ 4}, offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

// A torn append leaves its second record intact. An identical rewrite of only the first must not revive it.
func TestIntactRecordOfTornAppendStaysDiscarded(t *testing.T) {
	fs := vfs.NewCrashableMem()
	log := openLog(t, "/log", Options{FS: fs})
	expected := appendFrames(t, log, 1, 100)
	tail := *log.getTail()
	frames := makeFrames(newRandom(1), tail.last, 100, 10<<10)
	require.NoError(t, log.Append(frames))
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	flipTwoBits(t, fs, tail.path, tail.end+2*blockBytes)

	log = openLog(t, "/log", Options{FS: fs})
	require.Equal(t, expected, readAllFrames(t, log))
	firstRecordCount, _ := splitRecord(frames)
	require.Less(t, firstRecordCount, len(frames))
	require.NoError(t, log.Append(frames[:firstRecordCount]))
	log = openLog(t, "/log", Options{FS: fs.CrashClone(vfs.CrashCloneCfg{})})
	require.Equal(t, append(expected, frames[:firstRecordCount]...), readAllFrames(t, log))
}

// damageFixture is a closed log of several segments, with an orphan log.
type damageFixture struct {
	fs              *vfs.MemFS
	paths           []string
	frames, orphans []logentry.Frame
}

func newDamageFixture(t testing.TB) *damageFixture {
	f := &damageFixture{fs: vfs.NewCrashableMem()}
	log := openLog(t, "/log", getTestOptions(f.fs))
	frames := appendFrames(t, log, 40, 3000)
	require.NoError(t, log.Truncate(frames[75].Last(), []uint64{1}))
	later := makeFrames(newRandom(1), api.Position{Epoch: 2, Index: frames[75].LastIndex}, 4, 3000)
	require.NoError(t, errors.Join(log.Append(later[:2]), log.Append(later[2:])))
	f.frames = slices.Concat(frames[:76], later)
	f.orphans = frames[76:]
	for _, s := range append(log.segments, log.orphans[1]) {
		f.paths = append(f.paths, s.path)
	}
	require.NoError(t, log.Close())
	return f
}

// detectDamage reads all of image, which must either be intact or report storage.ErrCorrupt.
func (f *damageFixture) detectDamage(t testing.TB, image vfs.FS) bool {
	log, err := Open("/log", getTestOptions(image))
	if err == nil {
		frames, framesErr := log.Read(1, math.MaxInt)
		orphans, orphansErr := log.ReadOrphans(1, 0, math.MaxInt)
		if err = errors.Join(framesErr, orphansErr, log.Close()); err == nil {
			require.True(t, areSameFrames(f.frames, frames) && areSameFrames(f.orphans, orphans), "undetected damage")
			return false
		}
	}
	require.ErrorIs(t, err, storage.ErrCorrupt)
	return true
}

// flipTwoBits makes damage that cannot be corrected.
func flipTwoBits(t testing.TB, fs vfs.FS, path string, offset int64) {
	flipBit(t, fs, path, offset)
	flipBit(t, fs, path, offset+1)
}

func TestDamageIsDetectedOrHasNoEffect(t *testing.T) {
	fixture := newDamageFixture(t)
	for _, path := range fixture.paths {
		info, err := fixture.fs.Stat(path)
		require.NoError(t, err)
		for block := int64(0); block < info.Size(); block += blockBytes {
			for _, offset := range []int64{3, 17, 60, 3000} {
				image := fixture.fs.CrashClone(vfs.CrashCloneCfg{})
				flipTwoBits(t, image, path, block+offset)
				isDetected := fixture.detectDamage(t, image)
				isInUse := (block <= blockBytes && offset < recordHeaderBytes) ||
					(path == fixture.paths[0] && block+offset == blockBytes+60)
				require.True(t, isDetected || !isInUse, "offset %d of %s", block+offset, path)
			}
		}
	}
}

func TestMissingSegmentIsDetected(t *testing.T) {
	fixture := newDamageFixture(t)
	require.NoError(t, fixture.fs.Remove(fixture.paths[1]))
	require.True(t, fixture.detectDamage(t, fixture.fs))
}

func TestNewerFormatIsNotTreatedAsDamage(t *testing.T) {
	path, block := t.TempDir(), make([]byte, blockBytes)
	putFields(block, 0, segmentMagic, formatVersion+1, 1, 0, 0, 0, 0)
	require.NoError(t, os.WriteFile(filepath.Join(path, "000000000001.log"), block, 0o600))
	_, err := Open(path, Options{})
	require.ErrorContains(t, err, "unsupported format version 2")
	require.NotErrorIs(t, err, storage.ErrCorrupt)
}

func TestNewerFrameFormatIsNotTreatedAsDamage(t *testing.T) {
	options, frames := getTestOptions(vfs.NewMem()), makeFrames(newRandom(1), api.Position{Epoch: 1}, 1, 10)
	// An ADD from 0 selects the latest format, so the test uses the first version that this release lacks.
	addEntry := &logentry.Entry{Results: []int64{1}, ZeroBases: api.ZeroBases("").AppendBase(0, api.ZeroBaseAbsent)}
	frames[0] = logentry.EncodeFrame(frames[0].Header, []*logentry.Entry{addEntry}, logentry.CompressionNone)
	log, data := openLog(t, "log", options), frames[0].Data
	data[8]++
	binary.LittleEndian.PutUint32(data[4:], crc32.Checksum(data[8:], crc32.MakeTable(crc32.Castagnoli)))
	require.NoError(t, errors.Join(log.Append(frames), log.Close()))
	_, err := Open("log", options)
	require.NotErrorIs(t, err, storage.ErrCorrupt)
	require.ErrorContains(t, err, fmt.Sprint("format version ", data[8]))
}

func FuzzOverwriteSegment(f *testing.F) {
	fixture := newDamageFixture(f)
	f.Add(uint8(0), uint16(blockBytes), []byte("overwritten"))
	f.Add(uint8(2), uint16(blockBytes), make([]byte, blockBytes))
	f.Fuzz(func(t *testing.T, fileIndex uint8, offset uint16, data []byte) {
		image := fixture.fs.CrashClone(vfs.CrashCloneCfg{})
		file, err := image.OpenReadWrite(fixture.paths[int(fileIndex)%len(fixture.paths)], vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		// Damage that reaches the end of the log equals a torn tail, so it is limited to one block.
		_, err = file.WriteAt(data[:min(len(data), blockBytes-int(offset)%blockBytes)], int64(offset))
		require.NoError(t, errors.Join(err, file.Close()))
		fixture.detectDamage(t, image)
	})
}
