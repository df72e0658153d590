package gateway

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/host"
)

// The large window bounds the work that a small call can find ahead of it. But a call may wait at the leader for as
// long as its scope allows, and then it is in nobody's way. So a call that has been sequenced and is still unanswered
// after overdueDelay leaves the window. An overdue write or AWAIT still counts toward its owner's memory. An overdue
// read may yet bring a large reply, so each user may have one window of those.

const overdueDelay = 100 * time.Millisecond

// largeWindow tracks the large calls of a stream's inFlight.
type largeWindow struct {
	// calls holds those that are not overdue, in order of sending, and weight is their sum.
	calls  []largeCall
	weight int
	// overdueReadWeights maps a user to a positive sum.
	overdueReadWeights map[string]int
}

type largeCall struct {
	call *Call
	// sequence numbers the call's batch.
	sequence uint64
	sentAt   host.Time
}

func (w *largeWindow) addCall(call *Call, sequence uint64, now host.Time) {
	call.isOverdue = false
	w.calls = append(w.calls, largeCall{call, sequence, now})
	w.weight += call.getWeight()
}

func (w *largeWindow) removeCall(call *Call) {
	switch {
	case !call.isOverdue:
		w.calls = slices.DeleteFunc(w.calls, func(sent largeCall) bool { return sent.call == call })
		w.weight -= call.getWeight()
	case call.isRead():
		user := call.Request.User
		w.overdueReadWeights[user] -= call.getWeight()
		if w.overdueReadWeights[user] == 0 {
			delete(w.overdueReadWeights, user)
		}
	}
}

func (w *largeWindow) releaseOverdue(sequenced uint64, now host.Time) {
	for len(w.calls) > 0 && w.calls[0].sequence <= sequenced && now-w.calls[0].sentAt >= overdueDelay {
		call := w.calls[0].call
		w.removeCall(call)
		call.isOverdue = true
		if call.isRead() {
			if w.overdueReadWeights == nil {
				w.overdueReadWeights = map[string]int{}
			}
			w.overdueReadWeights[call.Request.User] += call.getWeight()
		}
	}
}

func (g *Gateway) fitsLargeWindow(call *Call) bool {
	if call.isRead() {
		return g.stream.largeWindow.weight < g.options.LargeReadBytes
	}
	return g.stream.largeWindow.weight < g.options.LargeWindowBytes
}

// isHeldBack reports whether a large call must wait for its user's work rate, or for its own client's earlier replies.
func (g *Gateway) isHeldBack(call *Call, now host.Time) bool {
	if !call.isRead() {
		return call.workWeight > 0 && g.workRates.IsExceeded(now, call.Request.User)
	}
	return call.isCongested() || g.stream.largeWindow.overdueReadWeights[call.Request.User] >= g.options.LargeWindowBytes
}
