package bench

import (
	"errors"
	"io"
	"net"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tervola/quorate/internal/base/nonblocking"
)

// socket is a TCP connection. Once it is detached, neither Read nor Write blocks, and TLS on top of it inherits that.
// So a gateway that has stopped reading cannot delay the requests to the others. It is not safe for concurrent use.
type socket struct {
	*net.TCPConn
	// descriptor replaces TCPConn's if isDetached.
	descriptor int
	isDetached bool
	// isReadable is cleared by each Read, so that one event of the poll set costs one system call.
	isReadable bool
	// backlog holds what the kernel has not accepted. The generator's limit on outstanding operations bounds it.
	backlog []byte
}

// detach takes the socket out of the Go runtime's poller, where each reply would wake a thread. The only way is to
// close its descriptor.
func (s *socket) detach() error {
	raw, err := s.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(original uintptr) {
		s.descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
	})
	if err != nil || controlErr != nil {
		return errors.Join(err, controlErr)
	}
	s.isDetached = true
	return s.TCPConn.Close()
}

// Read implements io.Reader. A detached socket without input returns EAGAIN.
func (s *socket) Read(buffer []byte) (int, error) {
	if !s.isDetached {
		return s.TCPConn.Read(buffer)
	}
	if !s.isReadable {
		return 0, syscall.EAGAIN
	}
	s.isReadable = false
	size, err := nonblocking.ReadSocket(s.descriptor, buffer)
	if size == 0 && err == nil {
		return 0, io.EOF
	}
	return max(size, 0), err
}

// Write implements io.Writer. A detached socket may leave some of data in backlog.
func (s *socket) Write(data []byte) (int, error) {
	if !s.isDetached {
		return s.TCPConn.Write(data)
	}
	if len(s.backlog) > 0 {
		s.backlog = append(s.backlog, data...)
		return len(data), nil
	}
	remainder, err := s.writeOnce(data)
	s.backlog = append(s.backlog, remainder...)
	return len(data), err
}

func (s *socket) writeBacklog() (err error) {
	s.backlog, err = s.writeOnce(s.backlog)
	return err
}

func (s *socket) writeOnce(data []byte) (remainder []byte, err error) {
	size, err := nonblocking.WriteSocket(s.descriptor, data)
	switch {
	case errors.Is(err, syscall.EAGAIN):
		return data, nil
	case err != nil || size == len(data):
		return nil, err
	}
	return data[size:], nil
}

// hasInput reports whether a detached socket has unread bytes.
func (s *socket) hasInput() bool {
	size, _, _ := unix.Recvfrom(s.descriptor, make([]byte, 1), unix.MSG_PEEK)
	return size > 0
}

// abort makes a detached socket readable, and every later read and write fail.
func (s *socket) abort() {
	_ = unix.Shutdown(s.descriptor, unix.SHUT_RDWR) // It fails only if the connection has already ended.
}

// Close implements io.Closer.
func (s *socket) Close() error {
	if s.isDetached {
		return unix.Close(s.descriptor)
	}
	return s.TCPConn.Close()
}
