package bench

import (
	"fmt"
	"net"
	"sync"
	"syscall"
)

// queuedSocket is a TCP connection whose Write never blocks, so that a gateway that has stopped
// reading cannot delay the requests to the others. What the kernel does not accept at once is queued
// for a temporary goroutine. The generator's limit on outstanding operations bounds the queue.
type queuedSocket struct {
	net.Conn
	raw syscall.RawConn
	// writeOnce makes one attempt to write unwritten. It is a field so that Write does not allocate.
	writeOnce func(descriptor uintptr) bool

	mutex     sync.Mutex
	unwritten []byte
	queue     []byte
	draining  bool // True while drainQueue runs; it then does all writing.
}

func newQueuedSocket(socket net.Conn) (net.Conn, error) {
	provider, ok := socket.(syscall.Conn)
	if !ok {
		return nil, fmt.Errorf("socket of type %T has no file descriptor", socket)
	}
	raw, err := provider.SyscallConn()
	s := &queuedSocket{Conn: socket, raw: raw}
	s.writeOnce = func(descriptor uintptr) bool {
		// After an error the bytes stay unwritten, and drainQueue meets the error again if it persists.
		if size, err := syscall.Write(int(descriptor), s.unwritten); err == nil {
			s.unwritten = s.unwritten[size:]
		}
		return true
	}
	return s, err
}

func (s *queuedSocket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unwritten = data
	if !s.draining {
		if err := s.raw.Write(s.writeOnce); err != nil {
			return 0, err
		}
	}
	s.queue, s.unwritten = append(s.queue, s.unwritten...), nil
	if len(s.queue) > 0 && !s.draining {
		s.draining = true
		go s.drainQueue()
	}
	return len(data), nil
}

// drainQueue closes the socket if a write fails, which reports the failure to the reader.
func (s *queuedSocket) drainQueue() {
	for {
		s.mutex.Lock()
		data := s.queue
		s.queue, s.draining = nil, len(data) > 0
		s.mutex.Unlock()
		if len(data) == 0 {
			return
		}
		if _, err := s.Conn.Write(data); err != nil {
			_ = s.Close()
		}
	}
}
