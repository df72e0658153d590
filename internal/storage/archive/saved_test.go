package archive

import (
	"math"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

func openCatalogFiles(t *testing.T, directory string, incarnation uint64) *CatalogFiles {
	files := &CatalogFiles{Directory: directory}
	require.NoError(t, files.OpenIncarnation(t.Context(), "one", incarnation))
	return files
}

func TestSavedCatalogsOmitContentDictionariesAndEndWithTheIncarnation(t *testing.T) {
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
