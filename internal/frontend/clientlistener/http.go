package clientlistener

import "net"

// AdoptHTTPConnection returns connection as a *Conn, and has it closed when its Context ends.
// Call it once. A replaced connection would otherwise keep its descriptor, and so block every listener.
func AdoptHTTPConnection(connection net.Conn) *Conn {
	accepted := connection.(*Conn)
	accepted.OnDiscard(func() { _ = accepted.Socket.Close() })
	return accepted
}
