package overload

import (
	"testing"
	"time"

	"github.com/gammazero/deque"
	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

const (
	ms = time.Millisecond
	// capacity is in requests per millisecond.
	capacity = 20
)

// queueModel is a FIFO queue of writes, followed by a link with a fixed delay.
type queueModel struct {
	controller      Controller
	queue           deque.Deque[*Ticket]
	link            deque.Deque[servedTicket]
	now, linkDelay  time.Duration
	isClosedLoop    bool
	stuckPerArrival int
	// submittedCount of queue have passed TrySubmit.
	submittedCount int
	// queueLimit, unless 0, is a memory budget.
	queueLimit int

	maxLatency                time.Duration
	servedCount, refusedCount int
}

type servedTicket struct {
	*Ticket
	servedAt host.Time
}

func newQueueModel() *queueModel {
	q := &queueModel{now: time.Hour, linkDelay: 2 * ms}
	q.runLoad(time.Second, capacity/2, capacity)
	return q
}

func (q *queueModel) getShare() *Share { return q.controller.GetShare("") }

// runLoad resets the counters and runs with the given arrival and service counts per millisecond.
func (q *queueModel) runLoad(duration time.Duration, arrivalCount, serviceCount int) {
	q.maxLatency, q.servedCount, q.refusedCount = 0, 0, 0
	for range duration / ms {
		q.now += ms
		for range q.stuckPerArrival * arrivalCount {
			stuck, _ := q.getShare().Admit(q.now, 0, true, true)
			stuck.TrySubmit(q.now)
		}
		for range arrivalCount {
			ticket, isAdmitted := q.getShare().Admit(q.now, 0, true, !q.isClosedLoop)
			switch {
			case !isAdmitted:
				q.refusedCount++
			case q.queue.Len() == q.queueLimit && q.queueLimit > 0:
				ticket.Release(api.Errorf(api.CodeRefused, "overload: the budget is full"))
			default:
				q.queue.PushBack(&ticket)
			}
		}
		for q.submittedCount < q.queue.Len() && q.queue.At(q.submittedCount).TrySubmit(q.now) {
			q.submittedCount++
		}
		for range min(serviceCount, q.submittedCount) {
			q.submittedCount--
			q.link.PushBack(servedTicket{q.queue.PopFront(), q.now})
		}
		for q.link.Len() > 0 && q.now-q.link.Front().servedAt >= q.linkDelay {
			ticket := q.link.PopFront().Ticket
			ticket.Release(nil)
			q.maxLatency = max(q.maxLatency, q.now-ticket.StartedAt)
			q.servedCount++
		}
		q.controller.Advance(q.now, 0, false)
	}
}

func TestOverloadKeepsGoodputAndBoundsLatency(t *testing.T) {
	for _, linkDelay := range []time.Duration{2 * ms, 60 * ms, 300 * ms} {
		for _, arrivalCount := range []int{capacity * 3 / 2, 2 * capacity, 5 * capacity} {
			q := newQueueModel()
			q.linkDelay = linkDelay
			if linkDelay < maxLatencyFactor*minTargetLatency {
				// A longer link is found even if it begins with the overload.
				q.runLoad(2*baseWindowCount*windowLength, 1, capacity)
			}
			q.runLoad(20*time.Second, arrivalCount, capacity)
			q.runLoad(10*time.Second, arrivalCount, capacity)
			q.runLoad(10*time.Second, arrivalCount, capacity)
			assert.Greater(t, q.servedCount, 9900*capacity, "%v, %d", linkDelay, arrivalCount)
			assert.Less(t, q.maxLatency, 2*linkDelay+2*minTargetLatency, "%v, %d", linkDelay, arrivalCount)
			q.runLoad(3*time.Second, capacity/2, capacity)
			assert.False(t, q.controller.IsShedding())
		}
	}
}

func TestDoubleLoadIsUnderControlWithinTwoSeconds(t *testing.T) {
	q := newQueueModel()
	q.runLoad(2*time.Second, 2*capacity, capacity)
	assert.Equal(t, 2000*capacity-capacity, q.servedCount)
	q.runLoad(time.Second, 2*capacity, capacity)
	assert.Less(t, q.maxLatency, 2*minTargetLatency)
}

func TestFullMemoryBudgetDoesNotHideOverload(t *testing.T) {
	q := newQueueModel()
	q.queueLimit = 300 * capacity
	q.runLoad(2*time.Second, 2*capacity, capacity)
	q.runLoad(time.Second, 2*capacity, capacity)
	assert.Less(t, q.maxLatency, 2*minTargetLatency)
}

func TestBacklogAfterStallIsNotRefused(t *testing.T) {
	for _, stall := range []time.Duration{300 * ms, time.Second, 4 * time.Second} {
		q := newQueueModel()
		q.runLoad(stall, capacity-1, 0)
		// A new leader starts with cold caches.
		q.runLoad(time.Second, capacity-1, capacity*3/4)
		assert.False(t, q.controller.IsShedding(), stall)
		q.runLoad(time.Minute, capacity-1, capacity)
		assert.Zero(t, q.refusedCount, stall)
	}
}

func TestUnevenServiceIsStillOverload(t *testing.T) {
	q := newQueueModel()
	for range 10 {
		q.runLoad(400*ms, 2*capacity, 0)
		q.runLoad(400*ms, 2*capacity, 5*capacity/2)
	}
	assert.Less(t, q.maxLatency, time.Second)
}

func TestBurstsAreNotRefused(t *testing.T) {
	q := newQueueModel()
	for length, arrivalCount := range []int{1: 20 * capacity, 4: 3 * capacity, 6: 2 * capacity, 30: capacity * 11 / 10} {
		q.runLoad(time.Duration(length)*100*ms, arrivalCount, capacity)
		assert.Zero(t, q.refusedCount, arrivalCount)
		q.runLoad(5*time.Second, capacity/2, capacity)
		assert.Zero(t, q.refusedCount, arrivalCount)
	}
}

func TestSlowerLinkIsNoOverload(t *testing.T) {
	q := newQueueModel()
	q.linkDelay = 600 * ms
	for range 1000 {
		q.linkDelay += ms
		q.runLoad(100*ms, capacity/2, capacity)
		assert.False(t, q.controller.IsShedding())
	}
}

func TestClosedLoopIsPausedAndNeverRefused(t *testing.T) {
	q := newQueueModel()
	q.runLoad(3*time.Second, 2*capacity, capacity)
	assert.True(t, q.controller.IsShedding())
	assert.False(t, q.getShare().MustPause(minBatchCount))
	q.isClosedLoop = true
	q.runLoad(5*time.Second, 3*capacity, capacity)
	assert.Zero(t, q.refusedCount)
	assert.False(t, q.controller.IsShedding())
	assert.True(t, q.getShare().MustPause(minBatchCount))
	assert.Equal(t, 5000*capacity, q.servedCount)
	assert.Less(t, q.submittedCount, 250*capacity)
}

func TestClosedLoopFillsALongPath(t *testing.T) {
	q := &queueModel{now: time.Hour, linkDelay: 400 * ms, isClosedLoop: true}
	q.runLoad(time.Second, 1, capacity)
	q.runLoad(10*time.Second, capacity, capacity)
	q.runLoad(2*time.Second, capacity, capacity)
	assert.Greater(t, q.servedCount, 1900*capacity)
}

func TestWritesThatWaitForTheirScopeAreNoBacklog(t *testing.T) {
	q := newQueueModel()
	q.stuckPerArrival = 3
	q.runLoad(10*time.Second, capacity/2, capacity)
	assert.Zero(t, q.refusedCount)
	assert.False(t, q.getShare().MustPause(minBatchCount))

	// Even if no write passes them.
	q.stuckPerArrival = 0
	q.runLoad(stallTimeout/2, capacity, 0)
	assert.True(t, q.getShare().MustPause(minBatchCount))
	q.runLoad(stallTimeout, capacity, 0)
	assert.False(t, q.getShare().MustPause(minBatchCount))
}

func TestPipelineOfAClientThatConnectsDuringOverloadIsAnOpenLoop(t *testing.T) {
	q := newQueueModel()
	q.isClosedLoop = true
	earlier := q.controller.NewClassifier()
	q.runLoad(2*time.Second, 2*capacity, capacity)
	later := q.controller.NewClassifier()
	later.ObserveRequest(1)
	assert.False(t, later.IsOpenLoop)
	later.ObserveRequest(2)
	earlier.ObserveRequest(2)
	assert.True(t, later.IsOpenLoop)
	assert.False(t, earlier.IsOpenLoop)
}

func TestHeavyOverloadIsLimitedBeforeClientsTimeOut(t *testing.T) {
	q := newQueueModel()
	q.runLoad(4*time.Second, 5*capacity, capacity)
	assert.Less(t, q.maxLatency, 2*time.Second)
}

func TestClassifier(t *testing.T) {
	type read struct {
		requestCount, pendingCount int32
		wasDelayed, isDrained      bool
	}
	single := read{1, 1, false, true}
	for name, test := range map[string]struct {
		reads      []read
		isOpenLoop bool
	}{
		"one request at a time":  {[]read{{0, 0, false, true}, single, single, single}, false},
		"a constant depth":       {[]read{{0, 0, false, true}, {4, 4, false, true}, {1, 4, false, true}}, false},
		"a later batch":          {[]read{single, {100, 100, false, true}, {2, 100, false, true}}, false},
		"a batch in two reads":   {[]read{single, {1, 1, false, false}, {31, 32, false, true}}, false},
		"input after a pause":    {[]read{single, {1, 1, true, true}, {5, 6, false, true}}, false},
		"a request before reply": {[]read{single, single, {1, 2, false, true}, single}, true},
		"growth beyond a batch":  {[]read{{8, 8, false, true}, {3, 11, false, true}}, true},
	} {
		var c Classifier
		for _, r := range test.reads {
			for range r.requestCount {
				c.ObserveRequest(r.pendingCount)
			}
			c.ObserveRead(r.wasDelayed, r.isDrained)
		}
		assert.Equal(t, test.isOpenLoop, c.IsOpenLoop, name)
	}
}
