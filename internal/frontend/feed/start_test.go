package feed_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/frontend/feed"
)

func TestCursorHasTheTimeOfTheFirstDatedFrame(t *testing.T) {
	f := newFixture(t)
	for _, unixMillis := range []int64{0, 1000, 2000} {
		header := logentry.Header{Epoch: f.last.Epoch, FirstIndex: f.last.Index + 1, UnixMillis: unixMillis}
		frames := []logentry.Frame{logentry.EncodeFrame(header, []*logentry.Entry{newPut(1, "k")}, logentry.CompressionS2)}
		require.NoError(t, f.log.Append(frames))
		require.NoError(t, f.store.Apply(frames, nil))
		f.last = frames[0].Last()
	}
	require.EqualValues(t, 1000, feed.NewCursor(f.Feed, t.Context(), api.Position{}).UnixMillis)
}
