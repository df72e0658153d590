package overload

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// Share is one user's part of a Controller. It has its own window, so a user is never paused, held or refused for the
// requests of another. A bound on memory applies to a user only once that user holds an equal part of it.
//
// Its exported methods are safe on any goroutine; the others belong to the server's loop.
type Share struct {
	controller *Controller
	user       string
	// openBacklog is the open loops' part of backlog.
	backlog, openBacklog atomic.Int64
	// window bounds submittedCost, which sums the user's tickets in Controller.submitted.
	window        atomic.Int64
	submittedCost int64
	// These are sums since the last sample. refusedCost was not admitted, and servedCost has retired without a refusal.
	refusedCost atomic.Int64
	servedCost  int64
	// rate is the cost that is served per second, as of the samples in which any is. lastRate covers only the last one.
	rate, lastRate float64
	// unservedDuration sums the samples since then in which a leader has had requests. wasSilent says that it has answered no
	// probe in one of them either.
	unservedDuration time.Duration
	wasSilent        bool
	// spareLimit, unless it is 0, bounds the spare rate of the Credits.
	spareLimit float64
	shedder    shedder
	isShedding atomic.Bool
	timeouts   timeoutEstimate
	// ageLimit is the time.Duration of timeouts at the last sample.
	ageLimit atomic.Int64
	// isInputLate says that the last open loop of this sample that has waited to be read did so for longDelay. It applies
	// to those that never wait too, such as a new connection with a resent backlog, which would delay the others further.
	isInputLate atomic.Bool
	// refusesUntil is longDelay after the last refusal for overload.
	refusesUntil host.Time
}

// Ticket is a request's part of the backlog. It must not be copied between TrySubmit and Release.
type Ticket struct {
	// Share is nil for a request of the server itself.
	Share     *Share
	StartedAt host.Time

	// cost is 0 for a request that is not counted.
	cost                           int64
	isWrite, isOpenLoop, isRetired bool
	// isResend is set by MarkFirstRequest.
	isResend bool
	// number is the order of submission, or 0 before it.
	number         int64
	previous, next *Ticket
	// sizeCost is the part of cost that is due to the size.
	sizeCost int32
}

// IsCounted reports whether the ticket comes from Admit.
func (t *Ticket) IsCounted() bool { return t.cost != 0 }

// GetShare returns the share of an authenticated user.
func (c *Controller) GetShare(user string) *Share {
	share, exists := c.shares.Load(user)
	if !exists {
		created := &Share{controller: c, user: user}
		created.updateWindow(new(Upstream))
		created.ageLimit.Store(int64(MaxAge))
		share, _ = c.shares.LoadOrStore(user, created)
	}
	return share.(*Share)
}

func (s *Share) updateWindow(upstream *Upstream) {
	credits := cmp.Or(upstream.Credits, initialCredits)
	spareRate := float64(credits.getSpareRate(s.user))
	if s.spareLimit >= spareRate {
		s.spareLimit = 0
	}
	rate := s.getRecentRate()
	if upstream.HasOutage {
		rate = 0 // A request in the window delays the replies of its connection for MaxAge.
	}
	credit := (rate + cmp.Or(s.spareLimit, spareRate)) * credits.ServiceTime.Seconds()
	// A queue on the way to the leader raises the round trip too, so its part is bounded.
	inTransit := s.rate * min(upstream.RoundTrip, longDelay).Seconds()
	s.window.Store(int64(credit*cmp.Or(s.shedder.windowScale, 1)+inTransit) + minWindow)
}

// getRecentRate follows a rise at once. The mean alone would limit a burst after low load, which then looks like
// overload.
func (s *Share) getRecentRate() float64 { return max(s.rate, s.lastRate) }

// getLongBacklog returns what is served in longDelay, and at least a window. It stays within reach of the memory limit.
func (s *Share) getLongBacklog() int64 {
	c := s.controller
	return min(max(int64(s.getRecentRate()*longDelay.Seconds()), s.window.Load()), c.getPart(c.getMaxBacklog())/2)
}

