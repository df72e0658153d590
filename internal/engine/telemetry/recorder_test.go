package telemetry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

func newTestRecorder() (*Recorder, *Scope) {
	state := &metadata.State{Epoch: 1}
	for id := range api.NodeID(9) {
		state.Members = append(state.Members, metadata.Member{ID: id})
	}
	r := new(Recorder)
	r.SetState(state)
	return r, &Scope{Name: "strict", Definition: &scope.Scope{Steps: make([]scope.Step, 2)}}
}

func TestEachReceiptIsTakenOnceEvenIfItsSeriesWasForgotten(t *testing.T) {
	r, s := newTestRecorder()
	first := r.AddWrite(time.Second, s, 1, []api.TableID{1})
	for table := range api.TableID(2 * maxSeriesCount) {
		r.AddWrite(time.Second, s, 2, []api.TableID{2 + table})
	}
	assert.LessOrEqual(t, len(s.series), maxSeriesCount)
	assert.Empty(t, r.Take(nil)[0].Receipts)

	r.AddReceipt(time.Second+20*time.Millisecond, first, 1)
	receipts := r.Take(nil)[0].Receipts
	require.Len(t, receipts, 1)
	assert.Equal(t, []api.TableID{1}, receipts[0].Tables)
	assert.Equal(t, []uint64{0, 1}, receipts[0].StepCounts)
	assert.Equal(t, 20*time.Millisecond, receipts[0].Latency.FindQuantile(1))
	assert.Empty(t, r.Take(nil)[0].Receipts)
}

func TestPassesThatNobodyTakesAreBoundedAndRestartTheRecord(t *testing.T) {
	r, s := newTestRecorder()
	indexes := api.NodeIndexes{3: 7}
	for range maxObservationCount {
		r.AddWrite(1, s, 1, nil)
		r.EndPass(1, 1, 1, &indexes, &indexes)
	}
	assert.InDelta(t, maxObservationCount, len(r.Take(nil)[0].Observations), 2)
	r.EndPass(2, 2, 1, &indexes, &indexes)
	next := r.Take(nil)[0]
	assert.True(t, next.IsFirst)
	assert.Contains(t, next.Observations, Observation{Time: 2, Kind: KindDurable, Node: 3, Index: 7})
}

// BenchmarkWrite measures the loop's cost for one write, in passes of 10 writes and 3 confirmations.
func BenchmarkWrite(b *testing.B) {
	r, s := newTestRecorder()
	tableSets := [][]api.TableID{{1}, {2}, {1, 3}}
	var durable, applied api.NodeIndexes
	var batches []Batch
	b.ReportAllocs()
	for index := uint64(1); b.Loop(); index++ {
		now := time.Duration(index/10) * 250 * time.Microsecond
		r.AddReceipt(now+time.Duration(2+index/10%5)*time.Millisecond, r.AddWrite(now, s, index, tableSets[index%3]), 0)
		if index%3 == 0 {
			durable[index/3%9], applied[index/3%9] = index, index
		}
		if index%10 == 0 {
			r.EndPass(now, now, index, &durable, &applied)
		}
		if index%10_000 == 0 {
			batches = r.Take(batches)
		}
	}
}
