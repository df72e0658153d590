package archive

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func openCatalogFiles(t *testing.T, directory string, incarnation uint64) *CatalogFiles {
	files := &CatalogFiles{Directory: directory}
	require.NoError(t, files.OpenIncarnation(t.Context(), "one", incarnation))
	return files
}

func TestSavedCatalogsOfVersion4OmitContentDictionariesAndEndWithTheIncarnation(t *testing.T) {
	directory, state := t.TempDir(), newSequencedState(1)
	structure := metadata.Dictionary{ID: 1, Data: []byte("{}"), IsStructure: true}
	state.Tables = []metadata.Table{{Dictionaries: []metadata.Dictionary{structure, {ID: 2, Data: []byte("a name")}}}}
	var recorder CatalogRecorder
	recorder.RecordState(state, 0, time.Now())
	require.NoError(t, openCatalogFiles(t, directory, 1).SaveCatalogs(t.Context(), &recorder))
	require.Equal(t, 1, state.CountContentDictionaries())

	saved := openCatalogFiles(t, directory, 1).listCatalogs(0, math.MaxUint64)
	require.Len(t, saved, 1)
	require.Equal(t, []metadata.Dictionary{structure}, saved[0].State.Tables[0].Dictionaries)

	require.Empty(t, openCatalogFiles(t, directory, 2).listCatalogs(0, math.MaxUint64))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestSavedCatalogsAreBoundedAndSkipADamagedFile(t *testing.T) {
	files := openCatalogFiles(t, t.TempDir(), 1)
	var recorder CatalogRecorder
	for sequence := uint64(1); sequence <= 3; sequence++ {
		recorder.RecordState(newSequencedState(sequence), 0, time.Now())
	}
	require.NoError(t, files.SaveCatalogs(t.Context(), &recorder))
	require.NoError(t, os.Truncate(files.files.Load().store.FormatName(formatCatalogName(3)), maxSavedBytes/2))
	require.NoError(t, os.Truncate(files.files.Load().store.FormatName(formatCatalogName(2)), maxSavedBytes/2))
	recorder.RecordState(newSequencedState(4), 0, time.Now())
	require.NoError(t, files.SaveCatalogs(t.Context(), &recorder))

	versions, err := files.files.Load().listCatalogVersions(t.Context())
	require.NoError(t, err)
	require.Equal(t, []uint64{3, 4, 5}, versions)
	require.Len(t, files.listCatalogs(0, math.MaxUint64), 2)
}

func TestDamagedCatalogFileIsSkippedAndReplacedByThatOfAnotherNode(t *testing.T) {
	const lastSequence = 4
	for name, damageFile := range map[string]func(path string, data []byte) error{
		"empty":     func(path string, _ []byte) error { return os.Truncate(path, 0) },
		"truncated": func(path string, data []byte) error { return os.Truncate(path, int64(len(data)-1)) },
		"zeroed":    func(path string, data []byte) error { return os.WriteFile(path, make([]byte, len(data)), 0o600) },
		"missing":   func(path string, _ []byte) error { return os.Remove(path) },
		"directory": func(path string, _ []byte) error { return errors.Join(os.Remove(path), os.Mkdir(path, 0o700)) },
		"altered": func(path string, data []byte) error {
			return os.WriteFile(path, bytes.Replace(data, []byte(`"one"`), []byte(`"two"`), 1), 0o600)
		},
		"misnamed": func(path string, _ []byte) error {
			data, err := (&Catalog{State: newSequencedState(99)}).encodeObject()
			return errors.Join(err, os.WriteFile(path, data, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				var beforeRestart CatalogRecorder
				for sequence := uint64(1); sequence < lastSequence; sequence++ {
					beforeRestart.RecordState(newSequencedState(sequence), 0, time.Now())
				}
				for i, mock := range f.mocks { // Each node has another file damaged; one of them is the last.
					source, saved := &mock.source, openCatalogFiles(t, t.TempDir(), 1)
					require.NoError(t, saved.SaveCatalogs(t.Context(), &beforeRestart))
					path := saved.files.Load().store.FormatName(formatCatalogName(newSequencedState(uint64(i + 1)).Version))
					data, err := os.ReadFile(path)
					require.NoError(t, err)
					require.NoError(t, damageFile(path, data))

					source.Files.Directory, source.Catalogs = saved.Directory, CatalogRecorder{}
					require.NoError(t, source.Files.OpenIncarnation(t.Context(), "one", 1))
					source.Catalogs.RecordState(newSequencedState(lastSequence), 0, time.Now())
					require.NoError(t, source.Files.SaveCatalogs(t.Context(), &source.Catalogs))
					require.Len(t, source.Files.listCatalogs(0, math.MaxUint64), lastSequence-1)
				}
				f.archiveFor(time.Second)
				catalogs, err := f.ListCatalogs(t.Context(), 0, newSequencedState(lastSequence).Version)
				require.NoError(t, err)
				require.Len(t, catalogs, lastSequence)
				for i, catalog := range catalogs {
					require.Equal(t, newSequencedState(uint64(i+1)), catalog.State)
				}
			})
		})
	}
}

func TestArchiveGetsTheDictionaryOfATableThatWasDroppedBeforeARestart(t *testing.T) {
	for _, trainingVersion := range []int{api.ClusterVersion4, api.ClusterVersion5} {
		t.Run(fmt.Sprint("trained in version ", trainingVersion), func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				dictionary := metadata.Dictionary{ID: 1, Data: []byte("a name")}
				trained, finalized, dropped := newSequencedState(1), newSequencedState(1), newSequencedState(2)
				trained.Tables = []metadata.Table{{ID: 1, Dictionaries: []metadata.Dictionary{dictionary}}}
				finalized.Tables = trained.Tables
				var beforeRestart CatalogRecorder
				for i, state := range []*metadata.State{trained, finalized, dropped} {
					state.Version, state.ClusterVersion, state.LastDictionary = uint64(i+2), api.ClusterVersion5, 1
					trained.ClusterVersion = trainingVersion
					beforeRestart.RecordState(state, 0, time.Now())
				}
				for _, mock := range f.mocks {
					mock.source.Files.Directory = t.TempDir()
					require.NoError(t, mock.source.Files.OpenIncarnation(t.Context(), "one", 1))
					require.NoError(t, mock.source.Files.SaveCatalogs(t.Context(), &beforeRestart))
					mock.source.Catalogs = CatalogRecorder{}
					mock.source.Catalogs.RecordState(dropped, 0, time.Now())
				}
				f.archiveFor(time.Second)
				archived, err := f.FindDictionary(t.Context(), 1, dictionary.ID)
				require.NoError(t, err)
				require.Equal(t, &dictionary, archived)
			})
		})
	}
}
