package gateway

import (
	"sort"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// offsetWindowCount windows give an offset. Their maximum excludes a reply that was delayed, and they are too few for
// the clocks to drift apart.
const offsetWindowCount = 8

// maxFormerClockCount bounds the leaders that a write can wait for and still be dated on the clock of the first.
const maxFormerClockCount = 4

// leaderClock converts local times to lower bounds on forward.Contact.Time, in one epoch.
type leaderClock struct {
	epoch uint64
	// hasPredecessor says that the gateway had heard an earlier leader.
	hasPredecessor bool
	// former holds the clocks of the last such leaders, the latest first.
	former []leaderClock
	// electedAt is forward.Contact.ElectedAt.
	electedAt time.Duration
	// maxFirstOffset bounds the true offset at the first reading.
	maxFirstOffset time.Duration
	// maxOffset is at or above the offset of every window.
	maxOffset time.Duration
	windows   deque.Deque[offsetWindow]
}

// offsetWindow describes the replies of knownSampleInterval.
type offsetWindow struct {
	startedAt host.Time
	// offset is the highest difference of a reply's Contact.Time and its arrival.
	offset time.Duration
}

// addReading takes a Contact.Time that the leader has read between sentAt and now.
func (c *leaderClock) addReading(epoch uint64, leaderTime time.Duration, sentAt, now host.Time) {
	if epoch != c.epoch {
		next := leaderClock{epoch: epoch, hasPredecessor: c.epoch != 0, maxFirstOffset: leaderTime - sentAt}
		if next.hasPredecessor {
			next.former = append([]leaderClock{*c}, c.former[:min(len(c.former), maxFormerClockCount-1)]...)
			next.former[0].former = nil
		}
		*c = next
	}
	window := offsetWindow{now, leaderTime - now}
	if c.windows.Len() > 0 && now-c.windows.Back().startedAt < knownSampleInterval {
		last := c.windows.PopBack()
		window = offsetWindow{last.startedAt, max(last.offset, window.offset)}
	}
	if c.windows.Len() == 0 || window.offset > c.maxOffset {
		c.maxOffset = window.offset
	}
	c.windows.PushBack(window)
	if c.windows.Len() > knownSampleCount {
		c.windows.PopFront()
	}
}

// checkOffsets takes a Contact.Time that the leader has read between sentAt and now. It replaces each offset that this
// refutes: the leader's clock has stopped or has fallen behind since.
func (c *leaderClock) checkOffsets(leaderTime time.Duration, sentAt, now host.Time) {
	if c.maxOffset <= leaderTime-sentAt {
		return
	}
	c.maxOffset = leaderTime - sentAt
	for i := range c.windows.Len() {
		if window := c.windows.At(i); window.offset > c.maxOffset {
			c.windows.Set(i, offsetWindow{window.startedAt, leaderTime - now})
		}
	}
}

func (c *leaderClock) hasReading(epoch uint64) bool { return c.epoch == epoch && c.windows.Len() > 0 }

// convertTime needs a reading. It uses the windows that precede localTime by lookbackSampleCount: if the local clock
// has stopped for a while, a later one would make an event before that stop look as if it had followed it.
func (c *leaderClock) convertTime(localTime host.Time) time.Duration {
	count := sort.Search(c.windows.Len(), func(i int) bool { return c.windows.At(i).startedAt > localTime })
	end := max(count-lookbackSampleCount, 1)
	offset := c.windows.At(end - 1).offset
	for i := max(end-offsetWindowCount, 0); i < end; i++ {
		offset = max(offset, c.windows.At(i).offset)
	}
	if count <= lookbackSampleCount {
		offset = min(offset, c.maxFirstOffset) // The first window may span a stop.
	}
	if c.mayPrecedeElection(localTime) {
		return min(localTime+offset, 0)
	}
	return localTime + offset
}

// mayPrecedeElection reports whether no reading shows if the local clock has stopped since localTime, and with it whether
// an earlier leader was still serving.
func (c *leaderClock) mayPrecedeElection(localTime host.Time) bool {
	return c.hasPredecessor && localTime <= c.windows.Front().startedAt
}

// convertToFormerTime returns api.Request.FormerArrival. It needs a reading.
func (c *leaderClock) convertToFormerTime(localTime host.Time) api.LeaderTime {
	if !c.mayPrecedeElection(localTime) {
		return api.LeaderTime{}
	}
	for i := range c.former {
		if former := &c.former[i]; !former.mayPrecedeElection(localTime) {
			return api.LeaderTime{Epoch: former.epoch, Time: former.electedAt + former.convertTime(localTime)}
		}
	}
	return api.LeaderTime{Epoch: 1} // It precedes every refusal.
}
