package respserver

import "crypto/tls"

// CountTLSConnections returns the number of open connections that this Server decrypts.
func (s *Server) CountTLSConnections() (count int) {
	for _, c := range s.registry.listConnections() {
		if _, isTLS := c.stream.(*tls.Conn); isTLS {
			count++
		}
	}
	return count
}
