package pacing

import (
	"maps"
	"time"

	"github.com/tervola/quorate/internal/host"
)

// maxUserCount is the size from which a UserRates forgets its idle users.
const maxUserCount = 1024

// UserRates limits each user's work to a rate.
type UserRates struct {
	amountPerSecond int
	burst           time.Duration
	limiters        map[string]Limiter
}

// NewUserRates lets each user be burst ahead of amountPerSecond.
func NewUserRates(amountPerSecond int, burst time.Duration) UserRates {
	return UserRates{amountPerSecond, burst, map[string]Limiter{}}
}

// ChargeUser records an amount of work.
func (r UserRates) ChargeUser(now host.Time, user string, amount int) {
	if len(r.limiters) >= maxUserCount {
		maps.DeleteFunc(r.limiters, func(_ string, limiter Limiter) bool { return limiter.IsAllowed(now - r.burst) })
	}
	limiter := r.limiters[user]
	limiter.Charge(now, time.Duration(amount)*time.Second/time.Duration(r.amountPerSecond), r.burst)
	r.limiters[user] = limiter
}

// IsExceeded reports whether user must start no further work yet.
func (r UserRates) IsExceeded(now host.Time, user string) bool {
	return !r.limiters[user].IsAllowed(now)
}
