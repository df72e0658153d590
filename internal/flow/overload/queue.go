package overload

import (
	"slices"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

var (
	// ErrOverloaded refuses a request that was shed, or has waited for too long.
	ErrOverloaded = api.NewOverloadError("requests arrive faster than the cluster answers them")
	errNoLeader   = api.NewNoLeaderError("none took the request within %v", MaxAge)
	errOutage     = api.NewNoLeaderError("none has replied for %v", MaxAge)
)

// maxPassingCount bounds the requests of one connection that pass the Queue together, so that a pipeline does not.
const maxPassingCount = 8

// Request is an element of a Queue.
type Request interface {
	GetTicket() *Ticket
	// GetHeldRequests returns the record of the request's connection, or nil if it is ordered with no other.
	GetHeldRequests() *HeldRequests
	// IsAbandoned reports whether the request will be dropped, and so needs no credit.
	IsAbandoned() bool
	// MayPassQueue reports whether the request goes before the other connections' for which this is false. It takes the
	// earlier requests of its connection with it.
	MayPassQueue() bool
}

// HeldRequests is a Queue's record of one connection. The zero value is ready to use.
type HeldRequests struct {
	// Count includes passingCount.
	Count        int
	passingCount int
	// lastIndex is that of the connection's last request in userQueue.requests.
	lastIndex int
}

// Queue holds the requests that wait for their user's window. The zero value is ready to use. It belongs to the loop.
type Queue[R Request] struct {
	// users holds no empty queue, and byShare indexes it.
	users   []*userQueue[R]
	byShare map[*Share]*userQueue[R]
}

type userQueue[R Request] struct {
	share *Share
	// passing is released before requests, whose first element has firstIndex.
	passing    deque.Deque[R]
	requests   deque.Deque[queuedRequest[R]]
	firstIndex int
}

// queuedRequest is zero once its request has moved to userQueue.passing.
type queuedRequest[R Request] struct {
	request   R
	isPresent bool
	// previousIndex is HeldRequests.lastIndex from before the request.
	previousIndex int
}

// HoldRequest adds request, unless it may go to the cluster now. It reports whether it has.
func (q *Queue[R]) HoldRequest(now host.Time, request R) bool {
	ticket := request.GetTicket()
	queue := q.byShare[ticket.Share]
	if queue == nil && ticket.TrySubmit(now) {
		return false
	}
	if q.byShare == nil {
		q.byShare = map[*Share]*userQueue[R]{}
	}
	if queue == nil {
		queue = &userQueue[R]{share: ticket.Share}
		q.byShare[ticket.Share] = queue
		q.users = append(q.users, queue)
	}
	held := request.GetHeldRequests()
	if held == nil {
		held = new(HeldRequests)
	}
	queue.requests.PushBack(queuedRequest[R]{request, true, held.lastIndex})
	held.lastIndex = queue.firstIndex + queue.requests.Len() - 1
	held.Count++
	if held.Count <= maxPassingCount && request.MayPassQueue() {
		queue.moveToPassing(held.lastIndex, held.Count-held.passingCount)
		held.passingCount = held.Count
	}
	return true
}

// moveToPassing moves count requests of one connection, of which the last has lastIndex.
func (q *userQueue[R]) moveToPassing(lastIndex, count int) {
	last := q.requests.At(lastIndex - q.firstIndex)
	if count > 1 {
		q.moveToPassing(last.previousIndex, count-1)
	}
	q.requests.Set(lastIndex-q.firstIndex, queuedRequest[R]{})
	last.request.GetTicket().HasPassedQueue = true
	q.passing.PushBack(last.request)
}

// ReleaseRequests removes each user's requests in order, until one must wait. release starts a request, or refuses it
// if refusal is set. It must not use q.
func (q *Queue[R]) ReleaseRequests(now host.Time, release func(request R, refusal *api.Error)) {
	q.users = slices.DeleteFunc(q.users, func(queue *userQueue[R]) bool {
		for queue.passing.Len() > 0 && tryRelease(now, queue.passing.Front(), true, release) {
			queue.passing.PopFront()
		}
		for ; queue.requests.Len() > 0; queue.firstIndex++ {
			if first := queue.requests.Front(); first.isPresent && !tryRelease(now, first.request, queue.passing.Len() == 0, release) {
				return false
			}
			queue.requests.PopFront()
		}
		if queue.passing.Len() > 0 {
			return false
		}
		delete(q.byShare, queue.share)
		return true
	})
}

// tryRelease only drops or refuses request unless mayStart is set.
func tryRelease[R Request](now host.Time, request R, mayStart bool, release func(R, *api.Error)) bool {
	mustWait, refusal := resolveRequest(now, request, mayStart)
	if mustWait {
		return false
	}
	ticket := request.GetTicket()
	if refusal == ErrOverloaded {
		ticket.Share.refusesUntil = now + longDelay
	}
	if held := request.GetHeldRequests(); held != nil {
		held.Count--
		if ticket.HasPassedQueue {
			held.passingCount--
		}
	}
	release(request, refusal)
	return true
}

// resolveRequest refuses a request below MaxAge only when its turn comes, so a short failover refuses none that its
// client would still resend.
//
// In an outage no turn comes. Clients would time out, dial and resend all that they have accumulated, again and again, and
// that cycle outlasts the outage. So an outage keeps only the requests that a leader could answer in time if it returned
// now. See journal/recovery-after-an-outage.md.
func resolveRequest[R Request](now host.Time, request R, mayStart bool) (mustWait bool, refusal *api.Error) {
	ticket := request.GetTicket()
	isExpired, upstream := now-ticket.StartedAt > MaxAge, &ticket.Share.controller.upstream
	switch {
	case request.IsAbandoned():
		return false, nil
	case isExpired && (upstream.IsStalled || upstream.HasOutage):
		return false, errNoLeader
	case upstream.HasOutage && (ticket.isTooOld(now) || ticket.exceedsLongBacklog(now)):
		return false, errOutage
	case isExpired || ticket.isShed():
		return false, ErrOverloaded
	case !mayStart || !ticket.TrySubmit(now):
		return true, nil
	case ticket.isTooOld(now):
		return false, ErrOverloaded
	default:
		return false, nil
	}
}
