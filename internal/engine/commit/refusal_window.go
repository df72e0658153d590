package commit

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/host"
)

// No fixed size suits a RefusalWindow: thousands of connections may be refused at once, but thousands of cancellations
// occupy a slow link for seconds. So it is a congestion window. See journal/bugs/f405-*.md.
const (
	maxRefusalWindowSize = 8192
	minRefusalWindowSize = 128
	// A cancellation is late after lateCancellationAge. The window at most doubles in a round trip, so a flood keeps the
	// lag below twice that age, and the monitor refuses writes under majority only from 1 s on.
	lateCancellationAge = 250 * time.Millisecond
	// refusalWindowResetDelay restores the full size if too few refusals follow a late cancellation to do so.
	refusalWindowResetDelay = 10 * time.Second
)

// RefusalWindow limits the cancellations of refused writes that are above the traced index. A refusal passes no
// admission, so clients that do not wait for replies could otherwise fill the links that other writes need.
//
// A late cancellation reduces the size to its minimum, and each one that is confirmed in time adds one. The zero value
// has the maximum size.
type RefusalWindow struct {
	unconfirmed deque.Deque[loggedCancellation]
	// Until resetAt the size is minRefusalWindowSize plus timelyCount.
	resetAt     host.Time
	timelyCount int
}

type loggedCancellation struct {
	index    uint64
	loggedAt host.Time
}

// IsFull reports whether a refusal at now must omit its cancellation.
func (w *RefusalWindow) IsFull(now host.Time) bool {
	size := maxRefusalWindowSize
	if now < w.resetAt {
		size = min(size, minRefusalWindowSize+w.timelyCount)
	}
	return w.unconfirmed.Len() >= size
}

// Add counts the cancellation that was logged at index, which exceeds that of every earlier call.
func (w *RefusalWindow) Add(now host.Time, index uint64) {
	w.unconfirmed.PushBack(loggedCancellation{index, now})
}

// update removes the cancellations up to tracedIndex, and adapts the size.
func (w *RefusalWindow) update(now host.Time, tracedIndex uint64) {
	for w.unconfirmed.Len() > 0 {
		oldest := w.unconfirmed.Front()
		if now-oldest.loggedAt > lateCancellationAge {
			w.resetAt, w.timelyCount = now+refusalWindowResetDelay, 0
		} else if oldest.index <= tracedIndex {
			w.timelyCount++
		}
		if oldest.index > tracedIndex {
			return
		}
		w.unconfirmed.PopFront()
	}
}
