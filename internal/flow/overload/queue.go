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
)

// Request is an element of a Queue.
type Request interface {
	GetTicket() *Ticket
	// IsAbandoned reports whether the request will be dropped, and so needs no credit.
	IsAbandoned() bool
}

// Queue holds the requests that wait for their user's window. The zero value is ready to use. It belongs to the loop.
type Queue[R Request] struct {
	// users holds no empty queue, and byShare indexes it.
	users   []*userQueue[R]
	byShare map[*Share]*userQueue[R]
}

type userQueue[R Request] struct {
	share    *Share
	requests deque.Deque[R]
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
	queue.requests.PushBack(request)
	return true
}

// ReleaseRequests removes each user's requests in order, until one must wait. release starts a request, or refuses it
// if refusal is set. It must not use q.
func (q *Queue[R]) ReleaseRequests(now host.Time, release func(request R, refusal *api.Error)) {
	q.users = slices.DeleteFunc(q.users, func(queue *userQueue[R]) bool {
		for queue.requests.Len() > 0 {
			mustWait, refusal := resolveRequest(now, queue.requests.Front())
			if mustWait {
				return false
			}
			if refusal == ErrOverloaded {
				queue.share.refusesUntil = now + longDelay
			}
			release(queue.requests.PopFront(), refusal)
		}
		delete(q.byShare, queue.share)
		return true
	})
}

// resolveRequest refuses a request below MaxAge only when its turn comes, so a short failover refuses none that its
// client would still resend.
func resolveRequest[R Request](now host.Time, request R) (mustWait bool, refusal *api.Error) {
	ticket := request.GetTicket()
	isExpired := now-ticket.StartedAt > MaxAge
	switch {
	case request.IsAbandoned():
		return false, nil
	case isExpired && ticket.Share.controller.upstream.IsStalled:
		return false, errNoLeader
	case isExpired || ticket.isShed():
		return false, ErrOverloaded
	case !ticket.TrySubmit(now):
		return true, nil
	case ticket.isTooOld(now):
		return false, ErrOverloaded
	default:
		return false, nil
	}
}
