package respserver

// CountEndedInputs counts the open connections whose clients may have gone.
func (s *Server) CountEndedInputs() (count int) {
	for _, c := range s.registry.listConnections() {
		if c.session.HasInputEnded.Load() {
			count++
		}
	}
	return count
}

// UseRouterBuffers gives the readers of s the small buffers of a router, and returns their size.
func (s *Server) UseRouterBuffers() int {
	s.pooledBufferCount.Store(s.config.getMaxPooledBufferCount())
	return routerBufferBytes
}
