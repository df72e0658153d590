package backup

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// applyFrames changes the store of the survivor at path.
func applyFrames(t *testing.T, path string, frames ...logentry.Frame) {
	data, err := kvstore.Open(datadir.GetStorePath(path), kvstore.Options{})
	require.NoError(t, err)
	require.NoError(t, errors.Join(data.Apply(frames, nil), data.Flush(), data.Close()))
}

// A read replica applies every frame, and a clean stop flushes them.
func TestRecoveryWarnsOfACatalogThatOnlyAnAppliedFrameNames(t *testing.T) {
	t.Parallel()
	_, state := newFailoverStates(t)
	state = cutState(state, 1)
	for _, missingCount := range []uint64{0, 1} {
		header := logentry.Header{Epoch: 1, FirstIndex: 1, CatalogSequence: state.GetCatalogSequence() + missingCount}
		frame := newEntryFrame(header, &logentry.Entry{})
		path := writeSurvivor(t, state, "b1", appendFrames(frame))
		applyFrames(t, path, frame)
		recovery, err := OpenRecovery([]string{path})
		require.NoError(t, err)
		require.NoError(t, recovery.Close())
		require.Equal(t, missingCount > 0, recovery.LacksCatalog)
	}
}

// The survivor's control state lacks the client table 2 and the index 3.
func TestRecoveryMakesNoClientTableOfAnUndefinedIndex(t *testing.T) {
	t.Parallel()
	_, state := newFailoverStates(t)
	frame := logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: 1}, []*logentry.Entry{
		{Kind: logentry.KindCatalog, Catalog: &logentry.Catalog{NextTable: 4, Live: []api.TableID{1, 2, 3}}},
		{Kind: logentry.KindWrite, Writes: []logentry.Write{{Table: 2, Key: []byte{0}}, {Table: 3, Key: []byte{0}, IsIndexEntry: true}}},
	}, logentry.CompressionNone)
	for _, isApplied := range []bool{false, true} {
		path := writeSurvivor(t, cutState(state, 1), "b1", appendFrames(frame))
		if isApplied {
			applyFrames(t, path, frame)
		}
		recovery, _, err := convertInPlace(t.Context(), t, path)
		require.NoError(t, err)
		require.Equal(t, []string{"t", "recovered-2"}, recovery.State.GetTableNames(listTableIDs(recovery.State)))
		require.Equal(t, []string{"recovered-2"}, recovery.UndefinedTables)
		require.Contains(t, recovery.ListWarnings()[0], "1 indexes are omitted")
	}
}
