package linkserver

import "time"

// GetLinkBytes returns the use of the budget of the routers' links.
func (s *Server) GetLinkBytes() int { return s.budget.GetTotal() }

// SetMaxRouterStreams must precede the first link.
func (s *Server) SetMaxRouterStreams(count int) { s.streamBudget.Limit = count }

// SetLinkClock must precede the first link.
func (s *Server) SetLinkClock(getTime func() time.Time) { s.getTime = getTime }

// ExpireRouterStreams runs on the loop, and acts as if duration had passed.
func (s *Server) ExpireRouterStreams(duration time.Duration) {
	s.ExpireStreams(s.service.ReadClock() + duration)
}
