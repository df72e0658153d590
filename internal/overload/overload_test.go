package overload

import (
	"testing"
	"time"

	"github.com/gammazero/deque"
	"github.com/stretchr/testify/assert"
)

const (
	ms = time.Millisecond
	// capacity is in items per millisecond.
	capacity       = 10
	minQueueLength = 20 * capacity
)

// queueModel is a FIFO queue whose items also pass a link with a fixed delay.
type queueModel struct {
	detector                  Detector
	arrivals                  deque.Deque[time.Duration]
	now, linkDelay, maxDelay  time.Duration
	servedCount, refusedCount int
}

// runLoad resets the counters and runs with the given arrival and service counts per millisecond.
func (q *queueModel) runLoad(duration time.Duration, arrivalCount, serviceCount int) {
	q.maxDelay, q.servedCount, q.refusedCount = 0, 0, 0
	for range duration / ms {
		q.now += ms
		for range arrivalCount {
			if q.arrivals.Len() >= minQueueLength && q.detector.IsExcessive(q.now) {
				q.refusedCount++
			} else {
				q.arrivals.PushBack(q.now)
			}
		}
		for range min(serviceCount, q.arrivals.Len()) {
			delay := q.now - q.arrivals.PopFront() + q.linkDelay
			q.detector.ObserveDelay(q.now, delay)
			q.maxDelay, q.servedCount = max(q.maxDelay, delay), q.servedCount+1
		}
	}
}

func TestDoubleLoadKeepsGoodputAndBoundsDelay(t *testing.T) {
	var q queueModel
	q.runLoad(time.Second, capacity/2, capacity)
	q.runLoad(1300*ms, 2*capacity, capacity)
	assert.Positive(t, q.refusedCount)
	q.runLoad(2*time.Second, 2*capacity, capacity)
	q.runLoad(10*time.Second, 2*capacity, capacity)
	assert.Equal(t, 10_000*capacity, q.servedCount)
	assert.Less(t, q.maxDelay, 3*targetDelay)
	q.runLoad(time.Second, capacity/2, capacity)
	q.runLoad(time.Second, capacity/2, capacity)
	assert.Zero(t, q.refusedCount)
}

func TestBacklogAfterStallIsNotRefused(t *testing.T) {
	var q queueModel
	q.runLoad(time.Second, capacity-1, capacity)
	q.runLoad(time.Second, capacity-1, 0)
	q.runLoad(15*time.Second, capacity-1, capacity)
	assert.Zero(t, q.refusedCount)
}

func TestUnevenServiceStillBoundsDelay(t *testing.T) {
	var q queueModel
	for range 20 {
		q.runLoad(400*ms, 2*capacity, 0)
		q.runLoad(400*ms, 2*capacity, 5*capacity/2)
	}
	assert.Less(t, q.maxDelay, time.Second)
}

func TestShortBurstIsNotRefused(t *testing.T) {
	var q queueModel
	q.runLoad(250*ms, 2*capacity, capacity)
	q.runLoad(5*time.Second, capacity/2, capacity)
	assert.Zero(t, q.refusedCount)
}

func TestSlowLinkIsNoOverload(t *testing.T) {
	var q queueModel
	q.runLoad(time.Second, capacity/2, capacity)
	q.linkDelay = 600 * ms
	for range 50 {
		q.runLoad(100*ms, capacity/2, capacity)
		assert.False(t, q.detector.IsExcessive(q.now))
	}
}
