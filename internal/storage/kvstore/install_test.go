package kvstore

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage"
)

const oldRowCount, newRowCount = 5, 300

func createTestCheckpoint(t *testing.T, source *fixture) (storage.Manifest, []byte) {
	require.NoError(t, applyRows(source.Store, newRowCount, testValueBytes))
	return readCheckpoint(t, source.Store, 1)
}

func countMissingBytes(installer storage.Installer) (byteCount int64) {
	for _, missing := range installer.ListMissing() {
		byteCount += missing.Size
	}
	return byteCount
}

func TestStagedFileIsKeptOnlyIfItIsEqual(t *testing.T) {
	staged := storage.Manifest{ID: 1, Source: 1, Files: []storage.CheckpointFile{
		{Name: "a", Size: 1, ModifiedUnixNanos: 5}, {Name: "b", Size: 2, ModifiedUnixNanos: 5}, {Name: "c", Size: 4},
	}}
	for name, testCase := range map[string]struct {
		change   func(*storage.Manifest)
		expected []storage.ByteRange
	}{
		"same checkpoint": {func(m *storage.Manifest) { m.ID = 1 }, nil},
		"next checkpoint": {func(*storage.Manifest) {}, []storage.ByteRange{{Offset: 3, Size: 4}}},
		"other source":    {func(m *storage.Manifest) { m.Source++ }, []storage.ByteRange{{Size: 7}}},
		"other time": {
			func(m *storage.Manifest) { m.Files[0].ModifiedUnixNanos++ }, []storage.ByteRange{{Size: 1}, {Offset: 3, Size: 4}},
		},
		"other size":   {func(m *storage.Manifest) { m.Files[1].Size++ }, []storage.ByteRange{{Offset: 1, Size: 7}}},
		"removed file": {func(m *storage.Manifest) { m.Files = m.Files[1:2] }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			target := newPebbleFixture(t)
			require.NoError(t, stageCheckpoint(t, target.Store, staged, make([]byte, 7)).Close())
			require.NoError(t, target.Close())
			target.openStore()
			next := storage.Manifest{ID: 2, Source: 1, Files: slices.Clone(staged.Files)}
			testCase.change(&next)
			installer, err := target.BeginInstall(next)
			require.NoError(t, err)
			require.Equal(t, testCase.expected, installer.ListMissing())
			require.NoError(t, stageCheckpoint(t, target.Store, next, make([]byte, 8)).Close())
			names, err := target.fs.List(target.root.getPath(stagingName))
			require.NoError(t, err)
			require.Len(t, names, len(next.Files))
		})
	}
}

func TestStagedFilesOutliveARestart(t *testing.T) {
	manifest := storage.Manifest{
		ID: 1, Source: 3, Applied: api.Position{Epoch: 1, Index: 100},
		Files: []storage.CheckpointFile{{Name: "a", Size: 5}, {Name: "b", Size: 7}},
	}
	target := newPebbleFixture(t)
	require.NoError(t, applyRows(target.Store, oldRowCount, testValueBytes))
	require.NoError(t, stageCheckpoint(t, target.Store, manifest, make([]byte, 8)).Close())
	require.NoError(t, target.Close())
	target.openStore()
	source, byteCount := target.GetStaged()
	require.Equal(t, manifest.Source, source)
	require.EqualValues(t, 5, byteCount)
	installer, err := target.BeginInstall(manifest)
	require.NoError(t, err)
	require.EqualValues(t, 7, countMissingBytes(installer))
}

func TestBeginInstallRefusesInvalidManifest(t *testing.T) {
	s := newPebbleFixture(t)
	for _, name := range []string{
		"", ".", "..", "../data", "/data", "a/b", `a\b`, "a\x00", "a\n", partialName, strings.Repeat("a", 200),
	} {
		_, err := s.BeginInstall(storage.Manifest{Files: []storage.CheckpointFile{{Name: name}}})
		require.ErrorContains(t, err, "invalid checkpoint file name", name)
	}
	_, err := s.BeginInstall(storage.Manifest{Files: []storage.CheckpointFile{{Name: "a"}, {Name: "a"}}})
	require.ErrorContains(t, err, "repeated")
	_, err = s.BeginInstall(storage.Manifest{Files: []storage.CheckpointFile{{Name: "a", Size: -1}}})
	require.ErrorContains(t, err, "invalid size")
}

func TestInvalidCheckpointLeavesStoreUnchanged(t *testing.T) {
	runOnBackends(t, func(t *testing.T, newFixture func() *fixture) {
		manifest, stream := createTestCheckpoint(t, newFixture())
		target := newFixture()
		require.NoError(t, applyRows(target.Store, oldRowCount, testValueBytes))
		err := stageCheckpoint(t, target.Store, manifest, make([]byte, len(stream))).Commit()
		require.ErrorContains(t, err, "staged checkpoint is invalid")
		require.NotErrorIs(t, err, storage.ErrCorrupt)
		installer := stageCheckpoint(t, target.Store, manifest, stream[:len(stream)/2])
		require.ErrorContains(t, installer.Commit(), "incomplete")
		require.NoError(t, installer.Close())
		require.EqualValues(t, oldRowCount, target.GetApplied().Index)

		installer = stageCheckpoint(t, target.Store, manifest, stream)
		_, err = installer.Write([]byte{0})
		require.ErrorContains(t, err, "exceeds")
		require.NoError(t, installer.Commit())
		require.NoError(t, verifyRows(target.Store, testValueBytes))
	})
}

