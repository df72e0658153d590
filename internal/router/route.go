package router

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/frontend/respserver"
	"github.com/tervola/quorate/internal/host"
)

// A frozen node holds attempts that it will forward when it resumes. Their IDs keep them from taking effect twice. But
// suppose that the resend of PUT k 1 is refused, and the connection's next command, PUT k 2, commits. The first attempt
// would then overwrite it. So every attempt names its route, and the leader refuses a route that has been retired:
//
//	route A, node a2:  attempts ──────────────> a2 freezes                         a2 resumes: refused
//	route B, node b1:                           RETIRE A ──> opens ──> resends, then new calls
//
// Nothing that is ordered leaves before the leader has confirmed the retirement. So at most one earlier route of a lane
// is unretired, and every attempt on it has either been sequenced or never will be. That is the state of a gateway
// after it has replaced its stream, and the same rules apply to the resends; see recovery.go.

const (
	// reopenBackoff paces the attempts to open a route that are refused at once.
	reopenBackoff = 20 * time.Millisecond
	// A new route gets catchUpTimePerCall for each call that has waited for it, and at most maxCatchUpTime.
	catchUpTimePerCall, maxCatchUpTime = 250 * time.Microsecond, 2 * time.Second
)

// lane holds a pool's calls. It belongs to the loop.
type lane struct {
	pool *pool
	// route is never nil.
	route *route
	// unretired is an earlier route whose attempts may still take effect, or zero.
	unretired api.Route
	// unknownRoute is the last route with a write that was answered with UNKNOWN, or nil. The earlier ones are retired.
	unknownRoute *route
	// closedAt is when the last open route was last known to work.
	closedAt  host.Time
	callCount int
	isRevoked bool
}

// route carries a lane's attempts through one node.
type route struct {
	// Route is zero until the route is open.
	api.Route
	lane *lane
	// node is nil if the pool has no connection.
	node *nodeConnection
	// cancel ends the attempts to open the route, of which the last has ended with failure.
	cancel  func()
	failure error
	// hasEffects says that the route has carried a write or a CANCEL.
	hasEffects bool
	endedAt    host.Time
	// isRetired is maintained only for a lane's unknownRoute. isRetiring says that retireRoute awaits the leader.
	isRetired, isRetiring bool
}

func (r *route) isOpen() bool { return r.ID != 0 }

// replaceRoute moves a lane's calls to a new route through node, which may be nil or the same.
func (f *forwarder) replaceRoute(l *lane, node *nodeConnection) {
	previous, now := l.route, f.host.Now()
	previous.cancel()
	previous.endedAt = now
	if previous.isOpen() {
		l.closedAt = now - time.Since(previous.node.status.Load().receivedAt)
	}
	if previous.hasEffects {
		l.unretired = previous.Route
	}
	ctx, cancel := context.WithCancel(l.pool.ctx)
	l.route = &route{lane: l, node: node, cancel: cancel}
	if node != nil && node.status.Load().IsAuthorized {
		go f.openRoute(ctx, l, l.route, l.unretired)
	}
	for _, c := range f.attempts {
		if c.session.lane != l {
			continue
		}
		if c.subject != nil {
			f.forgetAttempt(c)
		}
		f.scheduleSession(c.session)
	}
}

// openRoute runs on its own goroutine.
func (f *forwarder) openRoute(ctx context.Context, l *lane, opened *route, unretired api.Route) {
	for {
		position, err := opened.node.fetchPosition(ctx, unretired)
		f.post(func() { f.finishOpening(l, opened, position, err) })
		if err == nil || !sleep.For(ctx, reopenBackoff) {
			return
		}
	}
}

// finishOpening takes the leader's answer to the retirement of l.unretired.
func (f *forwarder) finishOpening(l *lane, opened *route, position api.Position, err error) {
	opened.failure = err
	if err != nil || l.route != opened {
		return
	}
	opened.Route = api.Route{ID: rand.Uint64() | 1, Epoch: position.Epoch, Index: position.Index}
	l.unretired = api.Route{}
	if l.unknownRoute != nil {
		l.unknownRoute.isRetired = true
	}
	f.retryAt = 0
	catchUpTime := min(time.Duration(l.callCount)*catchUpTimePerCall, maxCatchUpTime)
	l.pool.catchUpUntil.Store(int64(f.host.Now() + catchUpTime))
}

// explainClosedRoute returns the error of a call that has waited for requestTimeout.
func (l *lane) explainClosedRoute() *api.Error {
	switch {
	case l.route.node == nil:
		return newUnreachableError(*l.pool.lastFailure.Load())
	case hasCode(l.route.failure, api.CodeRefused):
		return respserver.ConvertError(l.route.failure)
	default:
		return api.Errorf(api.CodeRefused, "no leader: the router could not reach one through %s within %v",
			l.route.node.status.Load().NodeName, requestTimeout)
	}
}

func newUnreachableError(cause error) *api.Error {
	return api.Errorf(api.CodeRefused, "no leader: the router reaches no node: %v", cause)
}
