package txn

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/host/hosttest"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage/kvstore"
)

// fixture is the sequencer of a cluster with one data node.
type fixture struct {
	t         testing.TB
	host      *hosttest.Host
	store     *kvstore.Store
	grants    *commit.Grants
	tracker   *commit.Tracker
	sequencer *Sequencer
	queue     *Queue
	// deferralCount goes with each batch.
	deferralCount uint64
	durable       api.NodeIndexes
	entries       []*logentry.Entry
	responses     []*api.Response
}

func newFixture(t testing.TB) *fixture {
	opened, err := kvstore.NewMemoryDisk().Open()
	require.NoError(t, err)
	f := &fixture{t: t, host: hosttest.New(), store: opened, grants: &commit.Grants{StampedIndex: math.MaxUint64}}
	f.tracker = commit.NewTracker(f.host, f.grants, &f.durable, &f.durable, func([]uint64) uint64 {
		return f.Append(&logentry.Entry{Kind: logentry.KindNoop})
	})
	f.tracker.Nodes = api.NodeSet(0).With(0)
	f.sequencer = NewSequencer(f.host, opened, nil, f, f.tracker,
		monitor.New(monitor.Options{}, f.host.Time, replicastate.NewTracker(f.host.Time, 1)), 1<<20)
	f.sequencer.SetState(&metadata.State{
		Epoch: 1, NextTable: 2, History: metadata.History{{Epoch: 1, FirstIndex: 1}},
		Members: []metadata.Member{{Name: "a1", Group: "a", CaughtUp: true}},
		Tables:  []metadata.Table{{ID: 1, Name: "t", DefaultScope: "ALL CLUSTER"}},
	}, nil)
	f.queue = NewQueue(f)
	return f
}

func (f *fixture) Append(logEntry *logentry.Entry) uint64 {
	f.entries = append(f.entries, logEntry)
	return f.GetLastIndex()
}

func (f *fixture) GetLastIndex() uint64 { return uint64(len(f.entries)) }

func (f *fixture) Suspend(uint64) { f.t.Fatal("a cluster of one node suspends nothing") }

func (f *fixture) AddResponse() *api.Response {
	f.responses = append(f.responses, new(api.Response))
	return f.responses[len(f.responses)-1]
}

func newGet(key string) api.Request {
	return api.Request{Kind: api.KindGet, Table: []byte("t"), Key: []byte(key)}
}

func (f *fixture) prefetch(request api.Request) *Batch {
	return f.open(request, nil)
}

// prepare makes the request's reads at once.
func (f *fixture) prepare(request api.Request) *Batch {
	return f.sequencer.GetPreparer().Prepare([]api.Request{request})
}

func (f *fixture) open(request api.Request, prepared *Batch) *Batch {
	batch := f.sequencer.OpenBatch([]api.Request{request}, prepared)
	batch.DeferralCount = f.deferralCount
	f.sequencer.Prefetch(batch)
	f.finishReads()
	return batch
}

// finishReads runs the jobs that have started, and then that of the collected rows.
func (f *fixture) finishReads() {
	f.host.RunPending()
	f.sequencer.AdvanceReads(f.host.Time)
	f.host.RunPending()
}

func (f *fixture) sequence(batch *Batch) {
	require.True(f.t, f.sequencer.Admit(f.host.Time, f.queue, batch, new(1)))
	require.True(f.t, batch.IsReleased())
}

func (f *fixture) commitBatch(batch *Batch) *api.Response {
	f.responses = nil
	f.sequence(batch)
	f.durable[0], f.grants.SafeIndex = f.GetLastIndex(), f.GetLastIndex()
	f.tracker.Advance(f.host.Time)
	require.Len(f.t, f.responses, 1)
	return f.responses[0]
}

func (f *fixture) write(operations ...api.Operation) *api.Response {
	return f.commitBatch(f.prefetch(api.Request{Operations: operations}))
}

func (f *fixture) applyAll() {
	f.applyLog()
	f.evictApplied()
}

