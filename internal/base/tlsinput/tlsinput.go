// Package tlsinput bounds the memory that a client can make a TLS server hold.
//
// crypto/tls buffers a handshake message of up to 256 KiB before it checks whether that message is expected, and also does
// so after the handshake. TLS 1.3 encrypts such messages, so the only sign of one is input that yields no plaintext. See
// journal/bugs/f1140-tls-handshake-messages-exceed-memory.md.
package tlsinput

import (
	"crypto/tls"
	"fmt"
	"net"
)

// MaxPendingBytes admits a handshake with a client's certificates, and the largest record after it.
const MaxPendingBytes = 32 << 10

// ErrLimit is the permanent error of a Conn that has exceeded MaxPendingBytes.
var ErrLimit = fmt.Errorf("the client has sent %d bytes of TLS without any application data", MaxPendingBytes)

// Conn is the server's side of a TLS connection. One goroutine at a time may read it, or run its handshake.
type Conn struct {
	*tls.Conn
	socket limitedSocket
}

// NewServer is tls.Server with the limit.
func NewServer(socket net.Conn, config *tls.Config) *Conn {
	c := &Conn{socket: limitedSocket{Conn: socket}}
	c.Conn = tls.Server(&c.socket, config)
	return c
}

// Read implements net.Conn.
func (c *Conn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if count > 0 {
		c.socket.pendingBytes = 0
	}
	return count, err
}

type limitedSocket struct {
	net.Conn
	// pendingBytes have been read since the last plaintext.
	pendingBytes int
}

// Read shortens buffer, because crypto/tls reads ahead. It then fails only if a record needs more than the limit.
func (s *limitedSocket) Read(buffer []byte) (int, error) {
	if s.pendingBytes == MaxPendingBytes {
		return 0, ErrLimit
	}
	count, err := s.Conn.Read(buffer[:min(len(buffer), MaxPendingBytes-s.pendingBytes)])
	s.pendingBytes += count
	return count, err
}

// NetConn returns the socket, for the users of tls.ClientHelloInfo.Conn.
func (s *limitedSocket) NetConn() net.Conn { return s.Conn }
