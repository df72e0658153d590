package overload

import (
	"sync/atomic"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// Share is one user's part of a Controller. Each bound on the backlog applies to a user only once that user holds an
// equal part of it, so a user with few requests is never paused, held or refused for those of another.
//
// Admit and MustPause are safe on any goroutine; the other methods belong to the server's loop.
type Share struct {
	controller *Controller
	backlog    atomic.Int64
	// submittedCost sums the user's tickets in Controller.submitted that count toward the window.
	submittedCost int64
	timeouts      timeoutEstimate
}

// Ticket is a request's part of the backlog. It must not be copied between TrySubmit and Release.
type Ticket struct {
	// Share is nil for a request of the server itself.
	Share     *Share
	StartedAt host.Time

	// cost is 0 for a request that is not counted.
	cost                             int64
	isWrite, isClosedLoop, isRetired bool
	// isResend is set by MarkFirstRequest.
	isResend bool
	// number is the order of submission, or 0 before it. windowCost is the ticket's part of Share.submittedCost.
	number, windowCost int64
	previous, next     *Ticket
}

// IsCounted reports whether the ticket comes from Admit.
func (t *Ticket) IsCounted() bool { return t.cost != 0 }

// GetShare returns the share of an authenticated user.
func (c *Controller) GetShare(user string) *Share {
	share, exists := c.shares.Load(user)
	if !exists {
		share, _ = c.shares.LoadOrStore(user, &Share{controller: c})
	}
	return share.(*Share)
}

// getPart returns a user's part of limit.
func (c *Controller) getPart(limit int64) int64 {
	return max(limit/max(c.activeShareCount.Load(), 1), 1)
}

func (s *Share) exceedsBacklog(limit int64) bool {
	return s.controller.GetBacklog() >= limit && s.backlog.Load() >= s.controller.getPart(limit)
}

func (s *Share) addBacklog(cost int64) {
	switch s.backlog.Add(cost) {
	case cost:
		s.controller.activeShareCount.Add(1)
	case 0:
		s.controller.activeShareCount.Add(-1)
	}
}

// Admit counts a request of size bytes, or reports that it must be refused.
func (s *Share) Admit(now host.Time, size int, isWrite, isOpenLoop bool) (ticket Ticket, isAdmitted bool) {
	c, cost := s.controller, int64(1+size/bytesPerCost)
	if isOpenLoop {
		limit := c.admissionLimit.Load()
		if limit != 0 && s.exceedsBacklog(limit) {
			c.refusedCost.Add(cost)
			return Ticket{Share: s, StartedAt: now}, false
		}
		c.openCost.Add(cost)
	}
	if isWrite {
		c.pendingWriteCount.Add(1)
	}
	c.startedCost.Add(cost)
	s.addBacklog(cost)
	return Ticket{Share: s, StartedAt: now, cost: cost, isWrite: isWrite, isClosedLoop: !isOpenLoop}, true
}

// MustPause reports whether a closed loop with pendingCount unanswered requests should wait before its next one.
// A shallow one waits only if memory requires it, because waiting hides an open loop from its Classifier.
func (s *Share) MustPause(pendingCount int32) bool {
	if pendingCount < minBatchCount {
		return pendingCount > 0 && s.exceedsBacklog(maxShallowBacklog)
	}
	return s.exceedsBacklog(min(s.controller.getSaturation(), maxDeepBacklog))
}

// TrySubmit reports whether the request may go to the cluster now. If not, it and its user's later ones must wait.
// Clients that send one request at a time are never paused, and enough of them would outlast their scopes' timeouts.
func (t *Ticket) TrySubmit(now host.Time) bool {
	if !t.IsCounted() {
		return true
	}
	s, c := t.Share, t.Share.controller
	ageLimit := s.timeouts.getAgeLimit(now)
	isTimingOut := ageLimit < MaxAge
	if t.isClosedLoop || isTimingOut {
		window, isUnbounded := submitFactor*c.getSaturation(), c.isStalled
		if isTimingOut {
			// What has been sent cannot be dropped when its client leaves.
			window, isUnbounded = min(window, c.getWindow(ageLimit)), c.isWaitingForScopes
		}
		if !isUnbounded && c.submittedCost >= window && s.submittedCost >= c.getPart(window) {
			return false
		}
		t.windowCost = t.cost
		s.submittedCost += t.cost
		c.submittedCost += t.cost
	}
	c.submitted.pushBack(t)
	return true
}

// IsTooOld reports whether the request's client would probably time out before the reply. It is for a request that
// has waited for TrySubmit.
func (t *Ticket) IsTooOld(now host.Time) bool {
	return t.IsCounted() && now-t.StartedAt > t.Share.timeouts.getAgeLimit(now)
}

// Retire removes a submitted request from the backlog, because it waits for something other than its turn.
// It may be repeated.
func (t *Ticket) Retire() {
	if !t.IsCounted() || t.isRetired {
		return
	}
	s, c := t.Share, t.Share.controller
	t.isRetired = true
	if t.number != 0 {
		c.submitted.remove(t)
	}
	s.submittedCost -= t.windowCost
	c.submittedCost -= t.windowCost
	c.retiredCost.Add(t.cost)
	s.addBacklog(-t.cost)
}

// Release follows the answer to a counted request. err is nil for a success.
func (t *Ticket) Release(err *api.Error) {
	c := t.Share.controller
	switch {
	case err == nil || t.isRetired:
	case t.number == 0 || err.IsOverload():
		c.overflowCost += t.cost
	case err.Code == api.CodeRefused:
		c.rejectedCost += t.cost
	}
	t.Retire()
	if !t.isWrite {
		return
	}
	c.pendingWriteCount.Add(-1)
	// Other errors skip part of the commit path.
	if err == nil || err.Code == api.CodeConflict {
		c.frontier = max(c.frontier, t.number)
		c.newestStart = max(c.newestStart, t.StartedAt)
	}
}

// ticketList is a FIFO queue that is linked through its tickets, so that none costs an allocation.
type ticketList struct {
	first, last *Ticket
	count       int
	lastNumber  int64
}

func (l *ticketList) pushBack(t *Ticket) {
	l.count++
	l.lastNumber++
	t.number, t.previous = l.lastNumber, l.last
	if l.last == nil {
		l.first = t
	} else {
		l.last.next = t
	}
	l.last = t
}

func (l *ticketList) remove(t *Ticket) {
	l.count--
	if t.previous == nil {
		l.first = t.next
	} else {
		t.previous.next = t.next
	}
	if t.next == nil {
		l.last = t.previous
	} else {
		t.next.previous = t.previous
	}
	t.previous, t.next = nil, nil
}
