package frontend

import (
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// writeTimeout closes a connection whose client accepts less than backlogChunkBytes in that time.
	writeTimeout      = 30 * time.Second
	backlogChunkBytes = 256 << 10
)

// socket is a TCP connection whose Write never blocks. What the kernel does not accept at once goes to
// a backlog, which a temporary goroutine drains. TLS runs on top of it, and so never blocks either.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn
	// serverBytes is the sum of every socket's backlogBytes, among other output.
	serverBytes *atomic.Int64
	// backlogBytes includes the chunk being written. It is positive exactly while drainBacklog runs.
	backlogBytes atomic.Int64

	mutex         sync.Mutex
	backlogShrunk sync.Cond
	backlog       [][]byte
	// unwritten is the argument and result of writeOnce, which is bound once to avoid an allocation.
	unwritten []byte
	writeOnce func(descriptor uintptr) bool
}

func (s *socket) initialize(tcp *net.TCPConn, serverBytes *atomic.Int64) (err error) {
	s.TCPConn, s.serverBytes, s.backlogShrunk.L = tcp, serverBytes, &s.mutex
	s.writeOnce = func(descriptor uintptr) bool {
		// After any error, drainBacklog retries and detects whether it is permanent.
		if count, err := syscall.Write(int(descriptor), s.unwritten); err == nil {
			s.unwritten = s.unwritten[count:]
		}
		return true
	}
	s.raw, err = tcp.SyscallConn()
	return err
}

// Write implements io.Writer.
func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	remainder, idle := data, s.backlogBytes.Load() == 0
	if idle {
		s.unwritten = data
		err := s.raw.Write(s.writeOnce)
		remainder, s.unwritten = s.unwritten, nil
		if err != nil || len(remainder) == 0 {
			return len(data) - len(remainder), err
		}
		go s.drainBacklog()
	}
	for chunk := range slices.Chunk(remainder, backlogChunkBytes) {
		if last := len(s.backlog) - 1; last >= 0 && len(s.backlog[last])+len(chunk) <= backlogChunkBytes {
			s.backlog[last] = append(s.backlog[last], chunk...)
		} else {
			s.backlog = append(s.backlog, slices.Clone(chunk))
		}
	}
	s.addBacklogBytes(len(remainder))
	return len(data), nil
}

// SetWriteDeadline ignores the deadlines that TLS sets around its closing alert; drainBacklog has its own.
func (s *socket) SetWriteDeadline(time.Time) error { return nil }

func (s *socket) addBacklogBytes(count int) {
	s.serverBytes.Add(int64(count))
	s.backlogBytes.Add(int64(count))
}

func (s *socket) drainBacklog() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.backlog) > 0 {
		chunk := s.backlog[0]
		s.backlog[0], s.backlog = nil, s.backlog[1:]
		s.mutex.Unlock()
		deadlineErr := s.TCPConn.SetWriteDeadline(time.Now().Add(writeTimeout))
		if _, err := s.TCPConn.Write(chunk); errors.Join(deadlineErr, err) != nil {
			_ = s.Close() // Every later read and write then fails at once.
		}
		s.mutex.Lock()
		s.addBacklogBytes(-len(chunk))
		s.backlogShrunk.Broadcast()
	}
	s.backlog = nil
	_ = s.TCPConn.SetWriteDeadline(time.Time{}) // It fails only on a closed socket.
}

// waitForBacklog blocks until at most maxBytes are unwritten.
func (s *socket) waitForBacklog(maxBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.backlogBytes.Load() > maxBytes {
		s.backlogShrunk.Wait()
	}
}
