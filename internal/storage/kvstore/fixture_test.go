package kvstore

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
	"github.com/tervola/quorate/internal/storage/valuelog"
)

const testDirectory = "/store"

// fixture is an open store on a disk that can crash.
type fixture struct {
	*Store
	t          *testing.T
	memoryDisk *MemoryDisk // nil for Pebble.
	fs         *vfs.MemFS
}

// newTestOptions returns sizes that make a short test flush, compact and evict.
func newTestOptions(fs vfs.FS) Options {
	return Options{
		FS: fs, WriteBufferBytes: 128 << 10, BlockCacheBytes: 1 << 20, RowCacheBytes: 1 << 20, RequiresOldFormat: isOldFormatTested,
	}
}

var usesOldFormat = flag.Bool("old-format", false, "use only the format of release 0.4.0; otherwise tests run with both")

func isOldFormatTested() bool { return *usesOldFormat }

// requireOldFormat is Options.RequiresOldFormat for a test of Pebble's blob files.
func requireOldFormat() bool { return true }

// getValueExtension returns the extension of the files that hold large rows in the format under test.
func getValueExtension() string {
	if *usesOldFormat {
		return blobExtension
	}
	return valuelog.Extension
}

// fixedFormatTests matches slow tests that select their own formats, so that a second run would only repeat them.
const fixedFormatTests = "Conversion|DuringCollections|OfAValueFile|WhateverItExpects"

// TestMain also runs the tests on the format that a store has until "upgrade finalize". A second process does that
// concurrently, because most tests are serial and CPU-bound, and the format is a global setting.
func TestMain(m *testing.M) {
	flag.Parse()
	if *usesOldFormat || getFlag("test.bench")+getFlag("test.fuzz")+getFlag("test.list") != "" {
		os.Exit(m.Run())
	}
	var output bytes.Buffer
	command := exec.Command(os.Args[0], listOldFormatArguments()...)
	command.Stdout, command.Stderr = &output, &output
	if err := command.Start(); err != nil {
		log.Fatalf("cannot start the tests with the old format: %v", err)
	}
	exitCode := m.Run()
	err := command.Wait()
	fmt.Printf("with the old format:\n%s", output.Bytes())
	if err != nil {
		log.Fatalf("FAIL: the tests with the old format ended with %v", err)
	}
	os.Exit(exitCode)
}

func getFlag(name string) string { return flag.Lookup(name).Value.String() }

// listOldFormatArguments repeats the flags of this process, except those that name one of its output files.
func listOldFormatArguments() (arguments []string) {
	outputFlags := regexp.MustCompile(`^test\.(.*profile|trace|testlogfile)$`)
	flag.Visit(func(set *flag.Flag) {
		if !outputFlags.MatchString(set.Name) {
			arguments = append(arguments, "-"+set.Name+"="+set.Value.String())
		}
	})
	return append(arguments, "-old-format", "-test.skip="+strings.TrimSuffix(fixedFormatTests+"|"+getFlag("test.skip"), "|"))
}

func runOnBackends(t *testing.T, test func(t *testing.T, newFixture func() *fixture)) {
	t.Run("memory", func(t *testing.T) {
		test(t, func() *fixture { return openFixture(&fixture{t: t, memoryDisk: NewMemoryDisk()}) })
	})
	t.Run("pebble", func(t *testing.T) { test(t, func() *fixture { return newPebbleFixture(t) }) })
}

func newPebbleFixture(t *testing.T) *fixture {
	return openFixture(&fixture{t: t, fs: vfs.NewCrashableMem()})
}

func openFixture(f *fixture) *fixture {
	f.openStore()
	f.t.Cleanup(func() {
		if err := f.Close(); err != nil {
			require.ErrorIs(f.t, err, ErrClosed)
		}
	})
	return f
}

func (f *fixture) openStore() {
	var err error
	if f.memoryDisk != nil {
		f.Store, err = f.memoryDisk.Open()
	} else {
		f.Store, err = Open(testDirectory, newTestOptions(emptyBallastFS{f.fs}))
	}
	require.NoError(f.t, err)
}

// cloneAfterCrash keeps the synced data and a random part of the rest.
func cloneAfterCrash(fs *vfs.MemFS, random *rand.Rand) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
}

