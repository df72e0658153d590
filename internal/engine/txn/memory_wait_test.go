package txn

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func TestEditsThatOutgrowTheirMemoryTakeTurnsAndAllSucceed(t *testing.T) {
	f := newDocumentFixture(t)
	memory := f.limitMemory(12 << 20)
	f.addIndexes(newArrayIndexes(api.MaxTableIndexes, false)...)
	var transactions [][]api.Operation
	for key := range maxEditJobs + 2 {
		transactions = append(transactions, []api.Operation{newArrayPut(key, 0)})
	}
	f.admitWrites(transactions...)
	assert.Greater(t, f.finishWrites(), len(transactions)/2, "expected one job at a time")
	f.requireSuccesses(len(transactions))
	assert.Zero(t, memory.GetReservedBytes())
}

func TestAbandonedRequestsReleaseTheirMemoryInEveryState(t *testing.T) {
	f := newDocumentFixture(t)
	memory := f.limitMemory(8 << 20)
	f.loadRows([]api.Operation{newDocumentPut("small", 0, 100), newDocumentPut("0", 0, 100<<10), newDocumentPut("1", 0, 100<<10)})
	small := api.Request{Operations: []api.Operation{newPatch("small", incrementPatch)}}
	// The first runs, and the second waits for its memory.
	batches := f.admitWrites([]api.Operation{newPatch("0", incrementPatch)}, []api.Operation{newPatch("1", incrementPatch)})
	largeRead := f.sequencer.OpenBatch([]api.Request{newGet("0")}, nil)
	f.sequencer.Prefetch(largeRead)
	batches = append(batches, largeRead, f.prepare(small), f.startReads(small), f.startReads(small, small))
	require.NotZero(t, memory.GetReservedBytes())
	for _, batch := range batches {
		batch.Abandon()
	}
	f.finishReads()
	f.finishWrites()
	assert.Empty(t, f.responses)
	assert.Zero(t, memory.GetReservedBytes())
}

func TestSplitJobReleasesTheMemoryOfItsCopies(t *testing.T) {
	f := newDocumentFixture(t)
	memory := f.limitMemory(8 << 20)
	f.loadRows([]api.Operation{newDocumentPut("k", 0, 100)})
	request := api.Request{Operations: []api.Operation{newPatch("k", incrementPatch)}}
	batch := f.startReads(request, request)
	f.host.Time += time.Second
	f.sequencer.AdvanceReads(f.host.Time)
	require.True(t, batch.hasSplitJob)
	f.finishReads()
	require.True(t, f.sequencer.Admit(f.host.Time, f.queue, batch, new(1<<30)))
	assert.Zero(t, memory.GetReservedBytes())
}

func TestLargeReadWaitsForItsMemory(t *testing.T) {
	f := newDocumentFixture(t)
	memory := f.limitMemory(8 << 20)
	f.loadRows([]api.Operation{newDocumentPut("k", 0, 500<<10)})
	other := memory.TryReserve(8 << 20)
	batch := f.prefetch(newGet("k"))
	require.Equal(t, stateReading, batch.requests[0].state)
	other.Release()
	f.sequencer.Reserver.RunGranted()
	f.finishReads()
	assert.NotEmpty(t, f.commitBatch(batch).Value)
	assert.Zero(t, memory.GetReservedBytes())
}

func TestEndOfEpochReleasesTheMemoryOfExpiryAndBuilds(t *testing.T) {
	for passCount := range 8 {
		f := newDocumentFixture(t)
		memory := f.limitMemory(8 << 20)
		f.writeExpiringKey("k", 1)
		f.addIndexes(metadata.Index{Fields: []string{""}})
		f.applyAll()
		f.host.Time += time.Second
		expirer, builder := NewExpirer(f.sequencer), NewIndexBuilder(f.sequencer, 100)
		builder.IsBusy = func() bool { return false }
		for range passCount {
			f.host.RunPending()
			f.sequencer.Reserver.RunGranted()
			builder.Advance(f.host.Time)
			expirer.Advance(f.host.Time, f.host.WallTime().UnixMilli())
		}
		expirer.Close()
		builder.Close()
		f.host.RunPending()
		f.sequencer.Reserver.RunGranted()
		assert.Zero(t, memory.GetReservedBytes(), fmt.Sprint("after ", passCount, " passes"))
	}
}

func TestChangesOfIndexesLeaveOtherUsersTheirPartOfTheOverlay(t *testing.T) {
	f := newDocumentFixture(t)
	f.sequencer.overlayBytes.Limit = 4 << 20
	f.addIndexes(newArrayIndexes(api.MaxTableIndexes, false)...)
	for key, expected := range []*api.Error{nil, errOverlayFull} {
		f.admitRequests([]api.Request{{User: "busy", Operations: []api.Operation{newArrayPut(key, 0)}}})
		f.finishWrites()
		assert.Equal(t, expected, f.responses[0].Error)
	}
	f.admitRequests([]api.Request{{User: "other", Operations: []api.Operation{newRowPut(2, "{}")}}})
	f.finishWrites()
	f.requireSuccesses(1)
}
