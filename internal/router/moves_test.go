package router

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/tagged"
)

func TestLargeBacklogStaysWithANodeThatWorks(t *testing.T) {
	r, err := newRouter(t.Context(), Options{Logger: slog.New(slog.DiscardHandler)}, 100)
	require.NoError(t, err)
	t.Cleanup(func() { r.loop.Close() })
	future := time.Now().Add(time.Hour) // No stall of the test ages it.
	s := &selector{pool: r.newPool(credentials{}), active: new(nodeConnection), movedAt: future}
	s.active.repliedAt.Store(int64(r.loop.Now() - time.Minute))
	working := &nodeStatus{Status: tagged.Status{HasContact: true, Contact: api.Position{Epoch: 1}}, receivedAt: future}
	s.active.status.Store(working)
	assert.False(t, s.isMoveFutile())

	r.runOnLoop(func() {
		for range largeBacklogCount {
			r.forwarder.countCall(&s.lane, 1)
		}
	})
	assert.True(t, s.isMoveFutile())
	failed := map[string]*nodeStatus{"silent": {Status: working.Status}, "cut off": {receivedAt: future}}
	for name, status := range failed {
		s.active.status.Store(status)
		assert.False(t, s.isMoveFutile(), name)
	}
	s.active.status.Store(working)
	r.runOnLoop(func() { r.forwarder.countCall(&s.lane, -1) })
	assert.False(t, s.isMoveFutile())
}
