package txn

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/storedvalue"
)

const incrementPatch = `[{"op":"increment","path":"/n","value":1}]`

func newDocumentFixture(t testing.TB) *fixture {
	f := newFixture(t)
	f.sequencer.overlayBytes.Limit = 1 << 30
	f.limitMemory(1 << 30)
	state := *f.sequencer.state
	state.ClusterVersion = api.ClusterVersion5
	f.sequencer.SetState(&state, nil)
	return f
}

func newDocumentPut(key string, n, paddingBytes int) api.Operation {
	value := fmt.Sprintf(`{"n":%d,"padding":"%s"}`, n, strings.Repeat("x", paddingBytes))
	return api.Operation{Table: []byte("t"), Key: []byte(key), Value: []byte(value)}
}

func newPatch(key, patch string) api.Operation {
	return api.Operation{Kind: api.OpPatch, Table: []byte("t"), Key: []byte(key), Value: []byte(patch)}
}

// admitWrites opens and admits one batch for each transaction, after all of them have been read.
func (f *fixture) admitWrites(transactions ...[]api.Operation) []*Batch {
	requests := make([]api.Request, len(transactions))
	for i := range requests {
		requests[i].Operations = transactions[i]
	}
	return f.admitRequests(requests)
}

func (f *fixture) admitRequests(requests []api.Request) (batches []*Batch) {
	f.responses = nil
	for i, request := range requests {
		request.Tag, request.Session = uint64(i+1), uint64(i+1)
		batches = append(batches, f.open(request, f.prepare(request)))
	}
	for _, batch := range batches {
		require.True(f.t, f.sequencer.Admit(f.host.Time, f.queue, batch, new(1)))
	}
	return batches
}

// finishWrites runs jobs and passes until none is left, and commits the log. It returns the number of rounds of jobs.
func (f *fixture) finishWrites() (roundCount int) {
	for ; ; roundCount++ {
		require.Less(f.t, roundCount, 1000, "an edit is repeated forever")
		f.sequencer.Reserver.RunGranted()
		f.sequencer.SequenceReady(f.host.Time, f.queue, new(1<<30))
		if f.host.RunPending(); f.queue.ready.Len() == 0 && !f.sequencer.Reserver.HasGranted() {
			break
		}
	}
	f.durable[0], f.grants.SafeIndex = f.GetLastIndex(), f.GetLastIndex()
	f.tracker.Advance(f.host.Time)
	set := &f.sequencer.reservations
	require.Zero(f.t, len(set.last)+set.jobs.count+len(set.jobs.waitingUsers)+set.rowBytes.GetTotal())
	return roundCount
}

// readPrefix returns the document of key up to its first comma.
func (f *fixture) readPrefix(key string) string {
	value, err := storedvalue.NewCodec(nil).Decode(f.commitBatch(f.prefetch(newGet(key))).Value)
	require.Nil(f.t, err)
	prefix, _, _ := strings.Cut(string(value), ",")
	return prefix
}

func (f *fixture) requireSuccesses(count int) {
	require.Len(f.t, f.responses, count)
	for _, response := range f.responses {
		require.Nil(f.t, response.Error)
	}
}

func TestRacingPatchesAllApply(t *testing.T) {
	const patchCount = 20
	// A small row is patched again by the sequencer, and a large one takes one job for each patch.
	for paddingBytes, expectedRoundCount := range map[int]int{1000: 0, 14 << 10: -1, 100 << 10: patchCount} {
		f := newDocumentFixture(t)
		f.write(newDocumentPut("k", 0, paddingBytes))
		f.applyAll()
		var transactions [][]api.Operation
		for range patchCount {
			transactions = append(transactions, []api.Operation{newPatch("k", incrementPatch)})
		}
		f.admitWrites(transactions...)
		if roundCount := f.finishWrites(); expectedRoundCount >= 0 {
			assert.Equal(t, expectedRoundCount, roundCount)
		}
		f.requireSuccesses(patchCount)
		assert.Equal(t, `{"n":20`, f.readPrefix("k"))
	}
}

func TestPutWaitsForALargePatchOfItsKeyOnly(t *testing.T) {
	f := newDocumentFixture(t)
	f.write(newDocumentPut("k", 0, 100<<10))
	f.applyAll()
	batches := f.admitWrites(
		[]api.Operation{newPatch("k", incrementPatch)}, []api.Operation{newDocumentPut("k", 7, 0)},
		[]api.Operation{newDocumentPut("other", 0, 0)})
	assert.False(t, batches[1].IsReleased())
	assert.True(t, batches[2].IsReleased())
	assert.Equal(t, 1, f.finishWrites())
	f.requireSuccesses(3)
	assert.Equal(t, `{"n":7`, f.readPrefix("k"))
}

