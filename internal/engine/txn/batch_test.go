package txn

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func newIncrement(idText string) api.Request {
	operations := []api.Operation{newOperation(api.OpAdd, "k", "")}
	return api.Request{ID: api.HashRequestID([]byte(idText)), Fingerprint: 1, Operations: operations}
}

func TestPreparedBatchSeesWritesThatAreEvictedBeforeItIsOpened(t *testing.T) {
	f := newFixture(t)
	f.applyAll()
	resend, other := f.prepare(newIncrement("first")), f.prepare(newIncrement("other"))
	f.commitBatch(f.prefetch(newIncrement("first")))
	f.applyAll()
	require.Zero(t, f.sequencer.GetOverlayBytes())
	require.Equal(t, []int64{2}, f.commitBatch(f.open(newIncrement("other"), other)).Receipt.Results)
	require.Equal(t, []int64{1}, f.commitBatch(f.open(newIncrement("first"), resend)).Receipt.Results)
}

func TestOpenBatchKeepsTheWritesThatFollowItsPreparation(t *testing.T) {
	f := newFixture(t)
	f.applyAll()
	prepared := f.prepare(newIncrement("other"))
	f.commitBatch(f.prefetch(newIncrement("first")))
	f.applyLog()
	earlier := f.prefetch(api.Request{Kind: api.KindOutcome})
	require.Same(t, prepared, f.open(newIncrement("other"), prepared))
	f.evictApplied()
	earlier.Release()
	f.evictApplied()
	require.Equal(t, []int64{2}, f.commitBatch(prepared).Receipt.Results)
}

func TestOpenBatchIsCheckedAgainstALaterCatalog(t *testing.T) {
	f := newFixture(t)
	f.applyAll()
	batch := f.open(newIncrement("id"), f.prepare(newIncrement("id")))
	state := *f.sequencer.state
	state.Tables = []metadata.Table{{ID: 2, Name: "t", DefaultScope: "ALL CLUSTER"}}
	state.NextTable = 3
	f.sequencer.SetState(&state, nil)
	require.ErrorContains(t, f.commitBatch(batch).Error, "unknown table")
}

func TestPreparationLeavesALargeValueToAWorker(t *testing.T) {
	f := newFixture(t)
	value := strings.Repeat("x", maxPreparedValueBytes+1)
	f.write(newOperation(api.OpPut, "k", value))
	f.applyAll()
	get := api.Request{Kind: api.KindGet, Table: []byte("t"), Key: []byte("k")}
	prepared := f.prepare(get)
	require.Empty(t, prepared.requests[0].keys[0].Value.Data)
	require.Equal(t, value, string(f.commitBatch(f.open(get, prepared)).Value))
}