func TestCheckpointOfDamagedFileIsNotServed(t *testing.T) {
	source := newPebbleFixture(t)
	require.NoError(t, applyRows(source.Store, 50, testValueBytes)) // One flush, so nothing is compacted.
	manifest, _ := readCheckpoint(t, source.Store, 1)
	for i, file := range manifest.Files {
		if !isDataFile(file.Name) {
			continue
		}
		created, err := source.CreateCheckpoint(uint64(i))
		require.NoError(t, err)
		damageFirstBlock(t, source.fs, source.fs.PathJoin(created.(*checkpoint).directory, file.Name))
		_, err = created.ReadAt(make([]byte, manifest.GetSize()), 0)
		require.ErrorIs(t, err, storage.ErrCorrupt, file.Name)
	}
}

func TestInstallWhileReading(t *testing.T) {
	runOnBackends(t, func(t *testing.T, newFixture func() *fixture) {
		manifest, stream := createTestCheckpoint(t, newFixture())
		target := newFixture()
		require.NoError(t, applyRows(target.Store, oldRowCount, testValueBytes))
		snapshot, err := target.OpenSnapshot()
		require.NoError(t, err)
		var reader sync.WaitGroup
		var isDone atomic.Bool
		reader.Go(func() {
			for !isDone.Load() && !t.Failed() {
				rows, _, err := target.ReadRange(storage.RangeQuery{Table: 1, Limit: newRowCount})
				assert.NoError(t, err)
				assert.Contains(t, []int{oldRowCount, newRowCount}, len(rows))
			}
		})
		assert.NoError(t, stageCheckpoint(t, target.Store, manifest, stream).Commit())
		isDone.Store(true)
		reader.Wait()
		require.ErrorIs(t, snapshot.Scan(1, nil), ErrClosed)
		require.NoError(t, snapshot.Close())
	})
}

func TestCrashAtEveryStepOfInstall(t *testing.T) {
	t.Parallel()
	manifest, stream := createTestCheckpoint(t, newPebbleFixture(t))
	fs, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 0))
	var images []*vfs.MemFS
	var mutex sync.Mutex
	var isRecording atomic.Bool
	target := openWithInjector(t, fs, func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if isRecording.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			images = append(images, cloneAfterCrash(fs, random), fs.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	})
	require.NoError(t, applyRows(target, oldRowCount, testValueBytes))
	require.NoError(t, target.Flush())
	isRecording.Store(true)
	require.NoError(t, stageCheckpoint(t, target, manifest, stream).Commit())
	require.EqualValues(t, newRowCount,
		openFixture(&fixture{t: t, fs: fs.CrashClone(vfs.CrashCloneCfg{})}).GetApplied().Index)
	require.NoError(t, target.Close())

	resumedCount := 0
	for _, image := range images {
		s := openFixture(&fixture{t: t, fs: image})
		require.NoError(t, verifyRows(s.Store, testValueBytes))
		if s.GetApplied().Index == oldRowCount {
			installer, err := s.BeginInstall(manifest)
			require.NoError(t, err)
			if countMissingBytes(installer) < manifest.GetSize() {
				resumedCount++
			}
			require.NoError(t, stageCheckpoint(t, s.Store, manifest, stream).Commit())
			require.NoError(t, verifyRows(s.Store, testValueBytes))
		}
		require.EqualValues(t, newRowCount, s.GetApplied().Index)
		require.NoError(t, s.Close())
	}
	require.NotZero(t, resumedCount)
}

func TestStagedCheckpointIsDeletedOnceTheLogHasReachedIt(t *testing.T) {
	source, target := newPebbleFixture(t), newPebbleFixture(t)
	require.NoError(t, applyRows(source.Store, 3, 10))
	manifest, stream := readCheckpoint(t, source.Store, 1)
	require.NoError(t, stageCheckpoint(t, target.Store, manifest, stream).Close())
	require.NoError(t, target.Close())
	target.openStore()
	for range 3 {
		names, err := target.fs.List(testDirectory)
		require.NoError(t, err)
		require.Contains(t, names, stagingName)
		require.NoError(t, applyRows(target.Store, 1, 10))
	}
	require.Eventually(t, func() bool {
		names, err := target.fs.List(testDirectory)
		return err == nil && slices.Equal(slices.Sorted(slices.Values(names)), []string{ballastName, dataName})
	}, testTimeout, time.Millisecond)
	require.NoError(t, verifyRows(target.Store, 10))
}
