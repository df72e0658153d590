package gateway

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

// The leader sequences requests in order of arrival, so ten connections with 1,000 small calls each would put 100 ms
// of work ahead of every other client. So pipelined calls wait here, session by session in turn, and the window lets
// only as many be unsequenced as keep the leader busy. A call leaves the window once it is sequenced, so the wait for a
// scope costs no throughput.
//
// The window must also cover the network's round trip, which the window's own queue must not inflate. So the estimate
// falls with any batch, but rises only with one that had no pipelined call ahead of it. If such a sample is due and
// none occurs, the window drains. See journal/pipeline-window.md.

const (
	// A cost is a number of operations, and rangeCost that of a RANGE.
	rangeCost = 8
	// The window is baseWindowCost, plus sessionWindowCost for each waiting session, plus one for each
	// roundTripPerCost of the round trip.
	baseWindowCost, sessionWindowCost = 96, 8
	roundTripPerCost                  = 15 * time.Microsecond
	// A sample is due after sampleInterval, or once every round trip of suspectInterval has exceeded twice the
	// estimate plus roundTripTolerance.
	sampleInterval, suspectInterval = 5 * time.Second, time.Second
	roundTripTolerance              = 4 * time.Millisecond
)

// pipelineWindow bounds a stream's pipelined calls that have been sent but not sequenced.
type pipelineWindow struct {
	// cost is the sum of the unsequenced batches and of openBatch, the batch under construction.
	cost      int
	openBatch pipelinedCalls
	// size is that of the last hasCapacity.
	size int
	// waitingCost is that of the calls in stream.waiting, which belong to waitingSessionCount sessions.
	waitingCost, waitingSessionCount int
	// roundTrip is the lowest since sampledAt, which is 0 before the first sample. The last round trip that was close
	// to it ended at confirmedAt.
	roundTrip              time.Duration
	sampledAt, confirmedAt host.Time
}

// pipelinedCalls describes the pipelined calls of one batch.
type pipelinedCalls struct {
	cost int
	// isSample says that the batch measures the round trip.
	isSample bool
}

func (c *Call) getCost() int {
	if c.Request.Kind.IsPage() {
		return rangeCost
	}
	return max(len(c.Request.Operations), 1)
}

// needsPipelineWindow applies to the first call of a bulk queue. It includes a small call that is not pipelined and
// costs the window nothing, which would otherwise wait for other sessions' large calls. It excludes local reads.
func (c *Call) needsPipelineWindow() bool { return c.session != nil && !c.isLarge() }

func (w *pipelineWindow) isSampleDue(now host.Time) bool {
	return w.sampledAt == 0 || now-w.sampledAt >= sampleInterval || now-w.confirmedAt >= suspectInterval
}

func (w *pipelineWindow) hasCapacity(sessionCount int, now host.Time) bool {
	w.size = baseWindowCost + sessionCount*sessionWindowCost + int(w.roundTrip/roundTripPerCost)
	if w.isSampleDue(now) {
		return w.cost == w.openBatch.cost && w.cost < baseWindowCost
	}
	// Waiting calls count, because they queue for the leader's disk. But the other sessions together keep an equal part.
	return w.cost < max(w.size-w.waitingCost, w.size/(w.waitingSessionCount+1))
}

// isFull reports whether the window has no capacity for the sessions with waiting calls.
func (w *pipelineWindow) isFull() bool { return w.cost+w.waitingCost >= w.size }

// addWaitingCost adds cost, which may be negative, to the window and to one session's sum.
func (w *pipelineWindow) addWaitingCost(sessionCost *int, cost int) {
	if *sessionCost == 0 {
		w.waitingSessionCount++
	}
	*sessionCost += cost
	w.waitingCost += cost
	if *sessionCost == 0 {
		w.waitingSessionCount--
	}
}

func (w *pipelineWindow) addCall(call *Call) {
	w.cost += call.getCost()
	w.openBatch.cost += call.getCost()
}

// closeBatch ends the batch under construction.
func (w *pipelineWindow) closeBatch(now host.Time) pipelinedCalls {
	closed := w.openBatch
	closed.isSample = w.cost == closed.cost && w.isSampleDue(now)
	w.openBatch = pipelinedCalls{}
	return closed
}

// releaseBatch follows the sequencing of batch.
func (w *pipelineWindow) releaseBatch(batch *sentBatch, now host.Time) {
	roundTrip := now - batch.sentAt
	if batch.pipelined.isSample {
		w.roundTrip = roundTrip
		w.sampledAt = now
	}
	w.roundTrip = min(w.roundTrip, roundTrip)
	if roundTrip <= 2*w.roundTrip+roundTripTolerance {
		w.confirmedAt = now
	}
	w.cost -= batch.pipelined.cost
}
