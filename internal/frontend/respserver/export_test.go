package respserver

import "time"

// CountEndedInputs counts the open connections whose clients may have gone.
func (s *Server) CountEndedInputs() (count int) {
	for _, c := range s.registry.listConnections() {
		if c.session.HasInputEnded.Load() {
			count++
		}
	}
	return count
}

// GetLinkBytes returns the use of the budget of the routers' links.
func (s *Server) GetLinkBytes() int { return s.links.budget.GetTotal() }

// SetMaxRouterStreams must precede the first link.
func (s *Server) SetMaxRouterStreams(count int) { s.links.streamBudget.Limit = count }

// SetLinkClock must precede the first link.
func (s *Server) SetLinkClock(getTime func() time.Time) { s.links.getTime = getTime }

// ExpireRouterStreams runs on the loop, and acts as if duration had passed.
func (s *Server) ExpireRouterStreams(duration time.Duration) {
	s.links.expireStreams(s.readClock() + duration)
}

// UseRouterBuffers gives the readers of s the small buffers of a router, and returns their size.
func (s *Server) UseRouterBuffers() int {
	s.pooledBufferCount.Store(maxPooledBufferCount)
	return routerBufferBytes
}
