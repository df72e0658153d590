package frontend

// CountAbandonedConnections counts the open connections whose clients have gone.
func (s *Server) CountAbandonedConnections() (count int) {
	for _, c := range s.registry.listConnections() {
		if c.session.IsAbandoned.Load() {
			count++
		}
	}
	return count
}
