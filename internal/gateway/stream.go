package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/stages"
	"github.com/tervola/quorate/internal/host"
)

const (
	probeInterval = 50 * time.Millisecond
	reopenBackoff = 4 * time.Millisecond
	// After suspectTimeout without a reply only probes are sent, so later calls can still be REFUSED.
	suspectTimeout = 250 * time.Millisecond
)

// stream is the gateway's end of a forward stream. The zero value is a closed stream.
type stream struct {
	id forward.StreamID
	// Requests are sent only once the leader has confirmed the stream by answering its first probe.
	confirmed                      bool
	sentSequence, receivedSequence uint64
	sentAt, receivedAt, probedAt   host.Time
	// silentSince is the time of the first batch sent after the last reply; 0 if there is none.
	silentSince host.Time
	// drainDeadline is 0 until DrainStream.
	drainDeadline host.Time
	// contactSequence is sentSequence at the last change of Gateway.contact.
	contactSequence uint64

	inFlight    map[uint64]*Call // By Request.Tag.
	largeWindow largeWindow
	pipeline    pipelineWindow
	// unsequenced holds the non-empty batches above ReplyBatch.Sequenced, and unsequencedBytes their weight.
	unsequenced      deque.Deque[sentBatch]
	unsequencedBytes int
	// unsettled holds the non-empty batches above ReplyBatch.Settled.
	unsettled deque.Deque[tagRange]
	waiting   waitingCalls
	// backlogWindowBytes limits unsequencedBytes for the calls of the backlog. It is 0 until startBacklog.
	backlogWindowBytes int
	orderCheck         orderCheck
	epochCheck         epochCheck
	delayed            delayedReceipts
	deferralCount      uint64 // As in forward.RequestBatch.
	// hasServedInteractive says that this gateway has answered a client without a pipeline since its last batch.
	// hasInteractiveClients, from the last reply, says that some gateway recently has.
	hasServedInteractive, hasInteractiveClients bool
}

type sentBatch struct {
	sequence uint64
	// byteLimit is the part of size that is for replies.
	size, byteLimit int
	sentAt          host.Time
	pipelined       pipelinedCalls
}

func (s *stream) isOpen() bool { return s.id.Number != 0 }

func (s *stream) getIdleSince() host.Time { return max(s.probedAt, min(s.sentAt, s.receivedAt)) }

// getIdleProbeInterval is short while a reply would release retained writes, or start their report.
func (g *Gateway) getIdleProbeInterval() time.Duration {
	if g.MayHavePendingReport() {
		return idleProbeInterval
	}
	return g.options.IdleProbeInterval
}

// getIdleDeadline returns when a gateway without calls must next probe the leader.
func (g *Gateway) getIdleDeadline(now host.Time) host.Time {
	switch {
	case g.stream.isOpen():
		return g.stream.getIdleSince() + g.getIdleProbeInterval()
	case g.reopenAt > now:
		// No call waits for a stream, and a node that does not lead yet would reset every new stream.
		return g.reopenAt + probeInterval
	default:
		return now + idleProbeInterval
	}
}

func (s *stream) isSilentFor(duration time.Duration, now host.Time) bool {
	return s.silentSince != 0 && now-s.silentSince >= duration
}

// maintainStream opens a stream, or probes one that is quiet in either direction for interval.
func (g *Gateway) maintainStream(now host.Time, interval time.Duration) {
	s := &g.stream
	if s.isOpen() {
		if now < s.getIdleSince()+interval {
			return
		}
	} else {
		if g.view.State.Leader == api.NoNode || now < g.reopenAt {
			return
		}
		g.lastStreamNumber++
		*s = stream{id: forward.StreamID{Run: g.view.Run, Number: g.lastStreamNumber}, inFlight: map[uint64]*Call{}}
	}
	s.probedAt = now
	g.sendBatch(now)
}

// closeStream returns the unanswered calls to the front of the queues, in their original order.
func (g *Gateway) closeStream() {
	var calls []*Call
	for _, call := range g.stream.inFlight {
		g.releaseWaitingCall(call)
		call.ambiguous = true
		if call.lostConnectionCount <= maxLostConnectionCount {
			call.queuedAt = max(call.queuedAt, g.stream.receivedAt)
		}
		calls = append(calls, call)
	}
	if g.stream.confirmed {
		g.leaderLostAt = cmp.Or(g.stream.silentSince, g.host.Now())
	}
	g.stream = stream{}
	if len(calls) == 0 {
		return
	}
	g.host.CountEvent("gateway_resend")
	slices.SortFunc(calls, func(a, b *Call) int { return cmp.Compare(a.Request.Tag, b.Request.Tag) })
	for _, call := range g.queues.drainTo(calls) {
		g.queues.push(call)
	}
}

