package gateway

import (
	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
)

// A call can wait at the leader for its reads, and the later calls of its session wait behind it. The leader names those
// calls in forward.ReplyBatch.Waiting, and they must not keep the other sessions out of the windows:
//
//   - Their batches leave both windows, like sequenced ones. The leader keeps such a batch in memory, so its requests and
//     the byte limits of its waiting calls count in waitingCalls.bytes instead. That has half a window of its own, and only
//     the excess counts in the byte window.
//   - A session with many waiting calls is blocked: its further calls stay in the queues. So one session cannot fill both
//     the window and that half, nor take the part of the pipeline window that remains for the others.
//   - If the oldest waiting batch makes no progress, the calls of blocked sessions return their credit. A queue that moves
//     is overload, which the credits must go on limiting.
//
// See journal/slow-requests.md.

// A session is blocked once the batches in which it has waiting calls weigh one part in blockedWindowDivisor of the byte
// window. The leader and the node of a router's link keep those batches whole.
const blockedWindowDivisor = 4

// waitingCalls tracks the calls of a stream's inFlight that the leader has reported as waiting.
type waitingCalls struct {
	// batches ascend. The first has been the first since progressAt.
	batches    deque.Deque[waitingBatch]
	progressAt host.Time
	bytes      int
	// retiredAt is the last time at which blocked sessions returned their credit.
	retiredAt host.Time
}

type waitingBatch struct {
	forward.WaitingBatch
	// requestBytes is the batch's weight without its reply byte limits.
	requestBytes int
}

// sessionWait sums the waiting calls of one session. It is zero if there is none.
type sessionWait struct {
	gateway                               *Gateway
	callCount, batchWeight, pipelinedCost int
	// lastSequence is the last batch in batchWeight.
	lastSequence uint64
}

// isBlocked reports whether the call must stay in the queues for its session's waiting calls.
func (c *Call) isBlocked() bool {
	if c.session == nil || c.session.wait.callCount == 0 {
		return false
	}
	wait := &c.session.wait
	return wait.batchWeight >= wait.gateway.options.WindowBytes/blockedWindowDivisor ||
		(wait.pipelinedCost > 0 && wait.gateway.stream.pipeline.isFull())
}

// getWindowBytes returns the weight that counts in the byte window.
func (g *Gateway) getWindowBytes() int {
	return g.stream.unsequencedBytes + g.batchWeight + max(g.stream.waiting.bytes-g.options.WindowBytes/2, 0)
}

// startWaiting follows the removal of sent from the windows.
func (g *Gateway) startWaiting(sent *sentBatch, started forward.WaitingBatch, now host.Time) {
	w := &g.stream.waiting
	if w.batches.Len() == 0 {
		w.progressAt = now
	}
	w.batches.PushBack(waitingBatch{started, sent.size - sent.byteLimit})
	w.bytes += sent.size - sent.byteLimit
	for _, tag := range started.Tags {
		call := g.stream.inFlight[tag]
		if call == nil || call.isWaiting {
			continue
		}
		call.isWaiting = true
		call.waitingBatchWeight = 0
		if call.session != nil && call.session.wait.lastSequence != started.Sequence {
			call.session.wait.lastSequence = started.Sequence
			call.waitingBatchWeight = sent.size
		}
		g.countWaitingCall(call, 1)
	}
}

// endWaiting releases the batch with that sequence.
func (g *Gateway) endWaiting(sequence uint64, now host.Time) {
	w := &g.stream.waiting
	offset := w.batches.Index(func(batch waitingBatch) bool { return batch.Sequence == sequence })
	if offset < 0 {
		return
	}
	if offset == 0 {
		w.progressAt = now
	}
	batch := w.batches.Remove(offset)
	w.bytes -= batch.requestBytes
	for _, tag := range batch.Tags {
		if call := g.stream.inFlight[tag]; call != nil {
			g.releaseWaitingCall(call)
		}
	}
	if len(batch.Tags) > 0 {
		// Its entries precede those of the next batch, so they are settled with that.
		g.stream.unsettled.PushBack(tagRange{g.stream.sentSequence + 1, batch.Tags[0], batch.Tags[len(batch.Tags)-1]})
	}
}

// releaseWaitingCall does nothing unless call is waiting.
func (g *Gateway) releaseWaitingCall(call *Call) {
	if call.isWaiting {
		call.isWaiting = false
		g.countWaitingCall(call, -1)
	}
}

// countWaitingCall adds call to the sums if sign is 1, and removes it if sign is -1.
func (g *Gateway) countWaitingCall(call *Call, sign int) {
	g.stream.waiting.bytes += sign * call.Request.ReplyByteLimit
	if call.session == nil {
		return
	}
	wait := &call.session.wait
	wait.gateway = g
	wait.callCount += sign
	wait.batchWeight += sign * call.waitingBatchWeight
	if call.isPipelined && !call.isLarge() {
		g.stream.pipeline.addWaitingCost(&wait.pipelinedCost, sign*call.getCost())
	}
	if wait.callCount == 0 {
		*wait = sessionWait{} // The next stream numbers its batches anew.
	}
}

// retireBlocked returns the credit of the blocked sessions' calls, once in each tickInterval in which the oldest waiting
// batch has stayed.
func (g *Gateway) retireBlocked(now host.Time) {
	w := &g.stream.waiting
	if w.batches.Len() == 0 || now-max(w.progressAt, w.retiredAt) < tickInterval {
		return
	}
	w.retiredAt = now
	for batch := range w.batches.Iter() {
		for _, tag := range batch.Tags {
			if call := g.stream.inFlight[tag]; call != nil && call.isBlocked() {
				call.Ticket.Retire()
			}
		}
	}
	for queue := range g.queues.blocked.Iter() {
		queue.retireCalls()
	}
}
