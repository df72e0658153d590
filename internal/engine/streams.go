package engine

import (
	"cmp"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/stages"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/engine/txn"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/host"
)

const (
	// maxStreamBytes bounds a stream's unsequenced requests. Gateways stay well below it.
	maxStreamBytes = 32 << 20
	maxReplyBytes  = 1 << 20
	// maxIdleResponseCount bounds the capacity of the reply that an idle router's stream keeps.
	maxIdleResponseCount = 128
)

var (
	errNotServing = api.NewNoLeaderError("the elected node could not sequence the request within %v", forward.HoldTimeout)
	errLeaderBusy = api.NewOverloadError("the request waited %v for the leader's workers or memory", forward.HoldTimeout)
)

// stream is the leader's end of one gateway's stream.
type stream struct {
	set *streamSet
	// node gets the replies.
	node api.NodeID
	// user sent the first request of the last batch with one. otherUser is the last one before that, or empty.
	user, otherUser string
	// isReady says that the stream is in set.ready, as it was last at visitedAt, and isParked that it is in set.parked.
	isReady, isParked bool
	visitedAt         host.Time
	// lastIndex was the end of the log when a batch was last sequenced.
	lastIndex uint64
	// weakIndex is txn.Sequencer.WeakIndex of this stream's writes.
	weakIndex uint64
	// receivedSequence is the Sequence of the last request batch, which arrived at receivedAt.
	receivedSequence uint64
	receivedAt       host.Time
	batches          deque.Deque[*queuedBatch]
	queuedBytes      int
	// These count the first batches that have passed txn.Sequencer's OpenBatch, Prefetch and Admit. The last two
	// follow the first independently.
	openCount, prefetchedCount, admittedCount int
	// reading holds the batches that wait for hints or workers.
	reading []*txn.Batch
	queue   *txn.Queue
	waiting waitingReport
	waiters commit.Waiters
	// deferralBytes of the queue's deferrals are charged to deferralAccount, which is nil for a node's own gateway.
	deferralBytes   int
	deferralAccount *fairshare.Account
	// reply is the next reply batch. It is sent, even if empty, when isReplyDue is set.
	reply      forward.ReplyBatch
	isReplyDue bool
	// stateVersion is that of the last request batch.
	stateVersion uint64
	// isReplaced says that the stream has ended: it accepts no batch, and its responses are discarded.
	isReplaced bool
	unrecorded unrecordedReceipts
	mirror     streamMirror
	gate       replyGate
	credits    streamCredits
	journal    stages.Journal
	// timeline belongs to the work of host.RunOutput.
	timeline *stages.Timeline
}

type queuedBatch struct {
	forward.RequestBatch
	summary    requestSummary
	loadUsers  []string
	bytes      int
	receivedAt host.Time
	// opened replaces prepared, which may be nil.
	prepared, opened *txn.Batch
}

// accept queues batch, and reports false if its stream must be reset.
func (set *streamSet) accept(now host.Time, from api.NodeID, batch *queuedBatch) bool {
	s := set.findStream(from, batch.Stream)
	if s.reply.Stream != batch.Stream || batch.Sequence != s.receivedSequence+1 || s.queuedBytes > maxStreamBytes {
		return false
	}
	if s.isReplaced || !s.gate.addArrival(now, &batch.summary) {
		return false
	}
	s.markReady()
	s.receivedSequence++
	s.receivedAt = now
	s.stateVersion = batch.StateVersion
	s.reply.Retention.IsEnforced, s.mirror.sharesLeaderMachine = batch.EnforcesRetention, batch.SharesLeaderMachine
	if batch.AcceptsWaiting && !s.waiting.isAccepted {
		s.waiting.isAccepted = true
		s.updateSequenced()
	}
	s.isReplyDue = s.isReplyDue || len(batch.Requests) == 0
	batch.receivedAt = now
	if len(batch.Requests) > 0 && batch.Requests[0].User != s.user {
		s.user, s.otherUser = batch.Requests[0].User, s.user
	}
	for _, user := range batch.loadUsers {
		s.credits.ObserveRequest(user)
	}
	s.batches.PushBack(batch)
	s.queuedBytes += batch.bytes
	return true
}

