package txn

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/storage"
)

// recordingStore lists the reads that workers make.
type recordingStore struct {
	storage.Store
	calls []string
}

func (s *recordingStore) GetRows(reads []storage.RowRead) error {
	s.calls = append(s.calls, fmt.Sprint(len(reads), " rows"))
	return s.Store.GetRows(reads)
}

func (s *recordingStore) GetRequest(query storage.RequestQuery) (storage.RequestRecord, error) {
	s.calls = append(s.calls, "record")
	return s.Store.GetRequest(query)
}

func (s *recordingStore) GetMergedIndex(version api.Position) (uint64, error) {
	s.calls = append(s.calls, "position")
	return s.Store.GetMergedIndex(version)
}

func (s *recordingStore) GetTombstone(table api.TableID, key []byte) (api.Position, error) {
	s.calls = append(s.calls, "tombstone")
	return s.Store.GetTombstone(table, key)
}

func (f *fixture) recordReads() *recordingStore {
	f.applyAll()
	store := &recordingStore{Store: f.store}
	f.sequencer.store = store
	return store
}

// startReads makes the calls of one pass of the leader, and runs no job. Its reads have the first byte limit of a gateway.
func (f *fixture) startReads(requests ...api.Request) *Batch {
	for i := range requests {
		requests[i].ReplyByteLimit = 16 << 10
	}
	batch := f.sequencer.OpenBatch(requests, nil)
	f.sequencer.Prefetch(batch)
	f.sequencer.AdvanceReads(f.host.Time)
	return batch
}

func newGetAfter(key string) api.Request {
	get := newGet(key)
	get.Consistency, get.Position = api.After, api.Position{Epoch: 1, Index: 1}
	return get
}

func TestRowsThatArriveDuringAJobFormTheNextJob(t *testing.T) {
	f := newFixture(t)
	store := f.recordReads()
	first := f.startReads(newGet("a"))
	second, third := f.startReads(newGet("b"), newGet("c")), f.startReads(newGet("d"))
	f.host.RunPending()
	require.False(t, first.IsReading(), "an idle leader starts a read at once")
	require.True(t, second.IsReading() && third.IsReading())

	f.finishReads()
	require.False(t, second.IsReading() || third.IsReading())
	require.Equal(t, []string{"1 rows", "3 rows"}, store.calls)
}

func TestRowJobThatDoesNotEndDelaysTheNextOnlyUntilItsDeadline(t *testing.T) {
	f := newFixture(t)
	f.applyAll()
	f.startReads(newGet("a"))
	second := f.startReads(newGet("b"))
	deadline := f.sequencer.AdvanceReads(f.host.Time)
	require.Equal(t, f.host.Time+maxCollectionDelay, deadline)

	f.host.Time = deadline
	require.EqualValues(t, math.MaxInt64, f.sequencer.AdvanceReads(f.host.Time))
	f.host.RunPending()
	require.False(t, second.IsReading())
}

func TestFullJobsAndQueriesDoNotWaitForARowJob(t *testing.T) {
	f := newFixture(t)
	store := f.recordReads()
	f.startReads(newGet("a"))
	requests := []api.Request{newGetAfter("a")}
	for i := range rowsPerJob + 1 {
		requests = append(requests, newGet(fmt.Sprint(i)))
	}
	batch := f.startReads(requests...)
	f.host.RunPending()
	require.Equal(t, []string{"1 rows", "16 rows", "position", "1 rows"}, store.calls)
	require.Equal(t, 1, batch.workerWaitCount)
}

func TestJobReadsPositionsAndRecordsBeforeRowsAndTombstonesAfter(t *testing.T) {
	f := newFixture(t)
	store := f.recordReads()
	write := newIncrement("k")
	write.ID = api.RequestID{1}
	write.Operations[0].Condition = api.IfTombstone
	f.startReads(write, newGetAfter("a"))
	f.host.RunPending()
	require.Equal(t, []string{"record", "position", "2 rows", "tombstone"}, store.calls)
}

func TestEachKeyOfAJobGetsItsOwnRow(t *testing.T) {
	f := newFixture(t)
	f.write(newOperation(api.OpPut, "a", "1"), newOperation(api.OpPut, "b", "2"), newOperation(api.OpPut, "c", "3"))
	f.applyAll()
	write := api.Request{Operations: []api.Operation{
		newOperation(api.OpAdd, "c", ""), newOperation(api.OpAdd, "absent", ""), newOperation(api.OpAdd, "a", ""),
	}}
	batch := f.startReads(newGet("b"), write, newGet("a"))
	f.host.RunPending()
	var values []string
	for _, key := range batch.keys {
		values = append(values, string(key.Value.Data))
	}
	require.Equal(t, []string{"2", "3", "", "1", "1"}, values)
}
