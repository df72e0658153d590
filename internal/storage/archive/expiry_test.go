package archive

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCatalogsExpireWithTheLastFrameThatNamesThem(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		mock, source := f.mocks[0], &f.mocks[0].source
		source.Files.Directory = t.TempDir()
		require.NoError(t, source.Files.OpenIncarnation(t.Context(), "one", 1))
		for sequence := uint64(1); sequence <= 4; sequence++ {
			source.Catalogs.RecordState(newSequencedState(sequence), 0, time.Now())
		}
		require.NoError(t, source.Files.SaveCatalogs(t.Context(), &source.Catalogs))
		files := source.Files.files.Load()
		// A damaged file must expire too.
		require.NoError(t, os.Truncate(files.store.FormatName(formatCatalogName(newSequencedState(2).Version)), 100))

		for _, step := range []struct {
			firstSequence                  uint64
			fileVersions, recordedVersions []uint64
		}{
			{0, []uint64{2, 3, 4, 5}, []uint64{1, 2, 3, 4, 5}},
			{1, []uint64{2, 3, 4, 5}, []uint64{2, 3, 4, 5}},
			{3, []uint64{4, 5}, []uint64{4, 5}},
			{5, nil, []uint64{5}}, // The node's control state lags its log.
		} {
			mock.catalogSequence = step.firstSequence
			mock.trimmedIndex.Add(1)
			require.NoError(t, source.ExpireCatalogs(t.Context()))
			require.NoError(t, source.Files.SaveCatalogs(t.Context(), &source.Catalogs))
			fileVersions, err := files.listCatalogVersions(t.Context())
			require.NoError(t, err)
			require.ElementsMatch(t, step.fileVersions, fileVersions)
			var recordedVersions []uint64
			recorded, _ := source.Catalogs.listCatalogs(0)
			for _, catalog := range recorded {
				recordedVersions = append(recordedVersions, catalog.State.Version)
			}
			require.Equal(t, step.recordedVersions, recordedVersions)
		}
	})
}

func TestFramesOfTheClusterBeforeARecoveryExpireNoCatalog(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		mock, source := f.mocks[0], &f.mocks[0].source
		mock.catalogSequence = 20
		for sequence := uint64(1); sequence <= 3; sequence++ {
			state := newSequencedState(sequence)
			state.ExaminedEpoch = 2
			source.Catalogs.RecordState(state, 0, time.Now())
		}
		require.NoError(t, source.ExpireCatalogs(t.Context()))
		recorded, _ := source.Catalogs.listCatalogs(1)
		require.Len(t, recorded, 3)
	})
}
