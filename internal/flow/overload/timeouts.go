package overload

import (
	"math"
	"time"

	"github.com/tervola/quorate/internal/host"
)

const (
	// MaxAge bounds the wait for TrySubmit. It answers before the 5 s socket timeout of stock clients.
	MaxAge = 4500 * time.Millisecond
	// A user's clients are timing out once, within timeoutPeriod, minAbandonedCount connections have abandoned one
	// part in abandonedDivisor of that user's backlog.
	timeoutPeriod                       = time.Second
	minAbandonedCount, abandonedDivisor = 16, 8
	// The wait in the server and that in the cluster each get one part in timeoutDivisor of the clients' timeout.
	timeoutDivisor = 4
	// The age limit doubles in each ageLimitDoublingTime in which no clients are timing out.
	ageLimitDoublingTime = 4 * time.Second
)

// timeoutEstimate derives a user's age limit from the requests that its clients abandon. No protocol carries a timeout,
// but a pool closes the connection when one ends. A fixed limit would either refuse clients that are willing to wait,
// or leave those with a shorter timeout to resend forever.
type timeoutEstimate struct {
	// ageLimit was set at limitedAt, and is 0 if the limit is MaxAge.
	ageLimit  time.Duration
	limitedAt host.Time
	// The remaining fields describe the requests that connectionCount connections have abandoned since periodStart.
	periodStart     host.Time
	connectionCount int
	abandonedCost   int64
	maxAge          time.Duration
}

// ObserveTimeout follows the end of a connection with pendingCount unanswered requests, of which this is the oldest.
func (t *Ticket) ObserveTimeout(now host.Time, pendingCount int32) {
	s, e := t.Share, &t.Share.timeouts
	if now-e.periodStart > timeoutPeriod {
		e.periodStart, e.connectionCount, e.abandonedCost, e.maxAge = now, 0, 0, 0
	}
	e.connectionCount++
	e.abandonedCost += t.cost * int64(pendingCount)
	e.maxAge = max(e.maxAge, now-t.StartedAt)
	if e.connectionCount >= minAbandonedCount && e.abandonedCost >= s.backlog.Load()/abandonedDivisor {
		ageLimit := min(e.getAgeLimit(now), max(e.maxAge/timeoutDivisor, minTargetLatency))
		*e = timeoutEstimate{ageLimit: ageLimit, limitedAt: now, periodStart: now}
	}
}

// IsUserTimingOut reports whether the age limit of the request's user was below MaxAge at its last use.
func (t *Ticket) IsUserTimingOut() bool { return t.Share != nil && t.Share.timeouts.ageLimit != 0 }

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