// chargeDeferrals reports whether the stream may continue. Only the gateway's acknowledgement removes a deferral, and a
// router is a client, so its deferrals count toward one of its users. They move to another when that user's share is
// used up, perhaps by other streams, because a reset affects all users of the router.
func (s *stream) chargeDeferrals() bool {
	byteCount := s.queue.Deferrals.GetBytes()
	if s.reply.Stream.Router == 0 || (byteCount == 0 && s.deferralBytes == 0) {
		return true
	}
	if s.deferralAccount == nil {
		s.deferralAccount = s.set.getDeferralAccount(s.user)
	}
	s.deferralAccount.Add(byteCount - s.deferralBytes)
	s.deferralBytes = byteCount
	for _, user := range [...]string{s.user, s.otherUser} {
		if user != "" && byteCount > 0 && !s.deferralAccount.HasCapacity(0) {
			s.deferralAccount.Add(-byteCount)
			s.deferralAccount = s.set.getDeferralAccount(user)
			s.deferralAccount.Add(byteCount)
		}
	}
	return byteCount == 0 || s.deferralAccount.HasCapacity(0)
}

func newStream(set *streamSet, node api.NodeID, id forward.StreamID) *stream {
	s := &stream{set: set, node: node, reply: forward.ReplyBatch{Stream: id}, timeline: new(stages.Timeline)}
	s.queue = txn.NewQueue(s)
	s.queue.ObserveLate = s.journal.MarkLate
	return s
}

// AddResponse implements commit.Client.
func (s *stream) AddResponse() *api.Response {
	if s.isReplaced {
		return new(api.Response)
	}
	s.markReady()
	return s.reply.AddResponse()
}

// GetWaiters implements commit.WaiterOwner.
func (s *stream) GetWaiters() *commit.Waiters { return &s.waiters }

// refuseExpired refuses the requests that have been held for forward.HoldTimeout.
func (s *stream) refuseExpired(now host.Time) {
	for s.batches.Len() > 0 && now-s.batches.Front().receivedAt >= forward.HoldTimeout {
		err, batch := errNotServing, s.batches.Front()
		if cause := s.reply.Contact.WriteOutage; cause != "" {
			err = api.Errorf(err.Code, "%s: %s", err.Message, cause).WithReason(err.Reason)
		} else if batch.opened != nil {
			err = errLeaderBusy // Only a leader that serves opens a batch, so another node would get the same answer.
		}
		for offset, request := range batch.Requests {
			if !batch.opened.IsSequenced(offset) {
				commit.Caller{Client: s, Tag: request.Tag, Kind: request.Kind}.Respond().Error = err
				s.journal.MarkRefused(request.Tag)
			}
		}
		s.removeBatch(0)
	}
}

// applyGate precedes flushStream. A confirmation of rows that the gateway holds makes a reply due.
func (s *stream) applyGate(proof epochProof, rounds *roundPacer) {
	s.gate.passesReads = s.reply.Contact.HasParallelReads
	s.reply.Responses = s.gate.filterResponses(s.reply.Responses, proof, rounds)
	unconfirmedTag := s.gate.getUnconfirmedTag()
	s.isReplyDue = s.isReplyDue || unconfirmedTag != s.reply.UnconfirmedTag
	s.reply.UnconfirmedTag = unconfirmedTag
}

// flushStream sends the pending responses of s, which have passed the gate.
func (e *Engine) flushStream(now host.Time, s *stream, unixMillis int64) {
	s.reportWaiting(now)
	for reply := &s.reply; len(reply.Responses) > 0 || s.isReplyDue; s.isReplyDue = false {
		count := 0
		for size := 0; count < len(reply.Responses) && size < maxReplyBytes; count++ {
			response := &reply.Responses[count]
			response.UnixMillis = cmp.Or(response.UnixMillis, unixMillis)
			size += forward.EstimateResponseSize(response)
		}
		reply.Sequence++
		reply.Credits = s.credits.TakeCredits()
		e.sendReplyBatch(s.node, reply.TakeResponses(count), s.timeline, s.takeEvents())
	}
}

// sendReplyBatch takes ownership of batch. node is the one that has sent the stream's requests. Unless timeline is nil, it
// gets events, and then gives the responses their stages.
func (e *Engine) sendReplyBatch(node api.NodeID, batch *forward.ReplyBatch, timeline *stages.Timeline, events []stages.Event) {
	isLocalRouter := e.config.SendRouterReplies != nil && node == e.view.Self && batch.Stream.Router != 0
	stateVersion := e.view.State.Version
	host.RunOutput(e.host, func(send host.SendFunc) {
		if timeline != nil {
			applyEvents(timeline, events)
			batch.Runs = timeline.AppendRuns(nil, batch.Responses, e.host.Now())
		}
		if isLocalRouter {
			e.config.SendRouterReplies(batch, stateVersion)
			return
		}
		send(node, host.ChannelReply, forward.EncodeReplies(batch))
		batch.Recycle()
	})
}
