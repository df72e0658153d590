package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxVectors is IOV_MAX.
const maxVectors = 1024

// rawSocket reads and writes a non-blocking socket without telling the Go scheduler about the system
// calls. An ordinary call wakes the runtime's monitor thread, which then polls every 20 µs and hands the
// caller's processor to another thread. See journal/peer-transport.md.
//
// One read and one write may be in progress at a time.
type rawSocket struct {
	net.Conn
	descriptor  syscall.RawConn
	read, write vectoredCall
}

// vectoredCall is a reusable readv or writev.
type vectoredCall struct {
	number  uintptr
	vectors []unix.Iovec
	count   uintptr
	errno   unix.Errno
	// callback is the bound attempt method. As a field it costs no allocation.
	callback func(descriptor uintptr) bool
}

func wrapSocket(socket net.Conn) (net.Conn, error) {
	tcp, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return socket, nil
	}
	descriptor, err := tcp.SyscallConn()
	s := &rawSocket{Conn: socket, descriptor: descriptor}
	s.read = vectoredCall{number: unix.SYS_READV, callback: s.read.attemptCall}
	s.write = vectoredCall{number: unix.SYS_WRITEV, callback: s.write.attemptCall}
	return s, err
}

func (c *vectoredCall) attemptCall(descriptor uintptr) (isDone bool) {
	for c.errno = unix.EINTR; c.errno == unix.EINTR; {
		c.count, _, c.errno = unix.RawSyscall(c.number, descriptor, uintptr(unsafe.Pointer(&c.vectors[0])), uintptr(len(c.vectors)))
	}
	return c.errno != unix.EAGAIN
}

// transferBytes makes one successful call over the bytes of buffers from offset on. wait is RawConn's Read or Write.
func (c *vectoredCall) transferBytes(wait func(func(uintptr) bool) error, buffers [][]byte, offset int) (int, error) {
	c.vectors = c.vectors[:0]
	for _, buffer := range buffers {
		if offset < len(buffer) && len(c.vectors) < maxVectors {
			vector := unix.Iovec{Base: &buffer[offset]}
			vector.SetLen(len(buffer) - offset)
			c.vectors = append(c.vectors, vector)
		}
		offset = max(offset-len(buffer), 0)
	}
	if len(c.vectors) == 0 {
		return 0, nil
	}
	defer clear(c.vectors)
	if err := wait(c.callback); err != nil {
		return 0, err
	}
	if c.errno != 0 {
		return 0, os.NewSyscallError("socket I/O", c.errno)
	}
	return int(c.count), nil
}

// Read implements net.Conn.
func (s *rawSocket) Read(buffer []byte) (int, error) {
	count, err := s.read.transferBytes(s.descriptor.Read, [][]byte{buffer}, 0)
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

// Write implements net.Conn.
func (s *rawSocket) Write(buffer []byte) (int, error) { return s.writeVectors([][]byte{buffer}) }

func (s *rawSocket) writeVectors(buffers [][]byte) (written int, err error) {
	for size, count := sumLengths(buffers), 0; written < size && err == nil; written += count {
		count, err = s.write.transferBytes(s.descriptor.Write, buffers, written)
	}
	return written, err
}
