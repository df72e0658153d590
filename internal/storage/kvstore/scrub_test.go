package kvstore

import (
	"errors"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

func allowRead(int) error { return nil }

// newClosedFixture returns a store with tables and blob files, and the path of a file with marker in its name.
func newClosedFixture(t *testing.T, marker string) (f *fixture, filePath string) {
	f = newPebbleFixture(t)
	require.NoError(t, applyRows(f.Store, 200, testValueBytes))
	require.NoError(t, f.Close())
	names, err := f.fs.List(f.root.getPath(dataName))
	require.NoError(t, err)
	slices.Sort(names)
	offset := slices.IndexFunc(names, func(name string) bool { return strings.Contains(name, marker) })
	return f, f.root.getPath(dataName, names[offset])
}

func TestScrubReportsNothingDuringWritesAndStopsWhenCancelled(t *testing.T) {
	s := newPebbleFixture(t)
	readBytes := 0
	for range 10 {
		require.NoError(t, applyRows(s.Store, 200, testValueBytes))
		require.NoError(t, s.Scrub(func(byteCount int) error {
			readBytes += byteCount
			return applyRows(s.Store, 1, testValueBytes)
		}))
	}
	require.NotZero(t, readBytes)
	errStop := errors.New("stop")
	require.ErrorIs(t, s.Scrub(func(int) error { return errStop }), errStop)
}

func TestInterruptedScrubsReachTheLastFile(t *testing.T) {
	f := newPebbleFixture(t)
	for range 4 {
		require.NoError(t, errors.Join(applyRows(f.Store, 20, testValueBytes), f.Flush()))
	}
	require.NoError(t, f.Flush())
	names, err := f.listLiveFiles(f.GetApplied())
	require.NoError(t, err)
	names = slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != getValueExtension() })
	damaged, err := f.fs.OpenReadWrite(f.root.getPath(dataName, names[len(names)-1]), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = damaged.WriteAt([]byte("damage"), 100)
	require.NoError(t, errors.Join(err, damaged.Close()))

	errStop := errors.New("stop")
	for range 2 * len(names) {
		remainingBytes := 40 * testValueBytes
		err = f.Scrub(func(byteCount int) error {
			remainingBytes -= byteCount
			if remainingBytes < 0 {
				return errStop
			}
			return nil
		})
		if !errors.Is(err, errStop) {
			break
		}
		require.NoError(t, f.Close())
		f.openStore()
	}
	require.ErrorIs(t, err, storage.ErrCorrupt)
}

func TestDiskBytesIncludeValuesAfterARestart(t *testing.T) {
	f, _ := newClosedFixture(t, getValueExtension())
	f.openStore()
	metrics, err := f.GetMetrics()
	require.NoError(t, err)
	require.InEpsilon(t, 200*testValueBytes, metrics.DiskBytes, 0.3)
}

// The footers hold the files' format versions, and an OPTIONS file the database's.
func TestFlippedVersionIsDamageOrHasNoEffect(t *testing.T) {
	t.Parallel()
	for _, marker := range []string{tableExtension, getValueExtension(), "OPTIONS"} {
		t.Run(marker, func(t *testing.T) {
			original, filePath := newClosedFixture(t, marker)
			data, err := readFile(original.fs, filePath)
			require.NoError(t, err)
			start := len(data) - 24
			if marker == "OPTIONS" {
				start = strings.Index(string(data), "format_major_version=")
			}
			for bit := range 24 * 8 {
				image, damaged := original.fs.CrashClone(vfs.CrashCloneCfg{}), slices.Clone(data)
				damaged[start+bit/8] ^= 1 << (bit % 8)
				require.NoError(t, writeFile(image, filePath, damaged))
				s, err := Open(testDirectory, newTestOptions(emptyBallastFS{image}))
				if err == nil {
					err = errors.Join(s.Scrub(allowRead), verifyRows(s, testValueBytes), s.Close())
				}
				require.True(t, err == nil || (marker != "OPTIONS" && errors.Is(err, storage.ErrCorrupt)),
					"bit %d: %v", bit, err)
			}
		})
	}
}

