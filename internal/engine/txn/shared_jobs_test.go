package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// openSharedJob returns a batch of two increments, whose job has started and has not run.
func (f *fixture) openSharedJob() *Batch {
	batch := f.sequencer.OpenBatch([]api.Request{newIncrement("first"), newIncrement("second")}, nil)
	f.sequencer.Prefetch(batch)
	f.sequencer.AdvanceReads(f.host.Time)
	return batch
}

func TestSplitJobKeepsItsBatchFromBeingRecycled(t *testing.T) {
	f := newFixture(t)
	batch := f.openSharedJob()
	f.host.Time = f.sequencer.AdvanceReads(f.host.Time)
	f.sequencer.AdvanceReads(f.host.Time)
	f.host.RunPending()
	require.Zero(t, batch.workerWaitCount)
	require.True(t, f.sequencer.Admit(f.host.Time, f.queue, batch, new(1000)))
	require.True(t, batch.IsReleased())
	require.False(t, batch.CanRecycle())
}

func TestJobsAreNotSplitWhileAllAreSlow(t *testing.T) {
	f := newFixture(t)
	var isSplit []bool
	for range 100 {
		batch := f.openSharedJob()
		f.host.Time += 50 * time.Millisecond
		f.sequencer.AdvanceReads(f.host.Time)
		f.host.RunPending()
		isSplit = append(isSplit, batch.hasSplitJob)
	}
	require.True(t, isSplit[0])
	require.NotContains(t, isSplit[40:], true)
}
