package engine

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
)

// slowSession has a RANGE whose prefetch does not finish.
const slowSession = 7

type streamFixture struct {
	*leaderFixture
	t        *testing.T
	sequence uint64
	// slowJob is the prefetch of the RANGE.
	slowJob func()
}

// newStreamFixture returns a stream whose first batch has the RANGE between two other sessions' PUTs.
func newStreamFixture(t *testing.T) *streamFixture {
	f := &streamFixture{leaderFixture: newLeaderFixture(t), t: t}
	slowRange := api.Request{Tag: 2, Session: slowSession, Kind: api.KindRange, Table: []byte("t"), Limit: 1}
	f.acceptBatch(0, newPut(1, 1, "before"), slowRange, newPut(3, 0, "after"))
	require.Len(t, f.jobs, 1)
	f.slowJob = f.jobs[0]
	f.jobs = nil
	return f
}

func (f *streamFixture) acceptBatch(deferralCount uint64, requests ...api.Request) {
	f.sequence++
	batch := forward.RequestBatch{Sequence: f.sequence, DeferralCount: deferralCount, Requests: requests}
	queued := &queuedBatch{RequestBatch: batch, summary: summarizeRequests(requests)}
	require.True(f.t, f.leader.streams.accept(f.Time, 1, queued))
	f.runPass()
}

// runPass starts a job for the collected rows even if an earlier one still runs.
func (f *streamFixture) runPass() {
	f.leader.streams.ready[0].sequence(f.Time, f.leader.sequencer, &f.leader.engine.view, new(maxPassOperations))
	f.leader.sequencer.AdvanceReads(math.MaxInt64)
}

func (f *streamFixture) runJobs() {
	jobs := f.jobs
	f.jobs = nil
	for _, job := range jobs {
		job()
	}
	f.runPass()
}

func TestSlowPrefetchDelaysOnlyItsOwnSession(t *testing.T) {
	f := newStreamFixture(t)
	f.acceptBatch(0, newPut(4, slowSession, "ordered"))
	expected := []string{"before", "after"}
	for number := range uint64(3 * maxReadingBatches) {
		expected = append(expected, fmt.Sprint(number))
		f.acceptBatch(0, newPut(5+number, 1, fmt.Sprint(number)))
		f.runJobs()
	}
	require.Equal(t, expected, f.listWrittenKeys())
	s := f.leader.streams.ready[0]
	require.Zero(t, s.reply.Sequenced)

	f.slowJob()
	f.runJobs()
	require.Equal(t, append(expected, "ordered"), f.listWrittenKeys())
	require.Equal(t, f.sequence, s.reply.Sequenced)
	require.Zero(t, s.prefetchedCount)
	require.Zero(t, s.openCount)
}

func TestReplyNamesTheWaitingRequestsOnce(t *testing.T) {
	f := newStreamFixture(t)
	s := f.leader.streams.ready[0]
	s.waiting.isAccepted = true
	f.acceptBatch(0, newPut(4, 1, "other"))
	f.acceptBatch(0, newPut(5, 1, "other"), newPut(6, slowSession, "ordered"))
	require.EqualValues(t, 3, s.reply.Sequenced)
	require.Equal(t, 2, s.batches.Len(), "a sequenced batch is not kept")

	s.reportWaiting(f.Time)
	require.Empty(t, s.reply.Waiting.Started, "a short wait causes no reply")
	s.reportWaiting(f.Time + busyTickInterval)
	s.reportWaiting(f.Time + 2*busyTickInterval)
	expected := []forward.WaitingBatch{{Sequence: 1, Tags: []uint64{2}}, {Sequence: 3, Tags: []uint64{6}}}
	require.Equal(t, expected, s.reply.Waiting.Started)
	require.True(t, s.isReplyDue)

	s.refuseExpired(f.Time + forward.HoldTimeout)
	require.Equal(t, []uint64{1, 3}, s.reply.Waiting.Ended)
	require.Zero(t, s.queuedBytes)
}

func TestOvertakingDiscardsOnlyWhatPrecedesTheResend(t *testing.T) {
	f := newStreamFixture(t)
	write := newPut(4, 0, "k")
	write.Operations[0].Value = make([]byte, 100)
	read := api.Request{Tag: 5, Session: 2, Kind: api.KindGet, Table: []byte("t"), Key: []byte("k"), ReplyByteLimit: 1}
	f.acceptBatch(0, write, read)
	f.runJobs()
	discarded := newPut(6, 2, "discarded")
	discarded.ID = api.RequestID{1} // A worker looks it up.
	f.acceptBatch(0, discarded)
	discardedJob := f.jobs[0]
	f.jobs = nil
	f.acceptBatch(1, newPut(7, 2, "resent"), newPut(8, 1, "other"))
	f.runJobs()
	require.Equal(t, []string{"before", "after", "k", "other"}, f.listWrittenKeys())
	discardedJob()
	f.runJobs()
	require.Equal(t, []string{"before", "after", "k", "other", "resent"}, f.listWrittenKeys())
}

