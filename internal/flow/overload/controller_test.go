package overload

import (
	"fmt"
	"slices"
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

// queueModel is a Queue in front of a leader, which is a FIFO queue of writes followed by a link with a fixed delay.
type queueModel struct {
	controller        Controller
	held              Queue[*modelRequest]
	issuer            Issuer
	recipient         Recipient
	upstream          Upstream
	queue, link       deque.Deque[*modelRequest]
	now, linkDelay    time.Duration
	isClosedLoop      bool
	blockedPerArrival int
	debt              float64
	// commitDelay adds to the latency, but not to the round trip.
	commitDelay time.Duration

	maxLatency                time.Duration
	servedCount, refusedCount int
}

type modelRequest struct {
	Ticket
	sentAt, servedAt   host.Time
	isBlocked, mayPass bool
}

func (r *modelRequest) GetTicket() *Ticket { return &r.Ticket }
func (r *modelRequest) IsAbandoned() bool  { return false }
func (r *modelRequest) MayPassQueue() bool { return r.mayPass }

func newQueueModel() *queueModel {
	q := &queueModel{now: time.Hour, linkDelay: 2 * ms, issuer: Issuer{SpareRate: DefaultSpareRate}}
	q.runLoad(time.Second, capacity/2, capacity)
	return q
}

func (q *queueModel) getShare() *Share { return q.controller.GetShare("") }

func (q *queueModel) sendWrite(isBlocked bool) {
	share, write := q.getShare(), &api.Request{Kind: api.KindWrite}
	if share.MustRefuse(0, !q.isClosedLoop) {
		share.CountRefusal(write, 0)
		q.refusedCount++
		return
	}
	request := &modelRequest{Ticket: share.Admit(q.now, write, 0, !q.isClosedLoop), isBlocked: isBlocked}
	if !q.held.HoldRequest(q.now, request) {
		q.releaseRequest(request, nil)
	}
}

func (q *queueModel) releaseRequest(request *modelRequest, refusal *api.Error) {
	if refusal != nil {
		request.Release(refusal)
		q.refusedCount++
	} else if !request.isBlocked {
		request.sentAt = q.now
		q.recipient.ObserveRequest("")
		q.queue.PushBack(request)
	}
}

func (q *queueModel) runLeader(serviceCount int) {
	for range min(serviceCount, q.queue.Len()) {
		q.queue.Front().servedAt = q.now
		q.link.PushBack(q.queue.PopFront())
	}
	if q.queue.Len() > 0 {
		q.issuer.ObserveLoopDelay(q.now - q.queue.Front().sentAt)
	} else {
		q.issuer.ObserveLoopDelay(0)
	}
	if q.issuer.IsDue(q.now) {
		q.issuer.IssueCredits(q.now, q.debt, slices.Values([]*Recipient{&q.recipient}))
		q.upstream.Credits = q.recipient.TakeCredits()
	}
}

// runLoad resets the counters and runs with the given arrival and service counts per millisecond.
func (q *queueModel) runLoad(duration time.Duration, arrivalCount, serviceCount int) {
	q.maxLatency = 0
	q.servedCount = 0
	q.refusedCount = 0
	q.upstream.RoundTrip = q.linkDelay
	for range duration / ms {
		q.now += ms
		q.held.ReleaseRequests(q.now, q.releaseRequest)
		for range q.blockedPerArrival * arrivalCount {
			q.sendWrite(true)
		}
		for range arrivalCount {
			q.sendWrite(false)
		}
		if serviceCount > 0 {
			q.runLeader(serviceCount)
		}
		for q.link.Len() > 0 && q.now-q.link.Front().servedAt >= q.linkDelay+q.commitDelay {
			request := q.link.PopFront()
			request.Release(nil)
			q.maxLatency = max(q.maxLatency, q.now-request.StartedAt)
			q.servedCount++
		}
		q.controller.Advance(q.now, q.upstream)
	}
}

func TestOverloadKeepsGoodputAndBoundsLatency(t *testing.T) {
	for _, linkDelay := range []time.Duration{2 * ms, 60 * ms, 300 * ms} {
		for _, arrivalCount := range []int{capacity * 3 / 2, 2 * capacity, 5 * capacity} {
			t.Run(fmt.Sprintf("%v_%d", linkDelay, arrivalCount), func(t *testing.T) {
				t.Parallel()
				q := newQueueModel()
				q.linkDelay = linkDelay
				q.runLoad(20*time.Second, arrivalCount, capacity)
				q.runLoad(10*time.Second, arrivalCount, capacity)
				q.runLoad(10*time.Second, arrivalCount, capacity)
				assert.Greater(t, q.servedCount, 9900*capacity)
				assert.Less(t, q.maxLatency, 2*linkDelay+50*ms)
				q.runLoad(3*time.Second, capacity/2, capacity)
				assert.False(t, q.controller.IsShedding())
			})
		}
	}
}

func TestDoubleLoadIsUnderControlWithinTwoSeconds(t *testing.T) {
	q := newQueueModel()
	q.runLoad(2*time.Second, 2*capacity, capacity)
	assert.Equal(t, 2000*capacity-capacity, q.servedCount)
	q.runLoad(time.Second, 2*capacity, capacity)
	assert.Less(t, q.maxLatency, 50*ms)
}

func TestFullMemoryBudgetDoesNotHideOverload(t *testing.T) {
	q := newQueueModel()
	q.controller.MaxBytes = 300 * capacity * bytesPerCost
	q.runLoad(2*time.Second, 2*capacity, capacity)
	q.runLoad(time.Second, 2*capacity, capacity)
	assert.Less(t, q.maxLatency, 50*ms)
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
	assert.Less(t, q.queue.Len(), 250*capacity)
}

func TestClosedLoopFillsALongPath(t *testing.T) {
	q := newQueueModel()
	q.linkDelay = 400 * ms
	q.isClosedLoop = true
	q.runLoad(time.Second, 1, capacity)
	q.runLoad(10*time.Second, capacity, capacity)
	q.runLoad(2*time.Second, capacity, capacity)
	assert.Greater(t, q.servedCount, 1900*capacity)
}

func TestWritesThatWaitForTheirScopeAreNoBacklog(t *testing.T) {
	q := newQueueModel()
	q.blockedPerArrival = 3
	q.runLoad(10*time.Second, capacity/2, capacity)
	assert.Zero(t, q.refusedCount)
	assert.False(t, q.getShare().MustPause(minBatchCount))

	// Even if no write passes them.
	q.blockedPerArrival = 0
	q.runLoad(longDelay/2, capacity, 0)
	assert.True(t, q.getShare().MustPause(minBatchCount))
	q.runLoad(longDelay, capacity, 0)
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

func TestLateInputIsABatchOnlyIfItArrivedAtOnce(t *testing.T) {
	for name, test := range map[string]struct {
		depth         int32
		arrivalDelays []time.Duration
		isOpenLoop    bool
	}{
		"a batch in segments":         {1, []time.Duration{ms, 2 * ms, 3 * ms}, false},
		"a batch during a stall":      {1, []time.Duration{time.Second}, false},
		"a pipeline that is refilled": {100, []time.Duration{200 * ms, 400 * ms}, false},
		"requests without replies":    {1, []time.Duration{200 * ms, 400 * ms}, true},
	} {
		c := Classifier{depth: test.depth}
		for _, delay := range test.arrivalDelays {
			c.ObserveArrival(delay)
		}
		for index := range int32(100) {
			c.ObserveRequest(index + 1)
		}
		assert.Equal(t, test.isOpenLoop, c.IsOpenLoop, name)
	}
}

func TestLateInputRefusesAllOpenLoopsOfItsUserUntilInputIsTimely(t *testing.T) {
	q := newQueueModel()
	share := q.getShare()
	assert.False(t, share.MustRefuse(2*longDelay, false))
	assert.False(t, share.MustRefuse(longDelay, true))
	assert.True(t, share.MustRefuse(longDelay+1, true))
	assert.True(t, share.MustRefuse(0, true))
	assert.False(t, share.MustRefuse(0, false))
	assert.False(t, q.controller.GetShare("other").MustRefuse(0, true))
	assert.False(t, share.MustRefuse(longDelay, true))
	assert.True(t, share.MustRefuse(longDelay+1, true))
	q.runLoad(sampleInterval, 0, capacity)
	assert.False(t, share.MustRefuse(0, true))
}

func TestDebtShrinksTheWindowAndRefusesNoClosedLoop(t *testing.T) {
	q := newQueueModel()
	q.isClosedLoop = true
	q.debt = 0.5
	q.runLoad(time.Second, capacity, capacity)
	assert.Equal(t, MaxServiceTime, q.upstream.Credits.ServiceTime)
	q.debt = 1
	q.runLoad(2*time.Second, capacity, capacity)
	assert.Less(t, q.getShare().window.Load(), int64(5*capacity))
	assert.Zero(t, q.refusedCount)
	q.debt = 0
	q.runLoad(300*ms, capacity, 2*capacity)
	assert.Greater(t, q.upstream.Credits.ServiceTime, MaxServiceTime*9/10)
}

func TestBacklogOfRepeatedLeaderChangesIsNotRefused(t *testing.T) {
	q := newQueueModel()
	for range 5 {
		q.upstream.IsStalled = true
		q.runLoad(400*ms, 90, 0)
		assert.Zero(t, q.refusedCount)
		q.upstream.IsStalled = false
		q.runLoad(time.Second, 90, 110)
		assert.Zero(t, q.refusedCount)
	}
}

func TestSpareRateIsDividedByUserAndThenByStream(t *testing.T) {
	issuer, recipients := Issuer{SpareRate: 1200}, []*Recipient{{}, {}, {}}
	for _, recipient := range recipients {
		recipient.ObserveRequest("everywhere")
	}
	recipients[0].ObserveRequest("local")
	issuer.IssueCredits(0, 0, slices.Values(recipients))
	credits := recipients[0].TakeCredits()
	assert.Equal(t, []UserCredit{{"everywhere", 200}, {"local", 600}}, credits.Users)
	assert.EqualValues(t, 400, credits.getSpareRate("new"))
	assert.Nil(t, recipients[0].TakeCredits())

	for range activeIssueCount {
		recipients[0].ObserveRequest("local")
		issuer.IssueCredits(0, 0, slices.Values(recipients))
	}
	assert.Equal(t, []UserCredit{{"local", 1200}}, recipients[0].TakeCredits().Users)
}

func TestBurstAfterLowLoadIsNotRefusedBelowCapacity(t *testing.T) {
	// One of ten routers has a tenth of the spare rate, and of 90,000 writes/s.
	const arrivalCount = 9
	for _, latency := range []time.Duration{20 * ms, 50 * ms, 100 * ms, 150 * ms, 200 * ms} {
		q := &queueModel{
			now: time.Hour, linkDelay: 2 * ms, commitDelay: latency, issuer: Issuer{SpareRate: DefaultSpareRate / 10},
		}
		q.runLoad(ms, 1, capacity)
		q.runLoad(time.Second, 0, capacity)
		q.runLoad(10*time.Second, arrivalCount, capacity)
		assert.Zero(t, q.refusedCount, latency)
		assert.Less(t, q.maxLatency, 3*latency)
	}
}

func TestSheddingEndsWhenTheCapacityReturns(t *testing.T) {
	const arrivalCount = 10
	for _, latency := range []time.Duration{10 * ms, 25 * ms, 40 * ms, 80 * ms, 150 * ms} {
		for _, reducedCapacity := range []int{2, 5, 7} {
			q := &queueModel{
				now: time.Hour, linkDelay: 2 * ms, commitDelay: latency, issuer: Issuer{SpareRate: DefaultSpareRate / 10},
			}
			q.runLoad(4*time.Second, arrivalCount, reducedCapacity)
			assert.True(t, q.controller.IsShedding())
			q.runLoad(4*time.Second, arrivalCount, reducedCapacity)
			assert.Greater(t, q.servedCount, 4000*reducedCapacity*8/10, "%v, %d", latency, reducedCapacity)
			q.runLoad(2*time.Second, arrivalCount, capacity)
			q.runLoad(2*time.Second, arrivalCount, capacity)
			assert.Zero(t, q.refusedCount, "%v, %d", latency, reducedCapacity)
		}
	}
}

// F464: the pacing ended with the refusals, so the clients that it had kept out returned at once, and timed out again.
func TestConnectionsArePacedForAsLongAsClientsTimeOut(t *testing.T) {
	const timeout = 250 * ms
	var c Controller
	now := time.Hour
	mustPaceAfter := func(delay time.Duration) bool {
		now += delay
		c.Advance(now, Upstream{})
		assert.False(t, c.IsShedding())
		return c.MustPaceConnections()
	}
	abandonRequests := func() {
		for range minAbandonedCount {
			ticket := c.GetShare("").Admit(now, &api.Request{Kind: api.KindWrite}, 0, false)
			ticket.MarkFirstRequest()
			ticket.ObserveInputEnd(now+timeout, 1)
			ticket.Release(nil)
		}
	}
	assert.False(t, mustPaceAfter(0))
	abandonRequests()
	assert.True(t, mustPaceAfter(timeout))
	assert.False(t, mustPaceAfter(2*longDelay), "a process that exits resends nothing")

	abandonRequests()
	assert.True(t, mustPaceAfter(timeout))
	abandonRequests()
	assert.True(t, mustPaceAfter(10*time.Second))
	assert.False(t, mustPaceAfter(time.Minute))
}
