package clientlistener

import (
	"crypto/tls"
	"net"
)

// AdoptHTTPConnection returns the Conn below a connection of an http.Server, and has it closed when its Context ends.
// Call it once. A replaced connection would otherwise keep its descriptor, and so block every listener.
func AdoptHTTPConnection(connection net.Conn) *Conn {
	if secure, ok := connection.(*tls.Conn); ok {
		connection = secure.NetConn()
	}
	accepted := connection.(*Conn)
	accepted.OnDiscard(func() { _ = accepted.Socket.Close() })
	return accepted
}
