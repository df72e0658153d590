package feed_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/frontend/feed"
	"github.com/tervola/quorate/internal/frontend/feed/cursor"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/archive"
)

// slowLog takes 300 ms for each read, which returns one frame.
type slowLog struct{ feed.Log }

func (l slowLog) Read(index uint64, _ int) ([]logentry.Frame, error) {
	time.Sleep(300 * time.Millisecond)
	return l.Log.Read(index, 1)
}

func TestEachPageOfARarelyWrittenTableEndsSoonAndAdvances(t *testing.T) {
	for _, block := range []time.Duration{0, 100 * time.Millisecond, 2 * time.Second} {
		t.Run(block.String(), func(t *testing.T) {
			f := newFixture(t)
			for _, key := range []string{"a", "b"} {
				for range 30 {
					f.applyFrame(newPut(events, "other"))
				}
				f.applyFrame(newPut(bookings, key))
			}
			synctest.Test(t, func(t *testing.T) {
				changes := feed.New(slowLog{f.log}, f.store, f)
				var keys []string
				for request := (api.ChangesRequest{Table: "bookings", Limit: 10, Block: block}); request.After != f.last; {
					startTime := time.Now()
					page, err := changes.ReadChanges(t.Context(), request)
					require.NoError(t, err)
					require.Less(t, time.Since(startTime), block+1500*time.Millisecond)
					require.True(t, len(page.Changes) > 0 || time.Since(startTime) >= block)
					require.True(t, request.After.Less(page.Next))
					for _, change := range page.Changes {
						keys = append(keys, string(change.Key))
					}
					request.After = page.Next
				}
				require.Equal(t, []string{"a", "b"}, keys)
			})
		})
	}
}

func TestShortPageFromTheOldestPositionIsOfThePresentTable(t *testing.T) {
	f := newFixture(t)
	for range 30 {
		f.applyFrame(newPut(events, "other"))
	}
	f.changeState(func(state *metadata.State) { state.Tables[0].ReplacesAfter = f.last })
	f.applyFrame(newPut(bookings, "a"))
	synctest.Test(t, func(t *testing.T) {
		page, err := feed.New(slowLog{f.log}, f.store, f).ReadChanges(t.Context(), api.ChangesRequest{Table: "bookings", Limit: 1})
		require.NoError(t, err)
		require.Len(t, page.Changes, 1)
	})
}

// singleSegmentArchive has a gap after its segment.
type singleSegmentArchive struct{ archive.Segment }

func (a *singleSegmentArchive) ReadSegment(_ context.Context, index uint64) (*archive.Segment, error) {
	if index > a.GetLast().Index {
		return nil, archive.ErrGap
	}
	return &a.Segment, nil
}

func TestPageEndsAtTheGapBetweenTheArchiveAndTheLog(t *testing.T) {
	f := newFixture(t)
	archived := slices.Concat(f.appendFrame(newPut(events, "a")), f.appendFrame(newPut(bookings, "b")))
	gapStart := f.last
	require.NoError(t, f.store.Apply(archived, nil))
	f.applyFrame(newPut(events, "c"))
	require.NoError(t, f.log.Reset(f.last))
	f.SetArchive(&singleSegmentArchive{archive.Segment{Frames: archived}})

	first := archived[0].Last()
	require.Equal(t, gapStart, f.requirePage(api.ChangesRequest{After: first}, "1:2 1:2 put bookings b=vb"))
	require.Equal(t, gapStart, f.requirePage(api.ChangesRequest{After: first, Table: "events"}))
	_, err := f.ReadChanges(t.Context(), api.ChangesRequest{After: gapStart, Limit: 1})
	require.True(t, cursor.IsTrimmed(err), err)
}
