package archive

import (
	"bytes"
	"context"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// The nodes skip sequence 2, as they do if they apply two changes together.
func TestArchiverWarnsOnlyOfASkippedCatalogThatAFrameNames(t *testing.T) {
	for loggedSequence, expectedCount := range map[uint64]int{1: 0, 2: 1, 3: 0} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			for _, mock := range f.mocks {
				mock.catalogSequence = loggedSequence
				for _, sequence := range []uint64{1, 3} {
					mock.source.Catalogs.RecordState(newSequencedState(sequence), mock.getLeaderIndex(), time.Now())
				}
			}
			var log bytes.Buffer
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
			defer cancel()
			archiver, err := NewArchiver(ctx, f.Archive, "one", f.nodes, slog.New(slog.NewTextHandler(&log, nil)))
			require.NoError(t, err)
			require.NoError(t, archiver.Run(ctx))
			require.Equal(t, expectedCount, strings.Count(log.String(), "take a backup"), "frames name %d", loggedSequence)
		})
	}
}

func TestRestartedArchiverWarnsOfASkippedCatalogThatALaterFrameNames(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, mock := range f.mocks {
			mock.catalogSequence = 1
			for _, sequence := range []uint64{1, 3, 4} {
				mock.source.Catalogs.RecordState(newSequencedState(sequence), mock.getLeaderIndex(), time.Now())
			}
		}
		f.archiveFor(3 * time.Second)
		synctest.Wait()
		for _, mock := range f.mocks {
			mock.catalogSequence = 2
		}
		var log bytes.Buffer
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		archiver, err := NewArchiver(ctx, f.Archive, "one", f.nodes, slog.New(slog.NewTextHandler(&log, nil)))
		require.NoError(t, err)
		require.NoError(t, archiver.Run(ctx))
		require.Equal(t, 1, strings.Count(log.String(), "take a backup"))
	})
}

func newSequencedState(sequence uint64) *metadata.State {
	return &metadata.State{
		Version: 1 + sequence, ClusterID: "one", ClusterVersion: api.ClusterVersion4,
		CatalogChangeCount: sequence - 1, History: metadata.History{{Epoch: 1, FirstIndex: 1}},
	}
}

// Changes of the epoch fill the reply of a running node. The files of the restarted one omit them, and reach further.
func TestRestartedNodeDoesNotHideTheDictionaryOfARunningNode(t *testing.T) {
	for name, test := range map[string]struct {
		epochCount      int
		trainedSequence uint64
		isArchivedFirst bool
	}{
		"a file has the version of the dictionary": {maxBatchCatalogs + 2, 2, false},
		"the dictionary follows a full reply":      {maxBatchCatalogs + 2, 1, false},
		"the archive has every sequence":           {1, 1, true},
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			version := uint64(1)
			recordState := func(sequence uint64, lastDictionary uint32, tables ...metadata.Table) *metadata.State {
				state := newSequencedState(sequence)
				version++
				state.Version, state.Epoch, state.LastDictionary, state.Tables = version, version, lastDictionary, tables
				for _, mock := range f.mocks {
					mock.source.Catalogs.RecordState(state, 0, time.Now())
				}
				return state
			}
			for range test.epochCount {
				recordState(1, 0)
			}
			if test.isArchivedFirst {
				f.archiveFor(time.Second)
			}
			dictionaries := []metadata.Dictionary{{ID: 1, Data: []byte("a name")}}
			trained := recordState(test.trainedSequence, 1, metadata.Table{ID: 1, Dictionaries: dictionaries})
			dropped := recordState(test.trainedSequence+1, 1)
			restarted := &f.mocks[0].source
			restarted.Files.Directory = t.TempDir()
			require.NoError(t, restarted.Files.OpenIncarnation(t.Context(), "one", 1))
			require.NoError(t, restarted.Files.SaveCatalogs(t.Context(), &restarted.Catalogs))
			restarted.Catalogs = CatalogRecorder{}
			restarted.Catalogs.RecordState(dropped, 0, time.Now())

			f.archiveFor(time.Second)
			catalog, err := f.readCatalog(t.Context(), trained.Version)
			require.NoError(t, err, name)
			require.Equal(t, trained.Tables, catalog.State.Tables, name)
		})
	}
}

func TestArchiveGetsTheDictionaryOfANodeThatWasSilent(t *testing.T) {
	for _, restartsArchiver := range []bool{false, true} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			recordState := func(state *metadata.State) {
				for _, mock := range f.mocks {
					mock.source.Catalogs.RecordState(state, 0, time.Now())
				}
			}
			recordState(newSequencedState(1))
			f.archiveFor(3 * time.Second)
			dictionary := metadata.Dictionary{ID: 1, Data: []byte("a name")}
			trained, dropped := newSequencedState(2), newSequencedState(3)
			trained.Tables = []metadata.Table{{ID: 1, Dictionaries: []metadata.Dictionary{dictionary}}}
			trained.LastDictionary, dropped.LastDictionary = 1, 1
			recordState(trained)
			recordState(dropped)
			for _, mock := range f.mocks[:2] {
				restarted := &mock.source
				restarted.Files.Directory = t.TempDir()
				require.NoError(t, restarted.Files.OpenIncarnation(t.Context(), "one", 1))
				require.NoError(t, restarted.Files.SaveCatalogs(t.Context(), &restarted.Catalogs))
				restarted.Catalogs = CatalogRecorder{}
				restarted.Catalogs.RecordState(dropped, 0, time.Now())
			}

			f.mocks[2].isFrozen.Store(true)
			stop := f.startArchiver()
			f.requireCurrent()
			if restartsArchiver {
				require.NoError(t, stop())
				stop = f.startArchiver()
				f.requireCurrent()
			}
			f.mocks[2].isFrozen.Store(false)
			f.requireCurrent()
			require.NoError(t, stop())
			found, err := f.FindDictionary(t.Context(), 1, dictionary.ID)
			require.NoError(t, err)
			require.Equal(t, &dictionary, found)

			// This backup or a later one can omit the table's dictionary, which a later entry may still use.
			for _, tables := range [][]metadata.Table{{{ID: 1}}, trained.Tables} {
				backupState := *dropped
				backupState.Tables = tables
				_, err = f.Prune(t.Context(), f.mocks[0].getLeaderIndex()-20, &backupState, false)
				require.NoError(t, err)
				found, err = f.FindDictionary(t.Context(), 1, dictionary.ID)
				require.NoError(t, err)
				require.Equal(t, &dictionary, found, "Prune keeps the supplement")
			}

			_, err = f.Prune(t.Context(), f.mocks[0].getLeaderIndex()-20, dropped, false)
			require.NoError(t, err)
			found, err = f.FindDictionary(t.Context(), 1, dictionary.ID)
			require.NoError(t, err)
			require.Nil(t, found, "Prune deletes the supplement")
		})
	}
}
