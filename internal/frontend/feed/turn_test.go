package feed_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

func TestOnlyALargePageNeedsATurn(t *testing.T) {
	f := newFixture(t)
	large := newPut(bookings, "large")
	large.Writes[0].Value = make([]byte, api.SmallPageBytes)
	f.applyFrame(large, newPut(events, "small"))
	queue := fairshare.NewUserQueue(1, 1)
	readTable := func(ctx context.Context, table string) (*fairshare.Turn, error) {
		ctx, turn := fairshare.WithTurn(ctx, queue)
		_, err := f.ReadChanges(ctx, api.ChangesRequest{Table: table, Limit: 1})
		return turn, err
	}
	turn, err := readTable(t.Context(), "bookings")
	require.NoError(t, err)
	require.True(t, turn.IsTaken(), "the page keeps its turn for the reply")

	_, err = readTable(t.Context(), "events")
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err = readTable(ctx, "bookings")
	require.ErrorIs(t, err, context.DeadlineExceeded)

	turn.Release()
	_, err = readTable(t.Context(), "bookings")
	assert.NoError(t, err)
}
