package nonblocking

import (
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// Spool is a Connection whose Write never blocks once Enable is called. It keeps what the socket does not accept until
// Drain, so TLS on top of it does not block either. Write is safe for concurrent use.
type Spool struct {
	*Connection
	isEnabled atomic.Bool

	mutex  sync.Mutex
	unsent []byte
	// isDraining says that Drain is writing bytes that precede unsent.
	isDraining bool
}

// NewSpool returns a Spool on socket.
func NewSpool(socket *net.TCPConn) *Spool {
	return &Spool{Connection: WrapConnection(socket).(*Connection)}
}

// Enable ends the blocking writes of a handshake.
func (s *Spool) Enable() { s.isEnabled.Store(true) }

// Write implements io.Writer.
func (s *Spool) Write(data []byte) (int, error) {
	if !s.isEnabled.Load() {
		return s.Connection.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writtenBytes := 0
	if len(s.unsent) == 0 && !s.isDraining {
		var err error
		writtenBytes, err = s.immediateWriter.transferBytes(data[:min(len(data), maxCallBytes)])
		if err != nil && !errors.Is(err, syscall.EAGAIN) {
			return 0, err
		}
	}
	s.unsent = append(s.unsent, data[writtenBytes:]...)
	return len(data), nil
}

// HasUnsent reports whether Drain has anything to write.
func (s *Spool) HasUnsent() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.unsent) > 0
}

// Drain blocks until the socket has accepted every byte. One goroutine at a time may call it.
func (s *Spool) Drain() error {
	for {
		s.mutex.Lock()
		data := s.unsent
		s.unsent = nil
		s.isDraining = len(data) > 0
		s.mutex.Unlock()
		if len(data) == 0 {
			return nil
		}
		if _, err := s.Connection.Write(data); err != nil {
			return err
		}
	}
}
