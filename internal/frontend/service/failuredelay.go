package service

import (
	"math"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/arrival"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
)

// The leader admits a retry only if its arrival follows the last failure of its request, and package arrival dates input
// up to arrival.GetMaxError too early. So the reply to such a failure is delayed by that long. See
// journal/bugs/f284-attempt-within-a-tick.md.

// delayedFailures holds the failed calls whose replies are not due yet, in order of dueAt. It belongs to the loop.
type delayedFailures struct{ queue deque.Deque[delayedFailure] }

type delayedFailure struct {
	dueAt   host.Time
	call    *gateway.Call
	deliver func(*gateway.Call)
}

// mayHaveRecordedFailure reports whether a leader may compare the arrival of a retry of call with a failure of call. A
// conflict is final for its ID, so its retry is not compared. The outcome "aborted" reports the failure of another call.
func mayHaveRecordedFailure(call *gateway.Call) bool {
	if call.Response.Outcome == api.OutcomeAborted {
		return true
	}
	err := call.Response.Error
	return err != nil && err.Code != api.CodeConflict && HasClientID(call) && call.WasSent()
}

// DeliverResponse runs on the loop for a completed call. It calls deliver at once, or from a later Advance.
func (s *Service) DeliverResponse(call *gateway.Call, deliver func(*gateway.Call)) {
	if mayHaveRecordedFailure(call) {
		s.delayedFailures.queue.PushBack(delayedFailure{s.ReadClock() + arrival.GetMaxError(), call, deliver})
	} else {
		deliver(call)
	}
}

// deliverDue delivers the replies that are due at now, and returns the time of the next one, or math.MaxInt64.
func (d *delayedFailures) deliverDue(now host.Time) (deadline host.Time) {
	for d.queue.Len() > 0 {
		if dueAt := d.queue.Front().dueAt; dueAt > now {
			return dueAt
		}
		failure := d.queue.PopFront()
		failure.deliver(failure.call)
	}
	return math.MaxInt64
}
