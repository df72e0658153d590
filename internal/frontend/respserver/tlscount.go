package respserver

import "github.com/tervola/quorate/internal/base/tlsinput"

// CountTLSConnections returns the number of open connections that this Server decrypts.
func (s *Server) CountTLSConnections() (count int) {
	for _, c := range s.registry.listConnections() {
		if _, isTLS := c.stream.(*tlsinput.Conn); isTLS {
			count++
		}
	}
	return count
}
