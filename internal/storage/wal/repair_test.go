package wal

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/node/repair"
	"github.com/tervola/quorate/internal/storage"
)

// changeFile replaces the contents of the file at path by what change returns.
func changeFile(t testing.TB, fs vfs.FS, path string, change func(data []byte) []byte) {
	file, err := fs.Open(path)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	file, err = fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(change(data))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// repairLog repairs image as a node whose store ends at applied would, and opens it.
func repairLog(t *testing.T, image vfs.FS, applied api.Position) (log *Log, plan repair.Plan, setAside []string) {
	options := getTestOptions(image)
	moveFile := func(path string) error {
		setAside = append(setAside, path)
		return image.Remove(path)
	}
	inspection, err := InspectLog("/log", options)
	require.NoError(t, err)
	plan = repair.Decide(&repair.Findings{Applied: applied, Log: inspection.LogInspection})
	require.NoError(t, inspection.Repair(plan.Log, moveFile))
	log = openLog(t, "/log", options)
	require.NoError(t, log.Scrub(func(int) error { return nil }))
	return log, plan, setAside
}

func TestOneWrongByteIsCorrected(t *testing.T) {
	fixture, random := newDamageFixture(t), newRandom(1)
	for _, path := range fixture.paths {
		// The headers of the file, of its first record and of its first frame, and then anywhere.
		for _, limit := range []int{fileHeaderBytes, blockBytes + 64, blockBytes + 100, 8 << 10, 16 << 10, 16 << 10} {
			image := fixture.fs.CrashClone(vfs.CrashCloneCfg{})
			changeFile(t, image, path, func(data []byte) []byte {
				data[min(limit, len(data))-1-random.IntN(fileHeaderBytes)] ^= byte(1 + random.IntN(255))
				return data
			})
			log, plan, setAside := repairLog(t, image, api.Position{})
			require.NoError(t, log.Close())
			require.False(t, plan.StartsIncarnation)
			require.Empty(t, setAside)
			require.False(t, fixture.detectDamage(t, image))
		}
	}
}

func damageFile(t *testing.T, random *rand.Rand, fs vfs.FS, path string) {
	switch random.IntN(3) {
	case 0:
		require.NoError(t, fs.Remove(path))
	case 1:
		changeFile(t, fs, path, func(data []byte) []byte { return data[:random.IntN(len(data))] })
	default:
		changeFile(t, fs, path, func(data []byte) []byte {
			clear(data[random.IntN(len(data)/blockBytes)*blockBytes:][:blockBytes])
			return data
		})
	}
}

func TestRepairKeepsWhatIsIntactAndAdmitsWhatIsLost(t *testing.T) {
	fixture := newDamageFixture(t)
	tailPath, orphanPath := fixture.paths[len(fixture.paths)-2], fixture.paths[len(fixture.paths)-1]
	for seed := range 400 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, image := newRandom(seed), fixture.fs.CrashClone(vfs.CrashCloneCfg{})
			path := fixture.paths[random.IntN(len(fixture.paths))]
			damageFile(t, random, image, path)
			appliedCount := 1 + random.IntN(len(fixture.frames))
			applied := fixture.frames[appliedCount-1].Last()
			log, plan, _ := repairLog(t, image, applied)

			state, err := log.LoadState(applied.Index)
			require.NoError(t, err)
			require.LessOrEqual(t, state.Base.Index, applied.Index)
			frames, err := log.Read(applied.Index+1, math.MaxInt)
			require.NoError(t, err)
			// Without its successor, a segment again has the frames that a truncation had removed.
			isIntact := areSameFrames(fixture.frames[appliedCount:], frames)
			for offset, frame := range frames {
				expected := slices.Concat(fixture.frames[:76], fixture.orphans)
				if frame.Epoch == 2 {
					expected = fixture.frames
				}
				require.True(t, isSameFrame(expected[appliedCount+offset], frame))
			}
			orphans, err := log.ReadOrphans(1, 0, math.MaxInt)
			require.NoError(t, err)
			// The frames after a gap are orphans too, whether they were in the log or in the orphan log.
			remaining := slices.Concat(fixture.frames[:76], fixture.orphans)
			for _, orphan := range orphans {
				offset := slices.IndexFunc(remaining, func(frame logentry.Frame) bool { return isSameFrame(frame, orphan) })
				require.GreaterOrEqual(t, offset, 0, "the orphan at %v is no original frame, or out of order", orphan.Last())
				remaining = remaining[offset+1:]
			}
			orphans = slices.DeleteFunc(orphans, func(orphan logentry.Frame) bool {
				return orphan.FirstIndex < fixture.orphans[0].FirstIndex
			})

			// Only the disk stamp can notice that the tail or an orphan log was deleted.
			_, statErr := image.Stat(path)
			if !isIntact || len(orphans) < len(fixture.orphans) {
				require.True(t, plan.StartsIncarnation || (statErr != nil && (path == tailPath || path == orphanPath)))
			}
			if path != orphanPath {
				require.Len(t, orphans, len(fixture.orphans))
			}
			if path < tailPath && path != orphanPath && appliedCount > 76 {
				require.False(t, plan.StartsIncarnation, "damage below the store only shortens the log")
			}
		})
	}
}

