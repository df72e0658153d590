package clientlistener

import (
	"crypto/tls"
	"net"
	"time"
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

// MeasureInputAge is the function of that name for an open connection.
func (c *Conn) MeasureInputAge() (age time.Duration) {
	if raw, err := c.SyscallConn(); err == nil {
		// Control fails only for a closed connection, whose requests are not submitted.
		_ = raw.Control(func(descriptor uintptr) { age, _ = MeasureInputAge(int(descriptor)) })
	}
	return age
}
