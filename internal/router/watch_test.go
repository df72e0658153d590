package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestConsumerBeyondAFailedWatchFetchesItsOwnCursor(t *testing.T) {
	start, later := api.Position{Epoch: 1, Index: 5}, api.Position{Epoch: 1, Index: 9}
	w := &watch{start: start, idleThrough: start, ended: make(chan struct{}), consumerCount: 2}
	watches := watchSet{watches: map[watchKey]*watch{{}: w}}
	failure := api.Errorf(api.CodeErr, "the table was dropped").WithReason(api.ErrorCursorExpired)
	require.True(t, watches.advanceWatch(watchKey{}, api.ChangesPage{}, failure))

	_, err := watches.waitForPage(t.Context(), w, api.ChangesRequest{After: start})
	require.Equal(t, failure, err)
	page, err := watches.waitForPage(t.Context(), w, api.ChangesRequest{After: later})
	require.NoError(t, err)
	require.Equal(t, api.ChangesPage{Next: later}, page)
}
