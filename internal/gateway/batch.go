package gateway

import (
	"cmp"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/stages"
	"github.com/tervola/quorate/internal/flow/pacing"
	"github.com/tervola/quorate/internal/host"
)

const (
	// A batch ends with the request that takes its weight to maxBatchBytes.
	maxBatchBytes = forward.MaxBatchBytes
	// Batches are paced only while less than pacingBytes is queued.
	pacingBytes = 128 << 10
)

// getBatchInterval counts a batch as in flight until a reply says that it is sequenced.
func (g *Gateway) getBatchInterval() time.Duration {
	interval := pacing.GetInterval(g.options.BatchInterval, len(g.stream.inFlight), g.stream.unsequenced.Len())
	if g.credits != nil {
		return max(interval, g.credits.BatchInterval)
	}
	return interval
}

// GetNextBatchTime returns the time at which the next batch is due. It may be in the past.
func (g *Gateway) GetNextBatchTime() host.Time { return g.stream.sentAt + g.getBatchInterval() }

// getPacingDeadline returns the time until which the queued calls wait. After a batch of paced calls they wait up to
// twice as long, for the caller's next ones: two batches would otherwise leave in each interval.
func (g *Gateway) getPacingDeadline(now host.Time) host.Time {
	switch g.pacedAt {
	case now:
		return 0
	case g.stream.sentAt:
		return g.GetNextBatchTime() + g.getBatchInterval()
	default:
		return g.GetNextBatchTime()
	}
}

// sendQueued sends what pacing and the windows allow, and returns when to call it again at the latest.
func (g *Gateway) sendQueued(now host.Time) (deadline host.Time) {
	s := &g.stream
	deadline = now + tickInterval
	if !s.confirmed || g.queues.getCount() == 0 || s.drainDeadline != 0 || s.isSilentFor(suspectTimeout, now) {
		return deadline
	}
	if !s.orderCheck.started {
		g.startOrderCheck(now)
	}
	if len(s.orderCheck.queries) > 0 {
		return deadline
	}
	if s.backlogWindowBytes == 0 {
		g.startBacklog()
	}
	pacedUntil := g.getPacingDeadline(now)
	// The calls of blocked sessions and of the backlog are no reason to send early.
	hasBacklog := g.queues.backlog.Len() > 0
	if now < pacedUntil && (g.queues.unpipelinedBytes < pacingBytes || g.queues.blocked.Len() > 0 || hasBacklog) {
		return pacedUntil
	}
	isHeldBack := func(call *Call) bool { return g.isHeldBack(call, now) }
	for g.getWindowBytes() < g.options.WindowBytes {
		call := g.queues.popNext(g.fitsLargeWindow, isHeldBack, now)
		switch {
		case call != nil:
		case g.queues.backlog.Len() > 0:
			call = g.popBacklog()
		case s.pipeline.hasCapacity(g.queues.pipelined.Len()+g.queues.blocked.Len(), now):
			call = g.queues.popPipelined(now)
		}
		if call == nil {
			break
		}
		if call.IsAbandoned() {
			g.failCall(call, ErrAbandoned)
		} else if err := call.Request.CheckClusterVersion(g.view.State.GetClusterVersion()); err != nil {
			g.failCall(call, err) // An older leader could not decode the batch.
		} else {
			g.sendCall(call, now)
		}
	}
	g.flushBatch(now)
	return deadline
}

func (g *Gateway) sendCall(call *Call, now host.Time) {
	if call.ambiguous {
		g.resendCount++
	}
	if call.firstSentAt == 0 {
		call.firstContact = g.contact
		call.firstCatalogVersion = g.catalog.Version
		// No client learns a generated ID before the call completes, so no other node has sent it.
		call.firstSentAt = now
		if call.idSerial != 0 {
			call.Request.FirstEpoch = g.view.State.Epoch
		}
	}
	switch {
	case call.isLarge():
		g.stream.largeWindow.addCall(call, g.stream.sentSequence+1, now)
		if g.stream.hasInteractiveClients {
			g.workRates.ChargeUser(now, call.Request.User, call.workWeight)
		}
	case call.isPipelined:
		g.stream.pipeline.addCall(call)
	}
	if call.Request.CancelsID {
		// It follows the session's later calls, so the deferral of one of those must not discard it.
		call.Request.Session = 0
	} else if call.session != nil {
		// The Tag of a session's first call is a unique number for it.
		call.session.number = cmp.Or(call.session.number, g.lastTag+1)
		call.Request.Session = call.session.number
	}
	call.Trace.BatchedAt = now
	call.Trace.Batch = g.batchTimes
	g.addToBatch(&call.Request, call.getWeight(), now)
	g.stream.inFlight[call.Request.Tag] = call
	if call.isRead() {
		g.stream.epochCheck.readTag = call.Request.Tag
	}
}

// addToBatch gives request a new Tag and appends it to the batch under construction.
func (g *Gateway) addToBatch(request *api.Request, weight int, now host.Time) {
	g.lastTag++
	request.Tag = g.lastTag
	g.batch = append(g.batch, *request)
	g.batchWeight += weight
	g.batchByteLimit += request.ReplyByteLimit
	if g.batchWeight >= maxBatchBytes {
		g.flushBatch(now)
	}
}

func (g *Gateway) flushBatch(now host.Time) {
	if len(g.batch) == 0 {
		return
	}
	g.sendBatch(now)
	g.stream.unsequenced.PushBack(sentBatch{
		g.stream.sentSequence, g.batchWeight, g.batchByteLimit, now, g.stream.pipeline.closeBatch(now),
	})
	g.stream.unsequencedBytes += g.batchWeight
	g.stream.unsettled.PushBack(tagRange{g.stream.sentSequence, g.batch[0].Tag, g.lastTag})
	clear(g.batch)
	g.batch = g.batch[:0]
	g.batchWeight, g.batchByteLimit = 0, 0
}

func (g *Gateway) sendThroughHost(batch *forward.RequestBatch) {
	g.host.Send(g.view.State.Leader, host.ChannelRequest, forward.EncodeRequests(batch))
}

// sendBatch transmits the batch under construction. An empty one is a probe.
func (g *Gateway) sendBatch(now host.Time) {
	s, state := &g.stream, g.view.State
	s.sentSequence++
	s.sentAt = now
	if s.silentSince == 0 {
		s.silentSince = now
	}
	isVersion5 := state.GetClusterVersion() >= api.ClusterVersion5
	g.transmitBatch(&forward.RequestBatch{
		Stream: s.id, Epoch: state.Epoch, Sequence: s.sentSequence, StateVersion: state.Version - state.GrantUpdateCount,
		DeferralCount: s.deferralCount, Requests: g.batch, HasServedInteractive: s.hasServedInteractive,
		ClusterVersion:    state.ClusterVersion,
		IsUnanswered:      s.isSilentFor(suspectTimeout, now) && isVersion5,
		EnforcesRetention: isVersion5, AcceptsWaiting: isVersion5, MirroredWrites: s.delayed.outgoing,
	})
	g.batchTimes.SentAt = g.host.Now()
	g.batchTimes = new(stages.Batch)
	s.hasServedInteractive = false
}