func TestAbandonedPatchReleasesItsReservation(t *testing.T) {
	f := newDocumentFixture(t)
	f.write(newDocumentPut("k", 0, 100<<10))
	patch := []api.Operation{newPatch("k", incrementPatch)}
	batches := f.admitWrites(patch, patch, patch)
	batches[0].Abandon()
	batches[1].Abandon()
	assert.Equal(t, 1, f.sequencer.reservations.jobs.count, "the worker is still running")
	f.finishWrites()
	f.requireSuccesses(1)
	assert.Equal(t, `{"n":1`, f.readPrefix("k"))
}

func TestLargePatchesShareTheJobsAndDoNotDeadlock(t *testing.T) {
	const keyCount = 3 * maxEditJobs
	f := newDocumentFixture(t)
	var transactions [][]api.Operation
	for i := range keyCount {
		f.write(newDocumentPut(fmt.Sprint(i), 0, 40<<10))
		transactions = append(transactions, []api.Operation{newPatch(fmt.Sprint(i), incrementPatch)})
	}
	for i := range keyCount {
		next := fmt.Sprint((i + 1) % keyCount)
		transactions = append(transactions, []api.Operation{newPatch(next, incrementPatch), newPatch(fmt.Sprint(i), incrementPatch)})
	}
	f.applyAll()
	f.admitWrites(transactions...)
	assert.Equal(t, maxEditJobs, f.sequencer.reservations.jobs.count)
	f.finishWrites()
	f.requireSuccesses(2 * keyCount)
	for i := range keyCount {
		assert.Equal(t, `{"n":3`, f.readPrefix(fmt.Sprint(i)))
	}
}

func TestTransactionBeyondItsLimitsIsAConflict(t *testing.T) {
	f := newDocumentFixture(t)
	var patches, checks []api.Operation
	for i := range 40 {
		key := fmt.Sprint(i)
		f.write(newDocumentPut(key, 0, 1<<20-100))
		patches = append(patches, newPatch(key, incrementPatch))
		checks = append(checks, api.Operation{
			Kind: api.OpCheck, Table: []byte("t"), Key: []byte(key),
			FieldConditions: []api.FieldCondition{{Pointer: []byte("/n"), Operand: []byte("0")}},
		})
	}
	f.applyAll()
	for expected, operations := range map[string][]api.Operation{"parsed and copied text": checks, "rows would have": patches[:5]} {
		f.admitWrites(operations)
		f.finishWrites()
		require.Len(t, f.responses, 1)
		assert.Equal(t, api.ConflictInvalidResult, f.responses[0].Error.Conflict.Reason)
		assert.Contains(t, f.responses[0].Error.Message, expected)
	}
	f.admitWrites(patches[:4])
	f.finishWrites()
	f.requireSuccesses(1)
}

func TestLongQueueOfLargePatchesIsRefusedAtOnce(t *testing.T) {
	f := newDocumentFixture(t)
	f.write(newDocumentPut("k", 0, 1<<20-100))
	batches := f.admitWrites(slices.Repeat([][]api.Operation{{newPatch("k", incrementPatch)}}, 100)...)
	require.Len(t, f.responses, 15)
	assert.Equal(t, api.ErrorOverload, f.responses[0].Error.Reason)
	for _, batch := range batches[2:85] {
		batch.Abandon()
	}
	f.responses = nil
	f.finishWrites()
	f.requireSuccesses(2)
}

func TestNowIsTheTimeOfSequencing(t *testing.T) {
	f := newDocumentFixture(t)
	f.write(newDocumentPut("k", 1000, 0))
	f.applyAll()
	patch := newPatch("k", `{}`)
	patch.FieldConditions = []api.FieldCondition{{Pointer: []byte("/n"), Comparison: api.Greater, IsNow: true}}
	f.sequencer.UnixMillis, f.sequencer.PassedMillis = 999, 999
	assert.Nil(t, f.write(patch).Error)
	batch := f.prefetch(api.Request{Operations: []api.Operation{patch}})
	f.sequencer.UnixMillis, f.sequencer.PassedMillis = 1000, 1000
	assert.Equal(t, api.ConflictField, f.commitBatch(batch).Error.Conflict.Reason)
}

