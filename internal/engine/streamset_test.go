package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
)

func TestIdleRouterStreamsAreSkippedAndThenForgotten(t *testing.T) {
	var set streamSet
	newBatch := func(router, sequence uint64) *queuedBatch {
		id := forward.StreamID{Router: router, Number: 1}
		return &queuedBatch{RequestBatch: forward.RequestBatch{Stream: id, Sequence: sequence}}
	}
	for router := range uint64(200) {
		require.True(t, set.accept(1, 0, newBatch(router, 1)))
	}
	for _, s := range set.ready {
		s.removeBatch(0)
		s.isReplyDue = false
	}
	answered := set.ready[7]
	set.removeIdle(1)
	require.Empty(t, set.ready)
	answered.AddResponse()
	set.removeIdle(2 * forward.RouterStreamTimeout)
	require.Len(t, set.ready, 1)
	require.Len(t, set.byGateway, 2, "the node's own stream and the answered one")
	require.False(t, set.accept(2*forward.RouterStreamTimeout, 0, newBatch(8, 2)), "a delayed batch of a forgotten stream")
}

func TestStreamThatWaitsIsVisitedOnlyWhenThatConcernsIt(t *testing.T) {
	var set streamSet
	findStream := func(router uint64) *stream { return set.findStream(0, forward.StreamID{Router: router}) }
	strong, weak, reading := findStream(1), findStream(2), findStream(3)
	strong.lastIndex, weak.lastIndex, weak.weakIndex = 5, 5, 5
	reading.gate.held = make([]api.Response, 1)
	for _, s := range set.listStreams() {
		s.markReady()
	}
	takeReady := func(progress streamProgress) []*stream {
		set.removeIdle(1)
		set.setProgress(1, progress)
		return set.ready
	}
	progress := streamProgress{framedIndex: 5}
	require.Empty(t, takeReady(progress))
	require.False(t, set.isDrained())
	progress.needsTableGrant = true
	require.Equal(t, []*stream{weak}, takeReady(progress))
	progress.proof.confirmedAt = 1
	require.Equal(t, []*stream{reading}, takeReady(progress))
	reading.gate.held = nil
	progress.safeIndex = 5
	require.Empty(t, takeReady(progress))
	require.Empty(t, set.parked)
}