func TestScrubFindsAFileThatWasDamagedOrDeletedWhileOpen(t *testing.T) {
	for _, marker := range []string{tableExtension, getValueExtension()} {
		for name, damage := range map[string]func(*fixture, string){
			"damaged": func(f *fixture, filePath string) { damageFirstBlock(t, f.fs, filePath) },
			"deleted": func(f *fixture, filePath string) { require.NoError(t, f.fs.Remove(filePath)) },
		} {
			f, filePath := newClosedFixture(t, marker)
			s, err := Open(testDirectory, newTestOptions(f.fs))
			require.NoError(t, err)
			require.NoError(t, s.Scrub(allowRead))
			damage(f, filePath)
			require.ErrorIs(t, s.Scrub(allowRead), storage.ErrCorrupt, "%s %s", name, path.Base(filePath))
			t.Log(s.Close())
		}
	}
}

func TestTablesOutliveTheManifestMarker(t *testing.T) {
	f, markerPath := newClosedFixture(t, manifestMarkerPrefix)
	require.NoError(t, f.fs.Remove(markerPath))
	before, err := f.fs.List(f.root.getPath(dataName))
	require.NoError(t, err)
	_, err = Open(testDirectory, newTestOptions(f.fs))
	require.ErrorIs(t, err, storage.ErrCorrupt)
	after, err := f.fs.List(f.root.getPath(dataName))
	require.NoError(t, err)
	require.ElementsMatch(t, before, after)
}

func TestTablesOutliveDamageAtTheEndOfTheManifest(t *testing.T) {
	f, manifestPath := newClosedFixture(t, "MANIFEST-")
	options := newTestOptions(f.fs.CrashClone(vfs.CrashCloneCfg{}))
	options.MinAppliedIndex = f.GetApplied().Index
	intact, err := Open(testDirectory, options)
	require.NoError(t, err)
	require.NoError(t, errors.Join(verifyRows(intact, testValueBytes), intact.Close()))

	data, err := readFile(f.fs, manifestPath)
	require.NoError(t, err)
	for size := range len(data) {
		options.FS = f.fs.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, writeFile(options.FS, manifestPath, data[:size]))
		listTables := func() []string {
			names, err := options.FS.List(f.root.getPath(dataName))
			require.NoError(t, err)
			return slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != tableExtension })
		}
		expected := listTables()
		s, err := Open(testDirectory, options)
		if err == nil {
			require.Equal(t, f.GetApplied(), s.GetApplied())
			require.NoError(t, errors.Join(verifyRows(s, testValueBytes), s.Close()))
			continue
		}
		require.ErrorIs(t, err, storage.ErrCorrupt)
		require.ElementsMatch(t, expected, listTables(), "manifest of %d bytes", size)
	}
}

func TestScrubFindsAMissingMarkerAndAnEarlierManifest(t *testing.T) {
	for _, prefix := range []string{manifestMarkerPrefix, "MANIFEST-"} {
		f := newPebbleFixture(t)
		require.NoError(t, errors.Join(applyRows(f.Store, 1, testValueBytes), f.Flush()))
		names, err := f.fs.List(f.root.getPath(dataName))
		require.NoError(t, err)
		offset := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) })
		filePath := f.root.getPath(dataName, names[offset])
		earlier, err := readFile(f.fs, filePath)
		require.NoError(t, err)
		require.NoError(t, errors.Join(applyRows(f.Store, 1, testValueBytes), f.Scrub(allowRead), f.fs.Remove(filePath)))
		if prefix != manifestMarkerPrefix {
			require.NoError(t, writeFile(f.fs, filePath, earlier))
		}
		require.ErrorIs(t, f.Scrub(allowRead), storage.ErrCorrupt, prefix)
	}
}

func TestDamageThatADigestFindsFailsTheStore(t *testing.T) {
	f, filePath := newClosedFixture(t, getValueExtension())
	damageFirstBlock(t, f.fs, filePath)
	s, err := Open(testDirectory, newTestOptions(f.fs))
	require.NoError(t, err)
	require.NoError(t, applyEntries(s, 0, &logentry.Entry{Kind: logentry.KindDigest}))
	require.Eventually(t, func() bool {
		_, err := s.GetDigest(s.GetApplied())
		return errors.Is(err, storage.ErrCorrupt)
	}, time.Minute, time.Millisecond)
	_, err = s.GetFlushedIndex()
	require.ErrorIs(t, err, storage.ErrCorrupt)
	t.Log(s.Close())
}
