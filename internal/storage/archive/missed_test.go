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
