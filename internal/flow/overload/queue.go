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

// Request is an element of a Queue.
type Request interface {
	GetTicket() *Ticket
	// IsAbandoned reports whether the request will be dropped, and so needs no credit.
	IsAbandoned() bool
	// MayPassQueue reports whether the request goes before those for which this is false. Its connection must have no
	// request in the Queue.
	MayPassQueue() bool
}

// Queue holds the requests that wait for their user's window. The zero value is ready to use. It belongs to the loop.
type Queue[R Request] struct {
	// users holds no empty queue, and byShare indexes it.
	users   []*userQueue[R]
	byShare map[*Share]*userQueue[R]
}

type userQueue[R Request] struct {
	share *Share
	// passing is released before requests.
	passing, requests deque.Deque[R]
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
	if request.MayPassQueue() {
		queue.passing.PushBack(request)
	} else {
		queue.requests.PushBack(request)
	}
	return true
}

// ReleaseRequests removes each user's requests in order, until one must wait. release starts a request, or refuses it
// if refusal is set. It must not use q.
func (q *Queue[R]) ReleaseRequests(now host.Time, release func(request R, refusal *api.Error)) {
	q.users = slices.DeleteFunc(q.users, func(queue *userQueue[R]) bool {
		releaseFront(now, &queue.passing, true, release)
		releaseFront(now, &queue.requests, queue.passing.Len() == 0, release)
		isEmpty := queue.passing.Len()+queue.requests.Len() == 0
		if isEmpty {
			delete(q.byShare, queue.share)
		}
		return isEmpty
	})
}

// releaseFront only drops and refuses requests unless mayStart is set.
func releaseFront[R Request](now host.Time, requests *deque.Deque[R], mayStart bool, release func(R, *api.Error)) {
	for requests.Len() > 0 {
		mustWait, refusal := resolveRequest(now, requests.Front(), mayStart)
		if mustWait {
			return
		}
		if refusal == ErrOverloaded {
			requests.Front().GetTicket().Share.refusesUntil = now + longDelay
		}
		release(requests.PopFront(), refusal)
	}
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
