// Package overload decides which requests a server refuses, and which wait, when they arrive faster than the cluster
// answers them. The measurements behind it are in journal/overload.md.
//
// A closed loop sends a request only when it gets a reply, so waiting slows it, and a refusal only makes it spin. An
// open loop ignores replies, so its backlog grows until some of it is refused. A Classifier tells the two apart for each
// connection, and a Controller watches the backlog of all connections:
//
//   - While the backlog is long, closed-loop connections are not read, and their requests wait, for up to MaxAge.
//   - A pool that times out, closes and resends is a closed loop that waiting does not slow. Once a user's clients do
//     that, its requests wait only for a part of their timeout, in the server and in the cluster.
//   - When open-loop requests alone have outrun the replies for most of a second, the controller sheds: it refuses them
//     whenever the backlog exceeds what the cluster answers within a short target latency. A burst or a stall, whose
//     backlog stops growing, does not start this.
//
// The controller sees only requests and replies, so it covers every bottleneck: the leader, the disks and the links.
package overload

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/host"
)

// Every amount is a cost: 1 for each request, plus 1 for each bytesPerCost of its size.
const (
	bytesPerCost = 2 << 10
	// windowLength is the time between two estimates of the service rate, and rateWeight that of the newest.
	windowLength = 100 * time.Millisecond
	rateWeight   = 0.25
	// The saturation is the backlog at which deep closed loops are paused: saturationDelay of service, or
	// saturationRoundTrips on a long path, and at least minSaturation. The cluster gets submitFactor times as much.
	saturationDelay      = 100 * time.Millisecond
	saturationRoundTrips = 3
	minSaturation        = 1024
	submitFactor         = 2
	// minWindow lets the window of a user whose clients time out grow from nothing.
	minWindow = 16
	// Whatever the saturation, memory requires a pause from these backlogs on.
	maxDeepBacklog, maxShallowBacklog = 16 << 10, 32 << 10
	// From longBacklog on, a delay is probably the server's own doing.
	longBacklog = 4096
	// With suspectDelay of backlog, clients may be timing out.
	suspectDelay = time.Second
	// After stallTimeout without an answered write, the waiting ones wait for a node, not for a turn.
	stallTimeout = time.Second
)

// Controller belongs to one server. The zero value is ready to use. Advance belongs to the server's loop; the other
// methods are safe on any goroutine.
//
// The backlog is startedCost - retiredCost. A request retires when it is answered, or when a later write is. So writes
// that wait for a slow scope of their own do not count, as long as others pass them. But none retires in that way
// before it has left this server, whose queues are not in order of arrival.
type Controller struct {
	startedCost, retiredCost atomic.Int64
	// openCost is the open-loop part of startedCost, and refusedCost no part of it.
	openCost, refusedCost atomic.Int64
	pendingWriteCount     atomic.Int64
	// Advance sets these bounds on the backlog. admissionLimit is 0 unless the controller sheds.
	saturation, suspectBacklog, admissionLimit atomic.Int64
	// shares maps a user to its *Share, of which activeShareCount have a backlog.
	shares           sync.Map
	activeShareCount atomic.Int64

	// submitted holds the tickets from TrySubmit until they retire, and submittedCost sums their windowCost.
	submitted     ticketList
	submittedCost int64
	// frontier is the highest Ticket.number of an answered write.
	frontier int64
	// overflowCost is the part of retiredCost that was dropped, or refused for overload. That is no service.
	// rejectedCost was refused for other causes. It is no sign of overload, but says nothing about the rate either.
	overflowCost, rejectedCost int64
	// newestStart is the latest start of a write that was answered since the last Advance, or 0.
	newestStart host.Time
	// writeProgressAt is when a write was last answered, or none was pending.
	writeProgressAt  host.Time
	hadPendingWrites bool
	// leaderStalledAt is when no leader last took requests.
	leaderStalledAt host.Time
	// isStalled says that no write has been answered for stallTimeout, and isWaitingForScopes that a leader has taken
	// requests for all that time.
	isStalled, isWaitingForScopes bool
	// windowStart holds the counters at the start of the current window, and minLatency is that of its writes.
	windowStart counters
	minLatency  time.Duration
	// rate is the cost that is served per second, in the windows in which any is.
	rate     float64
	detector growthDetector
	shedder  shedder
}

