package valuelog

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/storage"
)

// fixture is a log with a model of its live records.
type fixture struct {
	*Log
	t      *testing.T
	fs     *vfs.MemFS
	random *rand.Rand
	values map[uint64][]byte
}

func newFixture(t *testing.T, seed uint64) *fixture {
	f := &fixture{t: t, fs: vfs.NewCrashableMem(), random: rand.New(rand.NewPCG(seed, 0)), values: map[uint64][]byte{}}
	require.NoError(t, f.openLog(FirstID))
	return f
}

func (f *fixture) openLog(minEnd uint64) (err error) {
	f.Log, err = Open(Options{
		FS: f.fs, Directory: "/", MinEnd: minEnd, MaxOpenFiles: 2, ScanMemory: make([]byte, 16*pageBytes), MaxIndexBytes: testIndexBytes,
	})
	return err
}

func formatKey(id uint64) []byte { return fmt.Appendf(nil, "key-%d", id*id) }

func (f *fixture) appendRecords(count, maxBytes int) {
	appender := f.NewAppender()
	for offset := range uint64(count) {
		id := f.GetEnd() + offset
		f.values[id] = bytes.Repeat([]byte{byte(id)}, f.random.IntN(maxBytes))
		appender.Append(formatKey(id), f.values[id])
	}
	require.NoError(f.t, appender.Commit())
}

func (f *fixture) getRewriteOptions() RewriteOptions {
	return RewriteOptions{InputFS: f.fs, FileBytes: 200_000}
}

func (f *fixture) collectGarbage(garbageShare float64) {
	census := f.NewCensus(f.GetEnd())
	for id, value := range f.values {
		census.AddReference(id, len(formatKey(id))+len(value))
	}
	isLive := func(id uint64) bool { return f.values[id] != nil }
	keptBytes := int64(float64(census.SumLiveBytes()) * garbageShare / (1 - garbageShare))
	require.NoError(f.t, f.Collect(f.t.Context(), census, isLive, keptBytes, f.getRewriteOptions()))
}

