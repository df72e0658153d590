package router

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// A write that has been answered with UNKNOWN may still be on its way to the leader. Within one lane it cannot follow a
// later command; see route.go. But after AUTH a connection's commands use another lane. So they wait until the leader
// has retired the write's route, which only that route's user may ask for.

var errEarlierWritePending = api.Errorf(api.CodeRefused, "a write that this connection sent before its last login is "+
	"UNKNOWN, and may still follow this command; repeat the command later, or on a new connection")

// recordUnknownWrite follows the completion of c.
func (s *session) recordUnknownWrite(c *call) {
	err, l := c.Response.Error, s.lane
	if err == nil || err.Code != api.CodeUnknown || !c.hasEffect() || c.route == nil {
		return
	}
	// Any other route of the lane has been retired.
	if c.route == l.route || c.route.Route == l.unretired {
		s.unknownRoute, l.unknownRoute = c.route, c.route
	}
}

// waitForEarlierLane reports whether the session's calls must wait, and fails those that have waited for too long.
func (f *forwarder) waitForEarlierLane(s *session, now host.Time) bool {
	earlier := s.unknownRoute
	if earlier == nil || earlier.lane == s.lane || s.orderedCount == 0 {
		return false
	}
	if earlier.Epoch < s.lane.route.Epoch || f.retireRoute(earlier) {
		s.unknownRoute = nil
		return false
	}
	for len(s.calls) > 0 && now-s.calls[0].queuedAt >= requestTimeout {
		f.failCall(s.calls[0], errEarlierWritePending)
	}
	if !f.isLoggedIn(earlier.lane.pool.login.user) {
		f.endSession(s)
	}
	return true
}

// isLoggedIn reports whether the router may still send requests as user.
func (f *forwarder) isLoggedIn(user string) bool {
	l := f.lanes[user]
	return l != nil && (user != "" || l.pool.router.admitsAnonymous)
}

// endSession closes a connection whose earlier route nobody can retire, after it has refused the unsent calls.
func (f *forwarder) endSession(s *session) {
	s.output.(interface{ CloseAfterReplies() }).CloseAfterReplies()
	for len(s.calls) > 0 {
		f.failCall(s.calls[0], errEarlierWritePending)
	}
}

// retireRoute reports whether r is nil or retired, and otherwise asks the leader to retire it. If r is still in use,
// its lane replaces it at the first refusal.
func (f *forwarder) retireRoute(r *route) bool {
	if r == nil || r.isRetired {
		return true
	}
	// After a change of password this is not r.lane.
	l := f.lanes[r.lane.pool.login.user]
	if l == nil || r.isRetiring {
		return false
	}
	current := l.pool.tenure.Load()
	if current.node == nil {
		return false
	}
	r.isRetiring = true
	go func() {
		_, err := current.node.fetchPosition(current.ctx, r.Route)
		f.post(func() {
			r.isRetiring = false
			r.isRetired = r.isRetired || err == nil
		})
	}()
	return false
}
