package commit

import (
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// A condition that fails on a pending write is a CONFLICT only once that write commits. The request logs no write that
// could abort, so it has a timer of its own.

// conflictScanInterval bounds how often the list of those timers is scanned.
const conflictScanInterval = 10 * time.Millisecond

var errConflictTimeout = api.Errorf(api.CodeRefused,
	"a condition fails on an earlier write, which has neither committed nor aborted within this write's scope timeout")

type conflictTimers struct {
	timers []conflictTimer
	// scanAt is meaningless while timers is empty.
	scanAt host.Time
}

type conflictTimer struct {
	waiter   *Transaction
	deadline host.Time
}

// IsBlocked reports whether the transaction waits for another one.
func (t *Transaction) IsBlocked() bool { return t.blockerCount > 0 }

// AddConflict is AddRead for a write whose condition has failed. It refuses the write at deadline.
func (t *Tracker) AddConflict(caller Caller, response *api.Response, dependencies []*Transaction, deadline host.Time) {
	waiter, c := t.addWaiter(caller, response, dependencies), &t.conflicts
	if waiter == nil {
		return
	}
	if len(c.timers) == 0 || deadline < c.scanAt {
		c.scanAt = deadline
	}
	if len(c.timers) == cap(c.timers) {
		c.timers = slices.DeleteFunc(c.timers, func(timer conflictTimer) bool { return timer.waiter.isAnswered })
		c.timers = slices.Grow(c.timers, len(c.timers))
	}
	c.timers = append(c.timers, conflictTimer{waiter, deadline})
}

// expireConflicts relies on the leader's ticks, which continue while any request waits.
func (t *Tracker) expireConflicts() {
	c := &t.conflicts
	if len(c.timers) == 0 || t.now < c.scanAt {
		return
	}
	c.scanAt = math.MaxInt64
	c.timers = slices.DeleteFunc(c.timers, func(timer conflictTimer) bool {
		switch {
		case timer.waiter.isAnswered:
		case t.now < timer.deadline:
			c.scanAt = min(c.scanAt, max(timer.deadline, t.now+conflictScanInterval))
		default:
			t.host.CountEvent("conflict_timeout")
			t.startResponse(timer.waiter).Error = errConflictTimeout
		}
		return timer.waiter.isAnswered
	})
}
