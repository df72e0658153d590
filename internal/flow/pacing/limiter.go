package pacing

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

// Limiter limits a rate inside a state machine, by the host's clock and in integers. Work is
// charged after it is done, so neither its size nor the rate has to be known before. The zero value allows work.
type Limiter struct {
	// NextAllowedAt is the earliest time for more work.
	NextAllowedAt host.Time
}

// IsAllowed reports whether work may start at now.
func (l Limiter) IsAllowed(now host.Time) bool { return now >= l.NextAllowedAt }

// Charge records work that takes cost at the permitted rate. Up to burst of the idle time before now offsets it.
func (l *Limiter) Charge(now host.Time, cost, burst time.Duration) {
	l.NextAllowedAt = max(l.NextAllowedAt, now-burst) + cost
}