func (s *Share) takeSample(now host.Time) {
	c := s.controller
	// The spare rate alone allows up to 8 MB in flight. A backlog that left at once would take a slow link so long that
	// scopes time out and replicas leave the live stream. See journal/bugs/f252-slow-recovery-from-a-backlog.md.
	s.spareLimit *= spareGrowthFactor
	if c.wasStalled || (c.isBusy && now-c.sampledAt > longDelay) {
		s.spareLimit = s.rate / 2
	}
	rate := s.updateRate(now - c.sampledAt)
	s.isInputLate.Store(false)
	refusedCost := s.refusedCost.Swap(0)
	if refusedCost > 0 {
		s.refusesUntil = now + longDelay
	}
	if c.upstream.HasOutage {
		s.timeouts.limitedAt = now // The refusals alone keep the clients from timing out, so the limit must not grow.
	}
	s.ageLimit.Store(int64(s.timeouts.getAgeLimit(now)))
	s.shedder.observeSample(&sample{
		end: now, servedCost: s.servedCost, refusedCost: refusedCost, rate: rate, meanRate: s.rate,
		openBacklog: s.openBacklog.Load(), longBacklog: s.getLongBacklog(),
		wasStalled: c.wasStalled,
	})
	s.servedCost = 0
	s.isShedding.Store(s.shedder.isActive())
}

// updateRate returns the rate of a sample of that duration. Behind a slow link, the leader is silent until a batch has
// arrived, and then answers all of it. Measured in one sample, each batch would raise the window, and so the size of the next.
func (s *Share) updateRate(duration time.Duration) float64 {
	c := s.controller
	if s.servedCost <= 0 && s.submittedCost > 0 && !c.wasConnecting {
		s.unservedDuration += duration
		s.wasSilent = s.wasSilent || c.wasStalled
		return 0
	}
	if s.wasSilent {
		duration += s.unservedDuration
	}
	s.unservedDuration, s.wasSilent = 0, false
	// A failover takes a different part of each gateway's samples, and the rates divide a busy leader between the gateways.
	if s.servedCost <= 0 || c.wasConnecting {
		return 0
	}
	s.lastRate = float64(s.servedCost) / duration.Seconds()
	s.rate += rateWeight * (s.lastRate - s.rate)
	return s.lastRate
}

// getPart returns a user's part of limit.
func (c *Controller) getPart(limit int64) int64 {
	return max(limit/max(c.activeShareCount.Load(), 1), 1)
}

func (s *Share) exceedsBacklog(limit int64) bool {
	return s.controller.GetBacklog() >= limit && s.backlog.Load() >= s.controller.getPart(limit)
}

// countBacklog adds the ticket to the backlog if sign is 1, and removes it if sign is -1.
func (t *Ticket) countBacklog(sign int64) {
	s, cost := t.Share, sign*t.cost
	if t.sizeCost > 0 {
		s.controller.sizeBacklog.Add(sign * int64(t.sizeCost))
	}
	s.controller.backlog.Add(cost)
	if t.isOpenLoop {
		s.openBacklog.Add(cost)
	}
	switch s.backlog.Add(cost) {
	case cost:
		s.controller.activeShareCount.Add(1)
	case 0:
		s.controller.activeShareCount.Add(-1)
	}
}

func computeCost(request *api.Request, size int) int64 {
	return int64(1 + size/bytesPerCost + len(request.Operations)/operationsPerCost)
}

// MustRefuse reports whether the next request must be refused. inputDelay is how long it has waited in its socket
// because the server had no time to read it. The decision needs nothing of the request, so it can precede all work.
//
// The backlog shows that the cluster is the bottleneck, and inputDelay that this server is. Refusing late input is much
// faster than serving it, so inputDelay settles at its limit, and all remaining CPU time goes to admitted requests.
func (s *Share) MustRefuse(inputDelay time.Duration, isOpenLoop bool) bool {
	if inputDelay > time.Duration(s.ageLimit.Load()) || s.exceedsMemoryLimit(isOpenLoop) {
		return true
	}
	if isLate := inputDelay > longDelay; isOpenLoop && inputDelay > 0 && isLate != s.isInputLate.Load() {
		s.isInputLate.Store(isLate)
	}
	isWindowExceeded := s.isShedding.Load() && s.backlog.Load() >= s.window.Load()
	return isOpenLoop && (s.isInputLate.Load() || isWindowExceeded)
}

// exceedsMemoryLimit counts only the size of large requests against a closed loop. Pauses bound its number of requests, but
// each connection may have one of any size.
func (s *Share) exceedsMemoryLimit(isOpenLoop bool) bool {
	c := s.controller
	if c.isMemoryExhausted.Load() {
		return s.exceedsBacklog(exhaustedMemoryBacklog)
	}
	return s.exceedsBacklog(c.getMaxBacklog()) && (isOpenLoop || c.sizeBacklog.Load() >= c.getMaxBacklog())
}