func TestPatchKeepsTheTTLUnlessItNamesOne(t *testing.T) {
	f, put, patch := newDocumentFixture(t), newDocumentPut("k", 0, 0), newPatch("k", incrementPatch)
	put.TTLSeconds = 10
	f.write(put)
	f.sequencer.UnixMillis = 1000
	for _, example := range [][2]int64{{0, 10_000}, {5, 6000}} {
		patch.TTLSeconds = uint32(example[0])
		f.write(patch)
		assert.Equal(t, example[1], f.entries[len(f.entries)-1].Writes[0].ExpiresAt)
	}
}

func TestWaitingPatchIgnoresAWriteThatAbortsMeanwhile(t *testing.T) {
	f := newDocumentFixture(t)
	f.write(newDocumentPut("k", 0, 100<<10))
	f.applyAll()
	f.admitWrites([]api.Operation{newDocumentPut("k", 100, 100<<10)}, []api.Operation{newPatch("k", incrementPatch)})
	f.host.Time += time.Minute
	f.tracker.Advance(f.host.Time)
	f.finishWrites()
	assert.Equal(t, `{"n":1`, f.readPrefix("k"))
}

func TestPatchNeedsClusterVersion5(t *testing.T) {
	assert.ErrorContains(t, newFixture(t).write(newPatch("k", `{}`)).Error, "quorate upgrade finalize")
}

// BenchmarkHotRow patches one booking of 1 KiB, in batches that are prepared before any of them is sequenced.
func BenchmarkHotRow(b *testing.B) {
	const batchLength = 64
	f, put := newDocumentFixture(b), newDocumentPut("k", 0, 0)
	random := rand.New(rand.NewPCG(1, 1))
	put.Value = []byte(`{"reference":"TF00001973124811490041","status":"confirmed","n":1746503664388,"containers":[{}`)
	for len(put.Value) < 1000 {
		put.Value = fmt.Appendf(put.Value, `,{"number":"TFRU%07d","equipment":"45G1","seal":"%d","gross_weight_kg":%d}`,
			random.IntN(1e7), random.Uint32(), random.IntN(3e4))
	}
	put.Value = append(put.Value, "]}"...)
	f.write(put)
	requests := slices.Repeat([]api.Request{{Operations: []api.Operation{newPatch("k", incrementPatch)}}}, batchLength)
	var preparation, sequencing time.Duration
	for b.Loop() {
		f.applyAll()
		f.responses = nil
		f.timeBatch(requests, &preparation, &sequencing)
	}
	b.ReportMetric(float64(preparation)/float64(b.N*batchLength), "preparation-ns/patch")
	b.ReportMetric(float64(sequencing)/float64(b.N*batchLength), "sequencer-ns/patch")
}

// timeBatch commits requests, and adds the durations of their two stages.
func (f *fixture) timeBatch(requests []api.Request, preparation, sequencing *time.Duration) {
	start := time.Now()
	batch := f.sequencer.OpenBatch(requests, f.sequencer.GetPreparer().Prepare(requests))
	f.sequencer.Prefetch(batch)
	f.finishReads()
	preparedAt := time.Now()
	f.sequencer.Admit(f.host.Time, f.queue, batch, new(1<<30))
	*preparation, *sequencing = *preparation+preparedAt.Sub(start), *sequencing+time.Since(preparedAt)
	f.finishWrites()
	f.requireSuccesses(len(requests))
}

func TestQueuedLargePatchesOfOtherUsersDelayAPatchByAtMostOneJob(t *testing.T) {
	const patchCount = 10 * maxEditJobs
	// The second user finds the spare job. A later one waits for the end of a job.
	for busyUserCount, expectedRoundCount := range map[int]int{1: 1, 3: 2} {
		f := newDocumentFixture(t)
		var requests []api.Request
		for i := range patchCount + 1 {
			key := fmt.Sprint(i)
			f.write(newDocumentPut(key, 0, 40<<10))
			requests = append(requests, api.Request{
				User: fmt.Sprint("user-", i*busyUserCount/patchCount), Operations: []api.Operation{newPatch(key, incrementPatch)},
			})
		}
		f.applyAll()
		batches, roundCount := f.admitRequests(requests), 0
		for ; !batches[patchCount].IsReleased() && roundCount < patchCount; roundCount++ {
			f.host.RunPending()
			f.sequencer.SequenceReady(f.host.Time, f.queue, new(1<<30))
		}
		assert.Equal(t, expectedRoundCount, roundCount)
		f.finishWrites()
		f.requireSuccesses(len(requests))
	}
}
