package pacing

import (
	"maps"
	"time"

	"github.com/tervola/quorate/internal/host"
)

// maxUserCount is the size from which a UserRates forgets its idle users.
const maxUserCount = 1024

// UserRates limits each user's work to a rate. Unlike a rate.Limiter, it charges work of any size, after it is done.
type UserRates struct {
	amountPerSecond int
	burst           time.Duration
	// usedUntil is when each user's work so far would have ended at amountPerSecond.
	usedUntil map[string]host.Time
}

// NewUserRates lets each user be burst ahead of amountPerSecond.
func NewUserRates(amountPerSecond int, burst time.Duration) UserRates {
	return UserRates{amountPerSecond, burst, map[string]host.Time{}}
}

// ChargeUser records an amount of work.
func (r UserRates) ChargeUser(now host.Time, user string, amount int) {
	if len(r.usedUntil) >= maxUserCount {
		maps.DeleteFunc(r.usedUntil, func(_ string, usedUntil host.Time) bool { return usedUntil < now })
	}
	r.usedUntil[user] = max(r.usedUntil[user], now) + time.Duration(amount)*time.Second/time.Duration(r.amountPerSecond)
}

// IsExceeded reports whether user must start no further work yet.
func (r UserRates) IsExceeded(now host.Time, user string) bool {
	return r.usedUntil[user] > now+r.burst
}
