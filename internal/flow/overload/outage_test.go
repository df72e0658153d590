package overload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/internal/api"
)

// runOutage offers arrivalCount requests per millisecond, and no leader takes them.
func (q *queueModel) runOutage(duration time.Duration, arrivalCount int) {
	q.upstream.IsConnecting, q.upstream.IsStalled, q.upstream.HasOutage = true, true, true
	q.runLoad(duration, arrivalCount, 0)
	q.upstream.IsConnecting, q.upstream.IsStalled, q.upstream.HasOutage = false, false, false
}

// F961: it kept 4.5 s of requests, whose clients had timed out after less.
func TestOutageKeepsASecondOfAnOpenLoopsRequests(t *testing.T) {
	q := newQueueModel()
	q.runOutage(10*time.Second, capacity/2)
	assert.Less(t, q.controller.GetBacklog(), int64(1300*capacity/2))
	q.runLoad(ms, 0, capacity) // The controller learns of the leader.
	q.runLoad(3*time.Second, capacity/2, capacity)
	assert.Zero(t, q.refusedCount)
	assert.Less(t, q.controller.GetBacklog(), int64(10*capacity))
}

func TestOutageKeepsAShortBacklogForMaxAge(t *testing.T) {
	q := newQueueModel()
	q.isClosedLoop = true
	q.runOutage(500*ms, capacity/2)
	q.runOutage(3*time.Second, 0)
	assert.Zero(t, q.refusedCount)
}

// F1251: the window grew to several seconds of work, which no timeout of a client could take back.
func TestAnswersInBurstsDoNotRaiseTheWindow(t *testing.T) {
	q := newQueueModel()
	q.isClosedLoop = true
	q.runLoad(250*ms, capacity/2, 0)
	window := q.getShare().window.Load()
	q.upstream.IsStalled = true
	q.runLoad(650*ms, capacity/2, 0)
	q.upstream.IsStalled = false
	q.runLoad(ms, 0, q.queue.Len())
	q.runLoad(sampleInterval, 0, 0)
	assert.Less(t, q.getShare().window.Load(), window)
}

// The gateways' samples end at different times, so one's window was a third smaller than another's after a failover.
func TestFailoverLeavesTheRateUnchanged(t *testing.T) {
	q := newQueueModel()
	q.runLoad(sampleInterval/10, capacity/2, capacity)
	expected := q.getShare().rate
	q.upstream.IsConnecting, q.upstream.IsStalled = true, true
	q.runLoad(2*sampleInterval+sampleInterval*8/10, capacity/2, 0)
	q.upstream.IsConnecting, q.upstream.IsStalled = false, false
	q.runLoad(sampleInterval/2, capacity/2, capacity)
	assert.InDelta(t, expected, q.getShare().rate, 1)
}

func TestPausePrecedesNoRequestThatShowsAnOpenLoop(t *testing.T) {
	var c Classifier
	c.ObserveRequest(1)
	assert.False(t, c.MayBecomeOpenLoop(1), "the first requests may be a closed loop's")
	c.ObserveRead(false, true)
	assert.True(t, c.MayBecomeOpenLoop(1))
	c.ObserveRequest(2)
	assert.False(t, c.MayBecomeOpenLoop(2), "a read with several may be a batch")
	suspect := Classifier{isSuspect: true}
	suspect.ObserveRequest(1)
	assert.True(t, suspect.MayBecomeOpenLoop(1))
}

func TestPassingRequestGoesFirstWithinTheWindow(t *testing.T) {
	q := newQueueModel()
	q.runLoad(time.Second, capacity, 0)
	passing := &modelRequest{Ticket: q.getShare().Admit(q.now, &api.Request{Kind: api.KindWrite}, 0, true), mayPass: true}
	assert.True(t, q.held.HoldRequest(q.now, passing))
	q.runLoad(ms, 0, 0)
	assert.Zero(t, passing.sentAt)
	q.runLoad(5*ms, 0, 1)
	assert.NotZero(t, passing.sentAt)
}