// Receive implements host.Machine.
func (g *Gateway) Receive(from api.NodeID, _ host.Channel, payload []byte) {
	if forward.IsPathProbe(payload) {
		g.host.Send(from, host.ChannelRequest, payload)
		return
	}
	if forward.IsEpochCheck(payload) {
		g.receiveEpochCheck(from, payload)
		return
	}
	if forward.IsMirror(payload) {
		g.receiveMirror(from, payload)
		return
	}
	batch, err := forward.DecodeRepliesInto(payload, g.responses)
	if err != nil {
		// The next reply reveals the gap.
		g.host.Logger().Error("dropped a reply batch", "from", from, "error", err)
		return
	}
	// A node adds Stream.Router to a router's batches, and may only have relayed this one.
	router := batch.Stream.Router
	mayBeRelayed := router != 0
	batch.Stream.Router = 0
	g.responses = batch.Responses
	defer clear(g.responses)
	s, now := &g.stream, g.host.Now()
	switch {
	case !s.isOpen() || batch.Stream != s.id || (from != g.view.State.Leader && !mayBeRelayed):
	case batch.Reset || batch.Sequence > s.receivedSequence+1:
		g.host.CountEvent("gateway_stream_reset")
		g.closeStream()
		g.reopenAt = now + reopenBackoff
	case batch.Sequence == s.receivedSequence+1:
		g.report.router = router
		g.acceptReplies(&batch, now)
	}
}

func (g *Gateway) acceptReplies(batch *forward.ReplyBatch, now host.Time) {
	s := &g.stream
	s.confirmed = true
	s.receivedSequence = batch.Sequence
	s.receivedAt = now
	s.silentSince = 0
	g.updateContact(batch)
	g.catalog = batch.Contact.Catalog
	g.releaseSafeWrites(batch.Contact.SafeIndex)
	g.repliedAt = now
	g.confirmedStreamNumber = s.id.Number
	s.hasInteractiveClients = batch.Contact.HasInteractiveClients
	g.leaderHealth = LeaderHealth{
		IsServing: batch.Contact.Position != api.Position{}, WriteOutage: batch.Contact.WriteOutage,
	}
	g.releaseSequenced(batch, now)
	s.epochCheck.isEnabled = batch.Contact.HasParallelReads
	s.epochCheck.unconfirmedTag = batch.UnconfirmedTag
	g.releaseConfirmedReads(now)
	g.releaseDelayedReceipts(batch, now)
	g.prefetchCalls(batch.Responses)
	runs, arrivedAt := stages.RunCursor{Runs: batch.Runs}, g.getArrivalTime()
	for i := range batch.Responses {
		response, leaderStages := &batch.Responses[i], runs.Next()
		call := s.inFlight[response.Tag]
		if call == nil {
			g.receiveOutcome(response)
			continue
		}
		call.Trace.SetReply(arrivedAt, leaderStages)
		switch {
		case s.epochCheck.mustHold(response):
			s.epochCheck.held = append(s.epochCheck.held, *response)
		case response.IsDeferred():
			g.removeCall(call)
			g.requeueDeferred(call, response, now)
		case response.IsReceiptAbove(batch.Contact.Position.Epoch, batch.Contact.SafeIndex):
			g.acceptUnsafeReceipt(call, response, batch, now)
		default:
			g.finishAttempt(call, response, now)
		}
	}
	g.acceptCredits(batch)
	g.queues.resumeUnblocked()
	g.retireBlocked(now)
}

// releaseSequenced removes the batches that the leader has passed from the windows.
func (g *Gateway) releaseSequenced(batch *forward.ReplyBatch, now host.Time) {
	s, started := &g.stream, batch.Waiting.Started
	for _, sequence := range batch.Waiting.Ended {
		g.endWaiting(sequence, now)
	}
	for s.unsequenced.Len() > 0 && s.unsequenced.Front().sequence <= batch.Sequenced {
		sequenced := s.unsequenced.PopFront()
		s.unsequencedBytes -= sequenced.size
		s.pipeline.releaseBatch(&sequenced, now)
		g.growBacklogWindow(&sequenced, now)
		if len(started) > 0 && started[0].Sequence == sequenced.sequence {
			g.startWaiting(&sequenced, started[0], now)
			started = started[1:]
		}
	}
	s.largeWindow.releaseOverdue(batch.Sequenced, now)
}

func (g *Gateway) finishAttempt(call *Call, response *api.Response, now host.Time) {
	g.removeCall(call)
	g.stream.observeCompletion(call)
	g.resolveCall(call, response, now)
}

// removeCall removes call from the stream.
func (g *Gateway) removeCall(call *Call) {
	s := &g.stream
	g.releaseWaitingCall(call)
	delete(s.inFlight, call.Request.Tag)
	if call.isLarge() {
		s.largeWindow.removeCall(call)
	}
}
