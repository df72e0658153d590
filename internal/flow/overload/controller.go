// Package overload is the admission control: it decides which requests go to the cluster, which wait and which are
// refused. The measurements behind it are in journal/admission-credits.md and journal/overload.md.
//
//	leader:   pressure ──> Issuer ──Credits──> each gateway
//	gateway:  socket ──> Share.MustRefuse ──> Share.Admit ──> Queue ──window──> leader
//
// Only the process that holds a client's socket runs a Controller, so nothing sheds in series. A request beyond its
// user's window waits in the Queue, for up to MaxAge. What happens next depends on how its client sends:
//
//   - A closed loop sends a request only when it gets a reply, so waiting slows it, and a refusal only makes it spin. It
//     waits, and a deep one is not read.
//   - A pool that times out, closes and resends is a closed loop that waiting does not slow. Once a user's clients do
//     that, its requests wait only for a part of their timeout, in the Queue and in the cluster.
//   - An open loop ignores replies, so its backlog grows, in the Queue or in the sockets, until some of it is refused.
package overload

import (
	"cmp"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/host"
)

// Every amount is a cost: 1 for each request, each bytesPerCost of its size, and each operationsPerCost of its
// operations. A unit of cost takes about bytesPerCost of memory.
const (
	bytesPerCost, operationsPerCost = 2 << 10, 8
	// sampleInterval is the time between two estimates of a user's service rate, and rateWeight that of the newest.
	sampleInterval = 100 * time.Millisecond
	rateWeight     = 0.25
	// After a stall or a pause, the spare rate restarts at half of the user's rate, and doubles in ten samples.
	spareGrowthFactor = 1.07
	// minWindow lets a window grow from nothing.
	minWindow = 16
	// Whatever the window, memory requires a pause from these backlogs on.
	maxDeepBacklog, maxShallowBacklog = 16 << 10, 32 << 10
	DefaultMaxBytes                   = 256 << 20
	// exhaustedMemoryBacklog takes 2 MiB, which keeps small reads and status requests working.
	exhaustedMemoryBacklog = 1 << 10
	// longDelay is a wait at which clients begin to time out.
	longDelay = time.Second
)

// Upstream is what a Controller needs to know of the path to the leader.
type Upstream struct {
	// Credits is nil until a leader has sent any.
	Credits *Credits
	// RoundTrip is that to the leader, which a window must cover in addition.
	RoundTrip time.Duration
	// QueuedCount submitted requests have not been sent yet.
	QueuedCount int
	// IsConnecting says that requests are waiting for a leader's first reply.
	IsConnecting bool
	// IsStalled says that requests are waiting, and no leader takes them.
	IsStalled bool
	// HasOutage says that no leader has replied for MaxAge, which no failover explains.
	HasOutage bool
}

// Controller belongs to one server. The zero value is ready to use. Advance belongs to the server's loop; the other
// methods are safe on any goroutine.
//
// A request is in the backlog until it retires: when it is answered, when a later write is, or when the leader's commit
// index has passed it. So writes that wait for a slow scope of their own use no credit. None retires because of a later
// write before it has left this server, whose queues are not in order of arrival.
type Controller struct {
	// MaxBytes bounds the memory of the backlog. The default is 256 MiB.
	MaxBytes int

	// sizeBacklog is the part of backlog that is due to the size of the requests.
	backlog, sizeBacklog atomic.Int64
	// shares maps a user to its *Share, of which activeShareCount have a backlog.
	shares           sync.Map
	activeShareCount atomic.Int64
	// isShedding, isCongested and isTimingOut say that any share is.
	isShedding, isCongested, isTimingOut atomic.Bool
	isMemoryExhausted                    atomic.Bool

	// submitted holds the tickets from TrySubmit until they retire.
	submitted ticketList
	// frontier is the highest Ticket.number of an answered write.
	frontier int64
	upstream Upstream
	// wasStalled and wasConnecting say that Upstream.IsStalled and IsConnecting were set since sampledAt.
	wasStalled, wasConnecting bool
	sampledAt                 host.Time
	// isBusy says that the last Advance has asked for the next sample, so a late one means that the process was paused.
	isBusy bool
	// progressAt is the last Advance after a successful write, without a pending one, or without a leader. hasProgress
	// says that such a write has been answered since.
	progressAt  host.Time
	hasProgress bool
	// pendingWriteCount counts the writes between TrySubmit and Release.
	pendingWriteCount int
}

// IsShedding reports whether the requests of any user are being refused for overload.
func (c *Controller) IsShedding() bool { return c.isShedding.Load() }

// IsCongested reports whether any user is shed, or has a backlog of longDelay.
func (c *Controller) IsCongested() bool { return c.isCongested.Load() }

// MustPaceConnections reports whether new connections must take turns. Refusals alone do not show that: they end as soon
// as the pacing works, and the clients that it has kept out would then all return at once, and time out again.
func (c *Controller) MustPaceConnections() bool { return c.IsShedding() || c.isTimingOut.Load() }

// SetMemoryExhausted says whether exhaustedMemoryBacklog replaces MaxBytes.
func (c *Controller) SetMemoryExhausted(isExhausted bool) { c.isMemoryExhausted.Store(isExhausted) }

// GetBacklog returns the cost that has been admitted and has not retired.
func (c *Controller) GetBacklog() int64 { return c.backlog.Load() }

func (c *Controller) getMaxBacklog() int64 {
	return int64(cmp.Or(c.MaxBytes, DefaultMaxBytes) / bytesPerCost)
}

// Advance updates the windows, and returns when it must run again at the latest.
func (c *Controller) Advance(now host.Time, upstream Upstream) (deadline host.Time) {
	hasNewCredits := upstream.Credits != c.upstream.Credits
	c.upstream = upstream
	c.wasStalled = c.wasStalled || upstream.IsStalled
	c.wasConnecting = c.wasConnecting || upstream.IsConnecting
	isSampleDue := now-c.sampledAt >= sampleInterval
	if isSampleDue {
		c.sampleShares(now)
	}
	if isSampleDue || hasNewCredits {
		for _, share := range c.shares.Range {
			share.(*Share).updateWindow(&c.upstream)
		}
	}
	if c.hasProgress || upstream.IsStalled || c.pendingWriteCount == 0 {
		c.progressAt = now
		c.hasProgress = false
	}
	// A leader that takes writes and commits none lacks a majority. Later requests may need none, or get its refusal.
	if now-c.progressAt > longDelay {
		c.frontier = c.submitted.lastNumber
	}
	for c.submitted.count > upstream.QueuedCount && c.submitted.first.number <= c.frontier {
		c.submitted.first.Retire()
	}
	c.isBusy = c.GetBacklog() != 0 || c.IsCongested()
	if !c.isBusy && !c.isTimingOut.Load() {
		return math.MaxInt64
	}
	return c.sampledAt + sampleInterval
}

func (c *Controller) sampleShares(now host.Time) {
	var isShedding, isCongested, isTimingOut bool
	for _, value := range c.shares.Range {
		s := value.(*Share)
		s.takeSample(now)
		isShedding = isShedding || now < s.refusesUntil || s.shedder.isActive()
		isCongested = isCongested || s.backlog.Load() > s.getLongBacklog()
		isTimingOut = isTimingOut || s.timeouts.isActive(now)
	}
	c.isTimingOut.Store(isTimingOut)
	c.isShedding.Store(isShedding)
	c.isCongested.Store(isShedding || isCongested)
	c.sampledAt = now
	c.wasStalled, c.wasConnecting = false, false
}
