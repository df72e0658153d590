package archive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

// This expected failure asserts the remainder in journal/bugs/f5-catalog-of-a-restore-point.md.
// For a restore to the time before the drop, the archive would need the dictionary.
func TestKnownBugF5RestartLosesTheContentDictionaryOfADroppedTable(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		trained, dropped := newSequencedState(1), newSequencedState(2)
		trained.Tables = []metadata.Table{{ID: 1, Dictionaries: []metadata.Dictionary{{ID: 1, Data: []byte("a name")}}}}
		var beforeRestart CatalogRecorder
		beforeRestart.RecordState(trained, 0, time.Now())
		for _, mock := range f.mocks {
			mock.source.Files.Directory = t.TempDir()
			require.NoError(t, mock.source.Files.OpenIncarnation(t.Context(), "one", 1))
			require.NoError(t, mock.source.Files.SaveCatalogs(t.Context(), &beforeRestart))
			mock.source.Catalogs = CatalogRecorder{}
			mock.source.Catalogs.RecordState(dropped, 0, time.Now())
		}
		f.archiveFor(time.Second)
		catalog, err := f.readCatalog(t.Context(), trained.Version)
		require.NoError(t, err)
		require.Empty(t, catalog.State.GetTable(1).Dictionaries)
	})
}
