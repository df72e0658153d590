package archive

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
)

func openCatalogFiles(t *testing.T, directory string, incarnation uint64) *CatalogFiles {
	files := &CatalogFiles{Directory: directory}
	require.NoError(t, files.OpenIncarnation(t.Context(), "one", incarnation))
	return files
}

func listSaved(files *CatalogFiles) []Catalog {
	return slices.Collect(files.scanCatalogs(0, math.MaxUint64))
}

func TestSavedCatalogsOfVersion4OmitContentDictionariesAndEndWithTheIncarnation(t *testing.T) {
	directory, state := t.TempDir(), newSequencedState(1)
	structure := metadata.Dictionary{ID: 1, Data: []byte("{}"), IsStructure: true}
	state.Tables = []metadata.Table{{Dictionaries: []metadata.Dictionary{structure, {ID: 2, Data: []byte("a name")}}}}
	var recorder CatalogRecorder
	recorder.RecordState(state, 0, time.Now())
	require.NoError(t, openCatalogFiles(t, directory, 1).SaveCatalogs(t.Context(), &recorder))
	require.Equal(t, 1, state.CountContentDictionaries())

	saved := listSaved(openCatalogFiles(t, directory, 1))
	require.Len(t, saved, 1)
	require.Equal(t, []metadata.Dictionary{structure}, saved[0].State.Tables[0].Dictionaries)

	require.Empty(t, listSaved(openCatalogFiles(t, directory, 2)))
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
	require.Len(t, listSaved(files), 2)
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
					require.Len(t, listSaved(&source.Files), lastSequence-1)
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

func TestArchiveGetsATableForLostWritesThatWasDroppedBeforeARestart(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		before, fenced, lifted := newSequencedState(1), newSequencedState(1), newSequencedState(1)
		before.NextTable, fenced.NextTable, lifted.NextTable = 1, 2, 2
		fenced.Version, lifted.Version = before.Version+1, before.Version+2
		fenced.Tables = []metadata.Table{{ID: 1, Name: metadata.FormatLostWriteTableName(1)}}
		for _, mock := range f.mocks {
			mock.source.Catalogs = CatalogRecorder{}
			mock.source.Catalogs.RecordState(before, 0, time.Now())
		}
		f.archiveFor(3 * time.Second)
		for _, mock := range f.mocks {
			source := &mock.source
			source.Catalogs.RecordState(fenced, 0, time.Now())
			source.Files.Directory = t.TempDir()
			require.NoError(t, source.Files.OpenIncarnation(t.Context(), "one", 1))
			require.NoError(t, source.Files.SaveCatalogs(t.Context(), &source.Catalogs))
			source.Catalogs = CatalogRecorder{}
			source.Catalogs.RecordState(lifted, 0, time.Now())
		}
		f.archiveFor(time.Second)
		catalogs, err := f.ListCatalogs(t.Context(), before.Version, lifted.Version)
		require.NoError(t, err)
		require.Equal(t, fenced, catalogs[0].State)
	})
}

func TestVerifyReportsTheFramesOfATableThatNoCatalogHas(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		segment := newSegment("one", api.Position{})
		for i, live := range [][]api.TableID{{1}, {1, 2}, {1}} {
			entry := &logentry.Entry{Kind: logentry.KindCatalog, Catalog: &logentry.Catalog{NextTable: 3, Live: live}}
			header := logentry.Header{Epoch: 1, FirstIndex: uint64(i + 1)}
			segment.Frames = append(segment.Frames, logentry.EncodeFrame(header, []*logentry.Entry{entry}, logentry.CompressionNone))
		}
		require.NoError(t, f.store.CreateObject(t.Context(), formatSegmentName(1), segment.encodeObject()))
		extent, err := f.Verify(t.Context(), "one", api.Position{}, &metadata.State{NextTable: 2}, func(*Segment) {})
		require.NoError(t, err)
		require.Len(t, extent.CatalogGaps, 1)
		require.Equal(t, []uint64{2, 2}, []uint64{extent.CatalogGaps[0].First.Index, extent.CatalogGaps[0].Last.Index})
	})
}

// Only the files of the restarted node have the catalogs. Each exceeds the limit of a batch.
func TestLargeCatalogsArriveOneAtATime(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const lastSequence = 5
		source := &f.mocks[0].source
		source.Files.Directory = t.TempDir()
		require.NoError(t, source.Files.OpenIncarnation(t.Context(), "one", 1))
		var state *metadata.State
		for sequence := uint64(1); sequence <= lastSequence; sequence++ {
			state = newSequencedState(sequence)
			state.Users = []metadata.User{{Name: strings.Repeat("u", 4<<20)}}
			source.Catalogs.RecordState(state, 0, time.Now())
		}
		reply, err := source.ReadBatch(ReadRequest{CatalogVersion: 1, Release: api.GetRelease()}, 0, 0)
		require.NoError(t, err)
		require.Less(t, len(reply), 5<<20)

		require.NoError(t, source.Files.SaveCatalogs(t.Context(), &source.Catalogs))
		for _, mock := range f.mocks {
			mock.source.Catalogs = CatalogRecorder{}
			mock.source.Catalogs.RecordState(state, 0, time.Now())
		}
		f.archiveFor(time.Second)
		catalogs, err := f.ListCatalogs(t.Context(), 0, state.Version)
		require.NoError(t, err)
		require.Len(t, catalogs, lastSequence)
	})
}
