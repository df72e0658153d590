package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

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
	set.removeIdle(1, 0)
	require.Empty(t, set.ready)
	answered.AddResponse()
	set.removeIdle(2*forward.RouterStreamTimeout, 0)
	require.Len(t, set.ready, 1)
	require.Len(t, set.byGateway, 2, "the node's own stream and the answered one")
	require.False(t, set.accept(2*forward.RouterStreamTimeout, 0, newBatch(8, 2)), "a delayed batch of a forgotten stream")
}