type counters struct {
	time                            host.Time
	open, refused, served, rejected int64
}

// window describes about windowLength.
type window struct {
	end, length           time.Duration
	open, refused, served float64
	backlog               int64
	// minLatency is 0 if no write was answered.
	minLatency time.Duration
}

func (c *Controller) getSaturation() int64 { return max(c.saturation.Load(), minSaturation) }

// IsShedding reports whether open loops are limited.
func (c *Controller) IsShedding() bool { return c.admissionLimit.Load() != 0 }

// IsCongested reports whether the controller sheds, or the backlog is long.
func (c *Controller) IsCongested() bool { return c.IsShedding() || c.GetBacklog() >= longBacklog }

// GetBacklog returns the cost that has started and not retired.
func (c *Controller) GetBacklog() int64 { return c.startedCost.Load() - c.retiredCost.Load() }

// getWindow returns the cost that the cluster answers within delay, or within the target latency of a longer path.
func (c *Controller) getWindow(delay time.Duration) int64 {
	delay = max(delay, findTargetLatency(c.shedder.getBaseLatency()))
	return int64(c.rate*delay.Seconds()) + minWindow
}

// getLowerLatency treats 0 as unknown.
func getLowerLatency(a, b time.Duration) time.Duration {
	if a <= 0 || b <= 0 {
		return max(a, b, 0)
	}
	return min(a, b)
}

// Advance retires the requests that writes have passed. queuedCount submitted requests have not been sent yet, and
// isLeaderStalled says that no leader takes any. It returns when it must run again at the latest.
func (c *Controller) Advance(now host.Time, queuedCount int, isLeaderStalled bool) (deadline host.Time) {
	if c.newestStart != 0 {
		c.minLatency = getLowerLatency(c.minLatency, now-c.newestStart)
		c.newestStart, c.writeProgressAt = 0, now
	}
	if !c.hadPendingWrites {
		c.writeProgressAt = now
	}
	c.hadPendingWrites = c.pendingWriteCount.Load() > 0
	if isLeaderStalled {
		c.leaderStalledAt = now
	}
	c.isStalled = now-c.writeProgressAt > stallTimeout
	c.isWaitingForScopes = c.isStalled && now-c.leaderStalledAt > stallTimeout
	if c.isWaitingForScopes {
		c.frontier = c.submitted.lastNumber
	}
	for c.submitted.count > queuedCount && c.submitted.first.number <= c.frontier {
		c.submitted.first.Retire()
	}
	if now-c.windowStart.time >= windowLength {
		c.endWindow(now)
	}
	if c.GetBacklog() == 0 && !c.shedder.isActive {
		return math.MaxInt64
	}
	return c.windowStart.time + windowLength
}

func (c *Controller) endWindow(now host.Time) {
	start := c.windowStart
	end := counters{now, c.openCost.Load(), c.refusedCost.Load(), c.retiredCost.Load() - c.overflowCost, c.rejectedCost}
	w := window{
		end: now, length: now - start.time, minLatency: c.minLatency, backlog: c.GetBacklog(),
		open:    float64(end.open - start.open),
		refused: float64(end.refused - start.refused), served: float64(max(end.served-start.served, 0)),
	}
	c.windowStart, c.minLatency = end, 0
	if w.served > 0 {
		servedCost := max(w.served-float64(end.rejected-start.rejected), 0)
		c.rate += rateWeight * (servedCost/w.length.Seconds() - c.rate)
	}
	c.shedder.observeWindow(&w, c.rate)
	if !c.shedder.isActive && c.detector.observeWindow(&w, c.rate) {
		c.detector = growthDetector{}
		c.shedder.start(now)
	}
	delay := max(saturationDelay, saturationRoundTrips*c.shedder.getBaseLatency())
	c.saturation.Store(int64(c.rate * delay.Seconds()))
	c.suspectBacklog.Store(min(int64(c.rate*suspectDelay.Seconds()), maxShallowBacklog))
	var limit int64
	if c.shedder.isActive {
		limit = c.shedder.getLimit(c.rate)
	}
	c.admissionLimit.Store(limit)
}
