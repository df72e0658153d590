package txn

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

// A router resends through another node while its first attempts may still wait on a frozen one. Request IDs keep those
// from taking effect twice, but not from taking effect late: after their resend was refused, and after later commands
// of their connection. So the router first retires their route.
//
// That needs no durable record: a route belongs to one epoch, so a later leader refuses it without knowing of it. Nor
// can it be refused, or a flood of retirements would strand the user's routers. When a user's set is full, the leader
// retires every route that the user has opened so far, and its routers open new ones. See journal/router.md.

const maxRetiredRouteCount = 1 << 14

var errRetiredRoute = api.Errorf(api.CodeRefused, api.RetiredRouteMessage)

// retiredRoutes is by user.
type retiredRoutes map[string]*userRoutes

// userRoutes stands for the routes with those IDs, and for all whose Index is below minIndex.
type userRoutes struct {
	ids      map[uint64]bool
	minIndex uint64
}

// isRouteRetired reports whether request came by a route that has ended.
func (s *Sequencer) isRouteRetired(request *api.Request) bool {
	route := request.Route
	if route.ID == 0 || request.Kind == api.KindRetire {
		return false
	}
	retired := s.retiredRoutes[request.User]
	return route.Epoch != s.state.Epoch || retired != nil && (route.Index < retired.minIndex || retired.ids[route.ID])
}

// sequenceRetire answers as a read does, so that a deposed leader does not vouch for a route of its successor.
func (s *Sequencer) sequenceRetire(request *api.Request) *api.Error {
	if s.retiredRoutes == nil {
		s.retiredRoutes = retiredRoutes{}
	}
	retired := s.retiredRoutes[request.User]
	if retired == nil {
		retired = &userRoutes{ids: map[uint64]bool{}}
		s.retiredRoutes[request.User] = retired
	}
	retired.ids[request.Route.ID] = true
	if len(retired.ids) == maxRetiredRouteCount {
		// The entry changes nothing, but gives later routes a higher Index than every earlier one.
		retired.minIndex = s.appender.Append(&logentry.Entry{Kind: logentry.KindCatalog, Catalog: s.catalog.logged})
		retired.ids = map[uint64]bool{}
	}
	s.host.CountEvent("route_retired")
	s.sequencePosition()
	return nil
}
