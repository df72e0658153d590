package clientlistener

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tervola/quorate/internal/frontend/arrival"
	"github.com/tervola/quorate/internal/host"
)

const plainRequestReply = "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n"

// HTTPListener accepts *HTTPStream values for Server, from a listener of *Conn.
type HTTPListener struct {
	net.Listener
	// Server supplies the timeout of a handshake, and the log of its errors.
	Server *http.Server
	// TLS is nil for plain HTTP.
	TLS     *tls.Config
	Monitor *arrival.Monitor
}

// HTTPStream is the plain text of an HTTP/1 connection, and dates its requests. It must be above TLS to tell the reads
// that a request needs from those with which net/http looks ahead.
type HTTPStream struct {
	// Conn is socket, or TLS over it.
	net.Conn
	listener *HTTPListener
	socket   httpSocket
	// arrivedAt is a host.Time.
	arrivedAt     atomic.Int64
	hasInputEnded atomic.Bool

	// These fields belong to Read.
	splitter       arrival.Splitter
	needsHandshake bool
	// hasTrailingInput says that TLS may hold input beyond the plain text that it has returned.
	hasTrailingInput bool
}

// httpSocket passes the reads of a Conn through a Tracker.
type httpSocket struct {
	*Conn
	raw      syscall.RawConn
	tracker  arrival.Tracker
	splitter arrival.Splitter
}

// Accept implements net.Listener.
func (l *HTTPListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	s := &HTTPStream{listener: l, needsHandshake: l.TLS != nil}
	s.socket.Conn, s.Conn = AdoptHTTPConnection(connection), &s.socket
	if l.TLS != nil {
		s.Conn = tls.Server(&s.socket, l.TLS)
	}
	// SyscallConn fails only without a socket, and Control only for a closed one, whose reads fail too.
	s.socket.raw, _ = s.socket.SyscallConn()
	_ = s.socket.raw.Control(func(descriptor uintptr) {
		s.socket.tracker.Initialize(l.Monitor, int(descriptor))
		s.socket.tracker.StartWatch(int(descriptor))
	})
	return s, nil
}

func (s *httpSocket) Read(buffer []byte) (int, error) { return s.splitter.Read(s.waitAndRead, buffer) }

func (s *httpSocket) waitAndRead(buffer []byte) (int, error) {
	count, err := arrival.WaitAndRead(s.raw, func(descriptor int) (int, error) {
		return s.tracker.Read(syscall.Read, descriptor, buffer)
	})
	if failure, isOperationError := errors.AsType[*net.OpError](err); isOperationError {
		err = failure.Err
	}
	if err != nil && !errors.Is(err, io.EOF) {
		// net/http answers any other error with status 400, also the timeout of an idle connection.
		err = &net.OpError{Op: "read", Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: err}
	}
	return count, err
}

func (s *httpSocket) Close() error {
	s.tracker.Close()
	return s.Conn.Close()
}

// Read implements io.Reader. net/http reads only while the current request is incomplete, except for one byte with which
// it detects a close while a handler runs. That read dates nothing, because whole requests may be buffered before it.
func (s *HTTPStream) Read(buffer []byte) (int, error) {
	if s.needsHandshake {
		s.needsHandshake = false
		if !s.runHandshake() {
			return 0, io.EOF
		}
	}
	count, err := s.splitter.Read(s.readPlainText, buffer)
	if errors.Is(err, io.EOF) {
		s.hasInputEnded.Store(true)
	}
	if count > 0 && len(buffer) > 1 {
		arrivedAt := s.socket.tracker.GetLowerBound()
		if !s.splitter.IsHolding && !s.hasTrailingInput {
			_ = s.socket.raw.Control(func(descriptor uintptr) {
				arrivedAt = s.socket.tracker.MeasureLastByteTime(int(descriptor))
			})
		}
		s.arrivedAt.Store(int64(arrivedAt))
	}
	return count, err
}

func (s *HTTPStream) readPlainText(buffer []byte) (int, error) {
	// Only a read that leaves room shows that TLS holds no more, and the rest of a large body fills buffer exactly.
	if len(buffer) > 1 {
		buffer = buffer[:len(buffer)-1]
	}
	count, err := s.Conn.Read(buffer)
	s.hasTrailingInput = err != nil || count == len(buffer) || s.socket.splitter.IsHolding
	return count, err
}

// runHandshake does what net/http does for a *tls.Conn, and reports whether it has succeeded.
func (s *HTTPStream) runHandshake() bool {
	server := s.listener.Server
	// A deadline fails only on a closed connection.
	_ = s.SetDeadline(time.Now().Add(server.ReadHeaderTimeout))
	err := s.Conn.(*tls.Conn).HandshakeContext(s.socket.Context)
	if err == nil {
		_, _ = s.SetWriteDeadline(time.Time{}), s.SetReadDeadline(time.Now().Add(server.ReadHeaderTimeout))
		return true
	}
	// Conn is set if the first bytes are no TLS record. An HTTP method starts with an upper-case letter.
	header, isHeaderError := errors.AsType[tls.RecordHeaderError](err)
	if isHeaderError && header.Conn != nil && header.RecordHeader[0] >= 'A' && header.RecordHeader[0] <= 'Z' {
		_, _ = io.WriteString(header.Conn, plainRequestReply)
		err = errors.New("client sent an HTTP request to an HTTPS server")
	}
	server.ErrorLog.Printf("http: TLS handshake error from %s: %v", s.RemoteAddr(), err)
	return false
}

// CloseWrite lets net/http end its last reply without a reset.
func (s *HTTPStream) CloseWrite() error { return s.Conn.(interface{ CloseWrite() error }).CloseWrite() }

// GetArrivalTime returns a time before which the current request had not arrived, once its body has been read.
func (s *HTTPStream) GetArrivalTime() host.Time { return host.Time(s.arrivedAt.Load()) }

// HasClosed implements gateway.Peer. The end of a request's context follows a close too late to stop a renewal.
func (s *HTTPStream) HasClosed() bool {
	hasClosed := true // Control fails after Close.
	_ = s.socket.raw.Control(func(descriptor uintptr) { hasClosed = arrival.HasPeerClosed(int(descriptor)) })
	return hasClosed || s.hasInputEnded.Load()
}

type httpStreamKey struct{}

// GetRequestContext returns that of the Conn, with a value for FindHTTPStream.
func (s *HTTPStream) GetRequestContext() context.Context {
	return context.WithValue(s.socket.GetRequestContext(), httpStreamKey{}, s)
}

// FindHTTPStream returns the stream from whose GetRequestContext ctx derives, or nil.
func FindHTTPStream(ctx context.Context) *HTTPStream {
	s, _ := ctx.Value(httpStreamKey{}).(*HTTPStream)
	return s
}
