package clientlistener

import (
	"net"
	"net/netip"
	"os"
	"syscall"
)

// Socket is a *net.TCPConn, or after Adopt perhaps a *net.UnixConn.
type Socket interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
}

// Adopt is Accept for a connection that another process has accepted from address. It closes file, and returns nil if
// the connection has ended. It is safe on any goroutine.
func (l *Listener) Adopt(file *os.File, address netip.Addr) *Conn {
	duplicate, err := net.FileConn(file)
	_ = file.Close() // The duplicate keeps the connection open.
	if err != nil {
		return nil
	}
	c := &Conn{Socket: duplicate.(Socket), limits: l.limits, address: address}
	l.admitConnection(l.current.Load().ctx, c)
	return c
}