// CountRefusal follows a MustRefuse that has returned true, for a request of size bytes.
func (s *Share) CountRefusal(request *api.Request, size int) {
	s.refusedCost.Add(computeCost(request, size))
}

// Admit adds a request of size bytes that has arrived at arrivedAt to the backlog.
func (s *Share) Admit(arrivedAt host.Time, request *api.Request, size int, isOpenLoop bool) Ticket {
	ticket := Ticket{
		Share: s, StartedAt: arrivedAt, cost: computeCost(request, size), isWrite: request.Kind == api.KindWrite,
		isOpenLoop: isOpenLoop, sizeCost: int32(size / bytesPerCost),
	}
	ticket.countBacklog(1)
	return ticket
}

// MustPause reports whether a closed loop with pendingCount unanswered requests should wait before its next one.
// A deep one leaves half of the window to the user's other clients. A shallow one waits only if memory requires it,
// because waiting hides an open loop from its Classifier.
func (s *Share) MustPause(pendingCount int32) bool {
	if pendingCount < minBatchCount {
		return pendingCount > 0 && s.exceedsBacklog(maxShallowBacklog)
	}
	backlog := s.backlog.Load()
	if s.isShedding.Load() {
		backlog -= s.openBacklog.Load() // Open loops then fill the window at all times.
	}
	return backlog >= s.window.Load()/2 || s.exceedsBacklog(maxDeepBacklog)
}

// TrySubmit reports whether the request may go to the cluster now. If not, it and its user's later ones must wait.
func (t *Ticket) TrySubmit(now host.Time) bool {
	if !t.IsCounted() {
		return true
	}
	s := t.Share
	window := s.window.Load()
	// What has been sent cannot be dropped when its client leaves.
	if ageLimit := s.timeouts.getAgeLimit(now); ageLimit < MaxAge {
		window = min(window, int64(s.rate*ageLimit.Seconds())+minWindow*t.cost)
	}
	if s.submittedCost >= window {
		return false
	}
	s.submittedCost += t.cost
	s.controller.submitted.pushBack(t)
	if t.isWrite {
		s.controller.hasProgress = s.controller.hasProgress || s.controller.pendingWriteCount == 0
		s.controller.pendingWriteCount++
	}
	return true
}

// isTooOld reports whether the client of a request that has waited would probably time out before the reply.
func (t *Ticket) isTooOld(now host.Time) bool {
	return t.IsCounted() && now-t.StartedAt > t.Share.timeouts.getAgeLimit(now)
}

// exceedsLongBacklog reports whether the request has waited for longDelay, in a backlog that takes longer than that. The
// backlog of a closed loop is seldom as long.
func (t *Ticket) exceedsLongBacklog(now host.Time) bool {
	return t.IsCounted() && now-t.StartedAt > longDelay && t.Share.backlog.Load() > t.Share.getLongBacklog()
}

// isShed reports whether the request is part of the backlog at which shedding began.
func (t *Ticket) isShed() bool {
	return t.isOpenLoop && t.Share.shedder.isActive() && t.StartedAt <= t.Share.shedder.startedAt
}

// Retire removes a submitted request from the backlog, because it waits for something other than its turn.
// It may be repeated.
func (t *Ticket) Retire() {
	if !t.IsCounted() || t.isRetired {
		return
	}
	t.isRetired = true
	t.countBacklog(-1)
	if s := t.Share; t.number != 0 {
		s.controller.submitted.remove(t)
		s.submittedCost -= t.cost
		s.servedCost += t.cost
	}
}

// Release follows the answer to a request. err is nil for a success.
func (t *Ticket) Release(err *api.Error) {
	s := t.Share
	if err != nil && err.Code == api.CodeRefused && !t.isRetired && t.number != 0 {
		s.servedCost -= t.cost
	}
	t.Retire()
	if !t.isWrite || t.number == 0 {
		return
	}
	c := s.controller
	c.pendingWriteCount--
	// Other errors skip part of the commit path.
	if err == nil || err.Code == api.CodeConflict {
		c.frontier = max(c.frontier, t.number)
		c.hasProgress = true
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
	t.number = l.lastNumber
	t.previous = l.last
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
	t.previous = nil
	t.next = nil
}
