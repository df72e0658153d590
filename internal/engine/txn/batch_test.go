package txn

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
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

// slowStore has no key in memory, and each read takes a millisecond.
type slowStore struct {
	storage.Store
	now *host.Time
}

func (s slowStore) Get(table api.TableID, key []byte, options storedvalue.ReadOptions) (storedvalue.Value, error) {
	if options.MemoryOnly {
		return storedvalue.Value{}, storage.ErrNotInMemory
	}
	return s.Store.Get(table, key, options)
}

func (s slowStore) GetRows(reads []storage.RowRead) error {
	*s.now += time.Duration(len(reads)) * time.Millisecond
	return s.Store.GetRows(reads)
}

func TestSlowReadsCountAsReadLoad(t *testing.T) {
	f := newFixture(t)
	f.applyAll()
	f.sequencer.store = slowStore{f.store, &f.host.Time}
	needsHints := false
	for range 500 {
		get := api.Request{Kind: api.KindGet, Table: []byte("t"), Key: []byte("k")}
		f.commitBatch(f.open(get, f.prepare(get)))
		needsHints = f.sequencer.ReadLoad.NeedsHints(f.host.Time, 0.9)
	}
	require.True(t, needsHints, "one worker is always busy")
}

func TestHintsAreNeededOnlyDuringSustainedReadLoad(t *testing.T) {
	var load ReadLoad
	var now host.Time
	// runIntervals has 10,000 misses in each interval, of which the leader reads 100.
	runIntervals := func(count int, readDuration time.Duration) (needsHints bool) {
		for range count {
			now += readLoadInterval
			load.missCount += 10_000
			load.addSample(100, 100*readDuration)
			needsHints = load.NeedsHints(now, 2)
		}
		return needsHints
	}
	require.False(t, runIntervals(100, 15*time.Microsecond))
	require.False(t, runIntervals(1, time.Second), "one pause")
	require.False(t, runIntervals(1, 15*time.Microsecond))
	require.True(t, runIntervals(overloadedIntervalCount, 200*time.Microsecond))
	require.True(t, runIntervals(100, 15*time.Microsecond), "above half of the limit")
	require.False(t, runIntervals(underloadedIntervalCount, 5*time.Microsecond))
}
