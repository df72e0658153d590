package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// F646: the emptied queue returned to the users' turns, which need the user of its first call.
func TestCongestedSessionIsDrained(t *testing.T) {
	queues, session := sendQueues{bySession: map[*Session]*bulkQueue{}}, new(Session)
	call := &Call{Session: session, Request: api.Request{Operations: []api.Operation{{}}}}
	queue := &bulkQueue{session: session}
	queue.calls.PushBack(call)
	queues.countCall(call, 1)
	queues.bySession[session] = queue
	queues.congested.PushBack(queue)

	require.Equal(t, []*Call{call}, queues.drainSessionTo(nil, session))
	require.Empty(t, queues.bySession)
	require.Zero(t, queues.congested.Len()+queues.bulk.Len()+queues.getCount())
}