func TestDamagedSpareIsRecreated(t *testing.T) {
	fixture := newDamageFixture(t)
	names, err := fixture.fs.List("/log")
	require.NoError(t, err)
	sparePath := "/log/" + slices.Max(names)
	require.NotContains(t, fixture.paths, sparePath)
	for _, size := range []int{0, 10, blockBytes + 10} {
		image := fixture.fs.CrashClone(vfs.CrashCloneCfg{})
		changeFile(t, image, sparePath, func(data []byte) []byte { return data[:size] })
		log, plan, setAside := repairLog(t, image, api.Position{})
		require.NoError(t, log.Close())
		require.False(t, plan.StartsIncarnation)
		require.Equal(t, []string{sparePath}, setAside)
		require.False(t, fixture.detectDamage(t, image))
	}
}

func TestUncommittedFramesOutliveTheStoreAndTheTrimmedLog(t *testing.T) {
	fs := vfs.NewMem()
	log := openLog(t, "/log", getTestOptions(fs))
	require.NoError(t, log.Reset(api.Position{Epoch: 1, Index: 10}))
	var frames []logentry.Frame
	for _, header := range []logentry.Header{
		{Epoch: 1, FirstIndex: 11}, {Epoch: 1, FirstIndex: 12, CommitIndex: 11}, {Epoch: 2, FirstIndex: 13},
	} {
		frames = append(frames, logentry.EncodeFrame(header, []*logentry.Entry{{}}, logentry.CompressionNone))
	}
	require.NoError(t, log.Append(frames))
	require.NoError(t, log.Close())
	log, plan, _ := repairLog(t, fs, api.Position{})
	require.True(t, plan.StartsIncarnation)
	state, err := log.LoadState(0)
	require.NoError(t, err)
	require.Equal(t, storage.LogState{Orphans: []api.Position{frames[1].Last(), frames[2].Last()}}, state)
}

func TestScrubFindsDamageInEveryFile(t *testing.T) {
	fixture := newDamageFixture(t)
	for _, path := range fixture.paths {
		for _, offset := range []int64{20, blockBytes + 20} {
			image := fixture.fs.CrashClone(vfs.CrashCloneCfg{})
			log := openLog(t, "/log", getTestOptions(image))
			flipBit(t, image, path, offset)
			require.ErrorIs(t, log.Scrub(func(int) error { return nil }), storage.ErrLogCorrupt)
		}
	}
}

func TestBadSectorIsRepairedLikeOtherDamage(t *testing.T) {
	t.Parallel()
	fixture := newDamageFixture(t)
	image := errorfs.Wrap(fixture.fs.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && op.Path == fixture.paths[0] && op.Offset <= blockBytes {
			return syscall.EIO
		}
		return nil
	}))
	_, err := Open("/log", getTestOptions(image))
	require.ErrorIs(t, err, storage.ErrLogCorrupt)
	applied := fixture.frames[77].Last()
	log, plan, setAside := repairLog(t, image, applied)
	require.Contains(t, setAside, fixture.paths[0])
	require.False(t, plan.StartsIncarnation)
	frames, err := log.Read(applied.Index+1, math.MaxInt)
	require.NoError(t, err)
	require.True(t, areSameFrames(fixture.frames[78:], frames))
}

func FuzzInspectLog(f *testing.F) {
	fixture := newDamageFixture(f)
	f.Add(uint8(1), uint16(blockBytes), []byte{1, 2, 3})
	f.Add(uint8(0xb7), uint16(blockBytes), []byte("00"))
	f.Fuzz(func(t *testing.T, fileOffset uint8, offset uint16, replacement []byte) {
		image := fixture.fs.CrashClone(vfs.CrashCloneCfg{})
		changeFile(t, image, fixture.paths[int(fileOffset)%len(fixture.paths)], func(data []byte) []byte {
			copy(data[int(offset)%len(data):], replacement)
			return data
		})
		log, plan, _ := repairLog(t, image, api.Position{})
		frames := readAllFrames(t, log)
		if len(frames) <= len(fixture.frames) && areSameFrames(fixture.frames[:len(frames)], frames) {
			require.True(t, len(frames) == len(fixture.frames) || plan.StartsIncarnation)
			return
		}
		// Without its successor, a segment again has the frames that a truncation had removed. They are a log that this
		// node once held, but not one that it may vouch for.
		require.True(t, areSameFrames(slices.Concat(fixture.frames[:76], fixture.orphans)[:len(frames)], frames))
		require.True(t, plan.StartsIncarnation)
	})
}
