package respserver

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tervola/quorate/internal/base/nonblocking"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
)

// blockingFile is a descriptor that is registered with the Go runtime, so that goroutines can wait on it.
type blockingFile interface {
	io.ReadWriteCloser
	syscall.Conn
	SetReadDeadline(deadline time.Time) error
	SetWriteDeadline(deadline time.Time) error
}

// readMode says what the next Read does. fillBuffer sets readFirst, and Read advances it from there.
type readMode uint8

const (
	// readBlocking always waits for input, as a TLS handshake requires.
	readBlocking readMode = iota
	// readFirst waits for input unless the socket is polled. Every complete command that was read has started.
	readFirst
	// readMore does not wait.
	readMore
	// readDrained fails with EAGAIN, because the last Read has emptied the socket.
	readDrained
)

// socket is a TCP connection whose Write never blocks, and whose Read does not while the poller reads it.
// TLS runs on top of it, and inherits both properties.
//
// Only the connection's reader calls Read, Close and detachFile.
type socket struct {
	// Conn supplies the addresses.
	net.Conn
	readingStopped, isInterrupted atomic.Bool
	// connection is charged for the backlog.
	connection *connection
	// backlogBytes includes the chunk being written. It is positive exactly while drainBacklog runs.
	backlogBytes atomic.Int64

	// These fields belong to the reader.
	polled    bool
	readMode  readMode
	readBytes int64
	// hasInputEnded says that the reader has seen io.EOF. TLS reports that for a close_notify, which needs no FIN.
	hasInputEnded bool
	// prefix is input that has been read from descriptor but not parsed, of a connection that changes its process.
	prefix    []byte
	readAhead readAhead

	mutex sync.Mutex
	// descriptor is -1 once closed. Only the reader changes it, and so may use it without mutex.
	descriptor int
	// file owns descriptor. It is nil only while the socket is polled and has no backlog.
	file          blockingFile
	backlog       []backlogChunk
	backlogShrunk sync.Cond
	wasResumed    bool
}

func (s *socket) initialize(tcp clientlistener.Socket, c *connection) error {
	s.Conn = tcp
	s.file = tcp
	s.connection = c
	s.backlogShrunk.L = &s.mutex
	raw, err := tcp.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(func(descriptor uintptr) { s.descriptor = int(descriptor) })
}

// Read implements io.Reader.
func (s *socket) Read(buffer []byte) (count int, err error) {
	mode := s.readMode
	if mode == readDrained {
		return 0, syscall.EAGAIN
	}
	if mode == readMore && s.connection.inputDelay > 0 && !s.readingStopped.Load() && !s.isInterrupted.Load() {
		if err = s.readAhead.fill(s.descriptor, len(buffer)); err != nil {
			return 0, err
		}
	}
	isReadAhead := len(s.readAhead.unread) > 0
	defer func() {
		s.readBytes += int64(count)
		if mode != readBlocking && count < len(buffer) && !isReadAhead {
			s.readMode = readDrained
		} else if mode != readBlocking {
			s.readMode = readMore
		}
	}()
	if isReadAhead {
		return s.readAhead.take(buffer), nil
	}
	if s.readingStopped.Load() {
		return 0, errQuit
	}
	if s.isInterrupted.Load() {
		return 0, interruptedError{}
	}
	if len(s.prefix) > 0 {
		count = copy(buffer, s.prefix)
		s.prefix = s.prefix[count:]
		return count, nil
	}
	if mode != readMore {
		s.connection.inputAge.advanceMark(s)
	}
	if !s.polled && mode != readMore {
		count, err = s.file.Read(buffer)
		if errors.Is(err, os.ErrDeadlineExceeded) && s.isInterrupted.Load() {
			err = interruptedError{}
		}
		return count, err
	}
	return readDescriptor(s.descriptor, buffer)
}

// readDescriptor fails with EAGAIN instead of waiting.
func readDescriptor(descriptor int, buffer []byte) (int, error) {
	count, err := nonblocking.ReadSocket(descriptor, buffer)
	if count == 0 && err == nil {
		err = io.EOF
	}
	return max(count, 0), err
}

// SyscallConn implements syscall.Conn until the socket is first polled, and so during a TLS handshake.
func (s *socket) SyscallConn() (syscall.RawConn, error) { return s.connection.accepted.SyscallConn() }

// SetReadDeadline applies to a socket that is not polled.
func (s *socket) SetReadDeadline(deadline time.Time) error { return s.file.SetReadDeadline(deadline) }

// SetWriteDeadline ignores the deadlines that TLS sets around its closing alert; drainBacklog has its own.
func (s *socket) SetWriteDeadline(time.Time) error { return nil }

// Close releases the descriptor of a socket that is not polled.
func (s *socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.descriptor = -1
	return s.file.Close()
}

// getDescriptor is safe on any goroutine. The reader may close the result at any time.
func (s *socket) getDescriptor() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.descriptor
}

// stopReading makes the current Read and all later ones fail.
func (s *socket) stopReading() {
	s.readingStopped.Store(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.file != nil {
		_ = s.file.SetReadDeadline(time.Unix(1, 0))
	}
}

// abort makes all reads and writes fail. That wakes the reader, which calls Close.
func (s *socket) abort() {
	s.readingStopped.Store(true)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_ = syscall.Shutdown(s.descriptor, syscall.SHUT_RDWR) // It fails if the connection has already ended.
}

// discardInput ends the output and reads until the client stops sending. Closing a socket with unread
// input resets it, and the client would then lose the last replies.
func (s *socket) discardInput() {
	buffer := routerBufferPool.Get().(*[routerBufferBytes]byte)
	defer routerBufferPool.Put(buffer)
	ctx, cancel := context.WithTimeout(s.connection.context, closeTimeout)
	defer cancel()
	var pacer inputPacer
	err := syscall.Shutdown(s.descriptor, syscall.SHUT_WR)
	for start := time.Now(); err == nil && time.Since(start) < closeTimeout; {
		_ = s.file.SetReadDeadline(time.Now().Add(discardIdleTimeout))
		count, readErr := s.file.Read(buffer[:])
		err = cmp.Or(readErr, pacer.paceRead(ctx, s.connection, count))
	}
}

// detachFile makes the socket polled, and reports whether it could. It removes the socket from the Go
// runtime's epoll set, where each arrival would wake a thread; the only way is to close the descriptor.
func (s *socket) detachFile() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.backlogBytes.Load() > 0 {
		return false
	}
	duplicate, err := unix.FcntlInt(uintptr(s.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return false
	}
	_ = s.file.Close() // The duplicate keeps the connection open.
	s.descriptor = duplicate
	s.file = nil
	s.polled = true
	return true
}

// attachFile undoes detachFile.
func (s *socket) attachFile() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.polled = false
	s.getFileLocked()
}

func (s *socket) getFileLocked() blockingFile {
	if s.file == nil {
		s.file = os.NewFile(uintptr(s.descriptor), "client connection")
	}
	return s.file
}
