package feed_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/frontend/feed/cursor"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/archive"
)

// inheritArchive makes the fixture a new cluster that has applied the first keptCount of the entries a, b, c and d, except
// those at aborted. The former cluster's archive has all four in one frame. It returns the position of a.
func (f *fixture) inheritArchive(keptCount uint64, aborted, formerAborted []uint64) api.Position {
	f.last.Epoch = metadata.DrawFirstEpoch()
	first := api.Position{Epoch: f.last.Epoch, Index: 1}
	f.changeState(func(state *metadata.State) {
		state.ClusterID, state.History = "new", metadata.History{{Epoch: first.Epoch, FirstIndex: 1}}
	})
	archived := f.appendFrame(newPut(events, "a"), newPut(events, "b"), newPut(events, "c"), newPut(events, "d"))
	kept, err := archived[0].CutAfter(keptCount)
	require.NoError(f.t, err)
	require.NoError(f.t, f.store.Apply([]logentry.Frame{kept}, aborted))
	f.last = kept.Last()
	require.NoError(f.t, f.log.Reset(f.last))
	f.startEpoch()
	f.applyFrame(newPut(events, "new"))
	f.SetArchive(&singleSegmentArchive{archive.Segment{ClusterID: "former", Frames: archived, Aborted: formerAborted}})
	return first
}

func (f *fixture) listKeys(after api.Position) (keys []string) {
	page, err := f.ReadChanges(f.t.Context(), api.ChangesRequest{After: after, Limit: api.DefaultPageLimit})
	require.NoError(f.t, err)
	for _, change := range page.Changes {
		keys = append(keys, string(change.Key))
	}
	return keys
}

func TestArchiveIsServedUpToARestorePointWithinAFrame(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, []string{"b", "new"}, f.listKeys(f.inheritArchive(2, nil, nil)))
}

func TestArchiveIsNotServedBeyondARestorePointWithinAFrame(t *testing.T) {
	f := newFixture(t)
	first := f.inheritArchive(2, nil, nil)
	require.NoError(t, f.log.Reset(f.last))
	_, err := f.ReadChanges(t.Context(), api.ChangesRequest{After: api.Position{Epoch: first.Epoch, Index: 2}, Limit: 1})
	require.True(t, cursor.IsTrimmed(err), err)
}

func TestArchiveDoesNotHideAWriteThatARecoveryHasCommitted(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, []string{"c", "d", "new"}, f.listKeys(f.inheritArchive(4, []uint64{2}, []uint64{2, 4})))
}