// readAll reads the live records in ID order, or else in a random one.
func (f *fixture) readAll(isOrdered bool) error {
	var lookups []Lookup
	for _, id := range slices.Sorted(maps.Keys(f.values)) {
		lookups = append(lookups, Lookup{id, formatKey(id)})
	}
	if !isOrdered {
		f.random.Shuffle(len(lookups), func(i, j int) { lookups[i], lookups[j] = lookups[j], lookups[i] })
	}
	var errs []error
	// A scan follows the point reads, and then finds some of its own blocks.
	for _, read := range []func([]Lookup, func(int, []byte) error) error{f.ReadRecords, f.ScanRecords, f.ScanRecords} {
		visitCount := 0
		err := read(lookups, func(offset int, value []byte) error {
			require.Equal(f.t, visitCount, offset)
			require.True(f.t, bytes.Equal(f.values[lookups[offset].ID], value))
			visitCount++
			return nil
		})
		require.True(f.t, err != nil || visitCount == len(lookups))
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

func (f *fixture) listNames() []string {
	names, err := f.fs.List("/")
	require.NoError(f.t, err)
	slices.Sort(names)
	return names
}

func (f *fixture) readFile(name string) []byte {
	source, err := f.fs.Open(name)
	require.NoError(f.t, err)
	data, err := io.ReadAll(source)
	require.NoError(f.t, err)
	return data
}

func (f *fixture) writeFile(name string, data []byte) {
	target, err := f.fs.Create(name, vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	_, err = target.Write(slices.Clone(data))
	require.NoError(f.t, err)
}

func TestLogMatchesModel(t *testing.T) {
	for seed := range uint64(10) {
		f := newFixture(t, seed)
		for range 60 {
			switch choice := f.random.IntN(10); {
			case choice < 5:
				f.appendRecords(f.random.IntN(100), []int{10, 500, 3 * pageBytes}[f.random.IntN(3)])
			case choice < 7:
				first, share := f.random.Uint64N(f.GetEnd()), 2*f.random.Float64()
				for id := first; id < first+300; id++ {
					if f.random.Float64() < share {
						delete(f.values, id)
					}
				}
				f.collectGarbage(f.random.Float64() / 2)
			case choice < 9:
				require.NoError(t, f.MergeSmallFiles(t.Context(), f.getRewriteOptions()))
			default:
				f.fs = f.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: f.random})
				require.NoError(t, f.openLog(f.GetEnd()))
				require.Len(t, f.listNames(), int(f.GetTotals().FileCount))
			}
			require.NoError(t, f.readAll(f.random.IntN(2) == 0))
		}
		require.NoError(t, f.Close())
		require.Zero(t, f.openCount.Load())
	}
}

func TestLookupNeedsBothTheIDAndTheKey(t *testing.T) {
	f := newFixture(t, 1)
	f.appendRecords(5, 10)
	delete(f.values, 1)
	delete(f.values, 3)
	f.collectGarbage(0)
	lookups := []Lookup{
		{0, formatKey(0)}, {1, formatKey(1)}, {2, formatKey(4)}, {3, formatKey(3)}, {3, formatKey(4)}, {4, []byte("key-1")},
		{4, formatKey(4)}, {6, formatKey(6)},
	}
	var offsets []int
	require.NoError(t, f.ReadRecords(lookups, func(offset int, _ []byte) error {
		offsets = append(offsets, offset)
		return nil
	}))
	require.Equal(t, []int{6}, offsets)
}

func TestEveryDamagedByteIsDetected(t *testing.T) {
	f := newFixture(t, 1)
	f.appendRecords(30, 400)
	name := f.listNames()[0]
	intact := f.readFile(name)
	for offset := range intact {
		damaged := slices.Clone(intact)
		damaged[offset] ^= 1 << (offset % 8)
		f.writeFile(name, damaged)
		require.NoError(t, f.openLog(FirstID))
		require.ErrorIs(t, f.readAll(true), storage.ErrCorrupt, offset)
		require.ErrorIs(t, VerifyFile(f.fs, name), storage.ErrCorrupt, offset)
	}
}

func TestMissingOrTruncatedFileFailsTheOpen(t *testing.T) {
	f := newFixture(t, 1)
	for range 3 {
		f.appendRecords(10, 100)
	}
	end := f.GetEnd()
	for _, name := range f.listNames() {
		intact := f.readFile(name)
		require.NoError(t, f.fs.Remove(name))
		require.ErrorIs(t, f.openLog(end), storage.ErrCorrupt)
		f.writeFile(name, nil)
		require.ErrorIs(t, f.openLog(end), storage.ErrCorrupt)
		f.writeFile(name, intact)
		require.NoError(t, f.openLog(end))
	}
}

func TestSlowWriterLeavesFewFiles(t *testing.T) {
	f := newFixture(t, 1)
	for range 1000 {
		f.appendRecords(2, 200)
		require.NoError(t, f.MergeSmallFiles(t.Context(), f.getRewriteOptions()))
	}
	require.Less(t, f.GetTotals().FileCount, int64(40))
	for _, current := range *f.files.Load() {
		require.LessOrEqual(t, current.generation, 5, "a byte was copied too often")
	}
	require.NoError(t, f.readAll(false))
}

// The census sees one live record in each file, but the filter keeps all, as its false positives keep a share.
func TestRewriteBoundsItsOutputWhenItKeepsMoreThanTheCensusCounted(t *testing.T) {
	const fileCount, recordsPerFile, maxValueBytes = 40, 50, 2000
	f := newFixture(t, 1)
	for range fileCount {
		f.appendRecords(recordsPerFile, maxValueBytes)
	}
	census, options := f.NewCensus(f.GetEnd()), f.getRewriteOptions()
	for id := uint64(FirstID); id < f.GetEnd(); id += recordsPerFile {
		census.AddReference(id, len(f.values[id]))
	}
	require.NoError(t, f.Collect(t.Context(), census, func(uint64) bool { return true }, 0, options))
	require.Less(t, f.GetTotals().FileCount, int64(fileCount/2))
	for _, current := range *f.files.Load() {
		require.Less(t, current.byteCount, options.FileBytes+recordsPerFile*maxValueBytes)
	}
	require.NoError(t, f.openLog(f.GetEnd()))
	require.NoError(t, f.readAll(false))
}

func TestFileBeyondTheRangeOfItsOffsetsIsNotPublished(t *testing.T) {
	f := newFixture(t, 1)
	w := f.newFileWriter(FirstID, 0, RewriteCategory)
	w.info.byteCount = math.MaxUint32 - 10
	w.addRecord(FirstID, formatKey(FirstID), make([]byte, 100))
	require.Error(t, w.finishFile(FirstID+1))
	require.Empty(t, f.listNames())
}