func (f *fixture) crashAndReopen(random *rand.Rand) {
	if f.memoryDisk != nil {
		var err error
		f.memoryDisk, err = f.memoryDisk.Clone()
		require.NoError(f.t, err)
	} else {
		f.fs = cloneAfterCrash(f.fs, random)
	}
	require.NoError(f.t, f.Close())
	f.openStore()
}

func newPut(table api.TableID, key, value string) logentry.Write {
	return logentry.Write{Table: table, Key: []byte(key), Value: []byte(value)}
}

func newWriteEntry(writes ...logentry.Write) *logentry.Entry {
	return &logentry.Entry{Kind: logentry.KindWrite, Writes: writes}
}

func newRequestID(number int) api.RequestID { return api.HashRequestID(fmt.Append(nil, number)) }

// applyEntries applies one frame in epoch 1.
func applyEntries(s *Store, unixMillis int64, entries ...*logentry.Entry) error {
	header := logentry.Header{Epoch: 1, FirstIndex: s.GetApplied().Index + 1, UnixMillis: unixMillis}
	return s.Apply([]logentry.Frame{logentry.EncodeFrame(header, entries, logentry.CompressionS2)}, nil)
}

// applyRows puts rowCount incompressible values of valueBytes into table 1, one per frame.
func applyRows(s *Store, rowCount, valueBytes int) error {
	for range rowCount {
		index := s.GetApplied().Index + 1
		if err := applyEntries(s, 0,
			newWriteEntry(newPut(1, formatRowKey(index), formatRowValue(index, valueBytes)))); err != nil {
			return err
		}
	}
	return nil
}

func formatRowKey(index uint64) string { return fmt.Sprintf("key-%06d", index) }

func formatRowValue(index uint64, valueBytes int) string {
	random, value := rand.NewPCG(index, 0), make([]byte, valueBytes)
	for i := range value {
		value[i] = byte(random.Uint64())
	}
	return string(value)
}

// verifyRows checks that the store holds exactly the rows that applyRows wrote up to its applied index.
func verifyRows(s *Store, valueBytes int) error {
	snapshot, err := s.OpenSnapshot()
	if err != nil {
		return err
	}
	defer snapshot.Close()
	var index uint64
	err = snapshot.Scan(1, func(key []byte, value storedvalue.Value) error {
		index++
		if string(key) != formatRowKey(index) || string(value.Data) != formatRowValue(index, valueBytes) {
			return fmt.Errorf("row %d has key %q or an unexpected value", index, key)
		}
		return nil
	})
	if err == nil && index != snapshot.Position.Index {
		err = fmt.Errorf("%d rows at position %v", index, snapshot.Position)
	}
	return err
}

func readCheckpoint(t *testing.T, source *Store, id uint64) (storage.Manifest, []byte) {
	checkpoint, err := source.CreateCheckpoint(id)
	require.NoError(t, err)
	manifest := checkpoint.GetManifest()
	stream, err := io.ReadAll(io.NewSectionReader(checkpoint, 0, manifest.GetSize()))
	require.NoError(t, err)
	require.NoError(t, checkpoint.Close())
	return manifest, stream
}

// stageCheckpoint stages the part of stream that is not staged yet.
func stageCheckpoint(t *testing.T, target *Store, manifest storage.Manifest, stream []byte) storage.Installer {
	installer, err := target.BeginInstall(manifest)
	require.NoError(t, err)
	for _, missing := range installer.ListMissing() {
		_, err = installer.Write(stream[min(int(missing.Offset), len(stream)):min(int(missing.Offset+missing.Size),
			len(stream))])
		require.NoError(t, err)
	}
	return installer
}

// emptyBallastFS leaves the ballast file empty, which nothing reads. Under the race detector, writing it to a
// vfs.MemFS takes most of the time of an Open. ballast_test.go uses the real one.
type emptyBallastFS struct{ vfs.FS }

type discardingFile struct{ vfs.File }

func (discardingFile) Write(data []byte) (int, error) { return len(data), nil }

func (fs emptyBallastFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err == nil && fs.PathBase(name) == ballastName {
		file = discardingFile{file}
	}
	return file, err
}