func TestExpiredBatchRefusesNoSequencedRequest(t *testing.T) {
	f := newStreamFixture(t)
	f.runJobs()
	s := f.leader.streams.ready[0]
	s.refuseExpired(f.Time + forward.HoldTimeout)
	require.Equal(t, []api.Response{{Tag: 2, Kind: api.KindRange, Error: errLeaderBusy}}, s.reply.Responses)
}

// F1060: the reason was no_leader, which sends a client to another node.
func TestRequestThatWaitsForAWorkerIsRefusedAsOverload(t *testing.T) {
	f := newStreamFixture(t)
	f.acceptBatch(0, api.Request{Tag: 4, Kind: api.KindGet, Table: []byte("t"), Key: []byte("cold")})
	s := f.leader.streams.ready[0]
	s.refuseExpired(f.Time + forward.HoldTimeout)
	require.Equal(t, api.ErrorOverload, s.reply.Responses[len(s.reply.Responses)-1].Error.Reason)

	s.batches.PushBack(&queuedBatch{RequestBatch: forward.RequestBatch{Requests: []api.Request{{Tag: 5}}}})
	s.refuseExpired(f.Time + forward.HoldTimeout)
	require.Equal(t, errNotServing, s.reply.Responses[len(s.reply.Responses)-1].Error, "the leader has not opened this one")
}

func TestBusyWorkersDelayNoRequestThatNeedsNone(t *testing.T) {
	f := newStreamFixture(t)
	for number := range uint64(2 * maxReadingBatches) {
		get := api.Request{Tag: 4 + number, Kind: api.KindGet, Table: []byte("t"), Key: []byte("cold")}
		f.acceptBatch(0, get)
	}
	require.Len(t, f.jobs, maxReadingBatches-1)
	f.acceptBatch(0, newPut(1000, 1, "blind"))
	require.Equal(t, []string{"before", "after", "blind"}, f.listWrittenKeys())

	f.slowJob()
	for range 3 {
		f.runJobs()
	}
	require.Equal(t, f.sequence, f.leader.streams.ready[0].reply.Sequenced)
	require.Len(t, f.leader.streams.ready[0].reply.Responses, 2*maxReadingBatches, "the RANGE waits for a write")
}

func TestSessionContinuesAfterItsRefusedRequest(t *testing.T) {
	f := newStreamFixture(t)
	f.Time += forward.HoldTimeout
	f.acceptBatch(0, newPut(4, slowSession, "later"))
	f.leader.streams.ready[0].refuseExpired(f.Time)
	f.runPass()
	f.slowJob()
	f.runPass()
	require.Equal(t, []string{"before", "after", "later"}, f.listWrittenKeys())
	require.Len(t, f.leader.streams.ready[0].reply.Responses, 1, "only the refusal")
}

func TestOnePassSequencesABoundedPartOfABacklog(t *testing.T) {
	f := newStreamFixture(t)
	var requests []api.Request
	for number := range uint64(maxPassOperations + 10) {
		requests = append(requests, newPut(4+number, 1, fmt.Sprint(number)))
	}
	f.acceptBatch(0, requests...)
	require.Len(t, f.entries, 2+maxPassOperations)
	f.runPass()
	require.Len(t, f.entries, 2+len(requests))
}

func TestBatchOfReplacedStreamIsDiscarded(t *testing.T) {
	var set streamSet
	accept := func(number, sequence uint64) bool {
		batch := forward.RequestBatch{Stream: forward.StreamID{Run: 1, Number: number}, Sequence: sequence}
		return set.accept(0, 1, &queuedBatch{RequestBatch: batch})
	}
	require.True(t, accept(1, 1))
	require.True(t, accept(2, 1))
	require.False(t, accept(1, 2))
	require.True(t, accept(2, 2))
}

func TestHandoverWaitsForUnsentResponses(t *testing.T) {
	f := newLeaderFixture(t)
	f.leader.handover = &handover{successor: api.NoNode}
	s := f.leader.streams.findStream(1, forward.StreamID{})
	s.AddResponse()
	require.False(t, f.leader.isDrained())
	f.leader.engine.flushStream(f.Time, s, 0)
	require.True(t, f.leader.isDrained())
}
