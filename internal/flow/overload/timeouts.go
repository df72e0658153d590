package overload

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/host"
)

const (
	// MaxAge bounds the wait for TrySubmit. It answers before the 5 s socket timeout of stock clients.
	MaxAge = 4500 * time.Millisecond
	// MinClientTimeout is the age below which the end of a request's connection is no timeout.
	MinClientTimeout = 50 * time.Millisecond
	// In a mass abandonment, minAbandonedCount connections abandon one part in abandonedDivisor of their user's backlog
	// within longDelay.
	minAbandonedCount, abandonedDivisor = 16, 8
	// The wait in the server and that in the cluster each get one part in timeoutDivisor of the clients' timeout.
	timeoutDivisor = 4
	// The age limit doubles in each ageLimitDoublingTime in which no clients are timing out.
	ageLimitDoublingTime = 4 * time.Second
)

// timeoutEstimate derives a user's age limit from the requests that its clients abandon. No protocol carries a timeout,
// but a pool closes the connection when one ends. A fixed limit would either refuse clients that are willing to wait,
// or leave those with a shorter timeout to resend forever.
//
// A process that exits closes its connections too. Only the cycle that a limit must end tells the two apart: a pool
// dials again, and abandons the resend as well. So only resends set the limit.
type timeoutEstimate struct {
	// ageLimit was set at limitedAt, and is 0 if the limit is MaxAge.
	ageLimit  time.Duration
	limitedAt host.Time
	// abandonedAt is the host.Time of the last mass abandonment, or 0. Any goroutine may read it.
	abandonedAt       atomic.Int64
	requests, resends abandonmentCounter
}

// abandonmentCounter describes the requests that connectionCount connections have abandoned since periodStart.
type abandonmentCounter struct {
	periodStart     host.Time
	connectionCount int
	cost            int64
	maxAge          time.Duration
}

// addConnection returns the highest age of the mass abandonment that the connection completes, and otherwise 0.
func (c *abandonmentCounter) addConnection(now host.Time, oldest *Ticket, pendingCount int32) time.Duration {
	if c.connectionCount == 0 || now-c.periodStart > longDelay {
		*c = abandonmentCounter{periodStart: now}
	}
	c.connectionCount++
	c.cost += oldest.cost * int64(pendingCount)
	c.maxAge = max(c.maxAge, now-oldest.StartedAt)
	if c.connectionCount < minAbandonedCount || c.cost < oldest.Share.backlog.Load()/abandonedDivisor {
		return 0
	}
	c.connectionCount = 0
	return c.maxAge
}

// MarkFirstRequest follows the Admit of a connection's first request. Directly after a mass abandonment, that counts as
// a resend.
func (t *Ticket) MarkFirstRequest() { t.isResend = t.Share.timeouts.followsAbandonment(t.StartedAt) }

// ObserveInputEnd follows the end of a connection's input at endedAt. The connection has pendingCount unanswered
// requests, of which this is the oldest.
func (t *Ticket) ObserveInputEnd(endedAt host.Time, pendingCount int32) {
	if endedAt-t.StartedAt < MinClientTimeout {
		return
	}
	e := &t.Share.timeouts
	if e.requests.addConnection(endedAt, t, pendingCount) != 0 {
		e.abandonedAt.Store(int64(endedAt))
	}
	if !t.isResend {
		return
	}
	if timeout := e.resends.addConnection(endedAt, t, pendingCount); timeout != 0 {
		e.ageLimit = min(e.getAgeLimit(endedAt), max(timeout/timeoutDivisor, MinClientTimeout/2))
		e.limitedAt = endedAt
	}
}

// IsUserTimingOut reports whether the request has waited through a mass abandonment of its user, or that user's age
// limit was below MaxAge at its last use.
func (t *Ticket) IsUserTimingOut() bool {
	if t.Share == nil {
		return false
	}
	e := &t.Share.timeouts
	return e.ageLimit != 0 || int64(t.StartedAt) < e.abandonedAt.Load()
}

// isActive reports whether the user has an age limit, or its clients are due to resend after a mass abandonment.
func (e *timeoutEstimate) isActive(now host.Time) bool {
	return e.getAgeLimit(now) < MaxAge || e.followsAbandonment(now)
}

func (e *timeoutEstimate) followsAbandonment(now host.Time) bool {
	abandonedAt := host.Time(e.abandonedAt.Load())
	return abandonedAt != 0 && now-abandonedAt <= longDelay
}

func (e *timeoutEstimate) getAgeLimit(now host.Time) time.Duration {
	if e.ageLimit == 0 {
		return MaxAge
	}
	ageLimit := float64(e.ageLimit) * math.Exp2(float64(now-e.limitedAt)/float64(ageLimitDoublingTime))
	if ageLimit >= float64(MaxAge) {
		e.ageLimit = 0
		return MaxAge
	}
	return time.Duration(ageLimit)
}
