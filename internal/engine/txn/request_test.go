package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestReadThatFinishesAfterAbandonLogsNothing(t *testing.T) {
	f := newFixture(t)
	request := api.Request{Session: 1, Operations: []api.Operation{newOperation(api.OpAdd, "k", "")}}
	batch := f.sequencer.OpenBatch([]api.Request{request}, nil)
	f.sequencer.Prefetch(batch)
	require.True(t, f.sequencer.Admit(f.host.Time, f.queue, batch, new(1)))
	require.False(t, batch.IsSequenced(0))

	batch.Abandon()
	f.finishReads()
	f.sequencer.SequenceReady(f.host.Time, f.queue, new(1))
	require.Len(t, f.entries, 1, "only the epoch's first entry")
	require.Empty(t, f.responses)
}

// The gateway no longer counts the reply of an answered read, although the leader keeps its batch.
func TestAnsweredReadKeepsNoRowInAWaitingBatch(t *testing.T) {
	f := newFixture(t)
	f.write(newOperation(api.OpPut, "a", "1"))
	f.applyAll()
	batch := f.startReads(newGet("a"), newGet("b"))
	f.finishReads()
	require.Equal(t, "1", string(batch.keys[0].Value.Data))
	require.False(t, f.sequencer.Admit(f.host.Time, f.queue, batch, new(1)))
	require.True(t, batch.IsSequenced(0))
	require.Nil(t, batch.keys[0].Value.Data)
}