func (f *fixture) applyLog() {
	applied := f.store.GetApplied().Index
	frame := logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: applied + 1}, f.entries[applied:],
		logentry.CompressionNone)
	require.NoError(f.t, f.store.Apply([]logentry.Frame{frame}, nil))
	f.sequencer.SetApplied(f.host.Time, frame.LastIndex)
}

func (f *fixture) evictApplied() {
	f.host.Time += evictionDelay
	f.sequencer.SetApplied(f.host.Time, f.store.GetApplied().Index)
}

func newOperation(kind api.OperationKind, key, value string) api.Operation {
	return api.Operation{
		Kind: kind, Table: []byte("t"), Key: []byte(key), Value: []byte(value), Delta: 1, Min: math.MinInt64,
		Max: math.MaxInt64,
	}
}

func TestPrefetchSeesWriteAppliedBeforeSequencing(t *testing.T) {
	f := newFixture(t)
	f.write(newOperation(api.OpPut, "k", "5"))
	f.applyAll()
	delayed := f.prefetch(api.Request{Operations: []api.Operation{newOperation(api.OpAdd, "k", "")}})
	f.write(newOperation(api.OpPut, "k", "6"))
	f.applyAll()
	require.Equal(t, []int64{7}, f.commitBatch(delayed).Receipt.Results)
	f.applyAll()
	require.Zero(t, f.sequencer.GetOverlayBytes())
}

func TestOperationsObserveTheirOwnTransaction(t *testing.T) {
	f := newFixture(t)
	add := newOperation(api.OpAdd, "k", "")
	response := f.write(newOperation(api.OpPut, "k", "40"), add, add, newOperation(api.OpDelete, "k", ""), add)
	require.Equal(t, []int64{41, 42, 1}, response.Receipt.Results)
	require.Len(t, f.entries[len(f.entries)-1].Writes, 1)
}

func TestFailedAddLogsNothing(t *testing.T) {
	for value, cause := range map[string]string{"9223372036854775807": "overflows int64", "text": "not a decimal int64"} {
		f := newFixture(t)
		response := f.write(newOperation(api.OpPut, "k", value), newOperation(api.OpAdd, "k", ""))
		require.Equal(t, api.CodeConflict, response.Error.Code)
		require.Contains(t, response.Error.Message, cause)
		require.Len(t, f.entries, 1, "only the epoch's first entry")
	}
}

func TestDuplicateGetsOriginalReceiptBeforeAndAfterApply(t *testing.T) {
	f := newFixture(t)
	request := api.Request{
		ID: api.HashRequestID([]byte("id")), Operations: []api.Operation{newOperation(api.OpAdd, "k", "")},
	}
	expected := f.commitBatch(f.prefetch(request)).Receipt
	require.Equal(t, expected, f.commitBatch(f.prefetch(request)).Receipt)
	f.applyAll()
	require.Equal(t, expected, f.commitBatch(f.prefetch(request)).Receipt)
}

func TestRangePagesMergeUnappliedWrites(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"a", "c", "e", "g"} {
		f.write(newOperation(api.OpPut, key, "0"))
	}
	f.applyAll()
	f.write(newOperation(api.OpPut, "b", "1"), newOperation(api.OpDelete, "c", ""), newOperation(api.OpPut, "e", "1"),
		newOperation(api.OpPut, "h", "1"))
	for isReverse, expected := range map[bool]string{false: "a0b1e1g0h1", true: "h1g0e1b1a0"} {
		request, actual := api.Request{Kind: api.KindRange, Table: []byte("t"), Limit: 2, Reverse: isReverse}, ""
		for hasMore := true; hasMore; {
			response := f.commitBatch(f.prefetch(request))
			for _, row := range response.Rows {
				actual += string(row.Key) + string(row.Value)
			}
			hasMore = len(response.Next) > 0
			if isReverse {
				request.End = response.Next
			} else {
				request.Key = response.Next
			}
		}
		require.Equal(t, expected, actual)
	}
}
