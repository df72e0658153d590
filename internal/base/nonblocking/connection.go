// Package nonblocking makes short socket calls without telling the Go scheduler. In a mostly idle process an
// ordinary system call wakes the runtime's monitor thread, which then polls every 20 µs, at several times the
// cost of the call. See journal/idle-cpu.md.
package nonblocking

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

// maxCallBytes bounds how long a call keeps its processor. Larger ones go through the scheduler.
const maxCallBytes = 64 << 10

// Connection is a TCP connection for one reader and one writer at a time.
type Connection struct {
	*net.TCPConn
	reader, writer *direction
	// immediateWriter fails with EAGAIN instead of waiting.
	immediateWriter *direction
}

// WrapConnection returns connection as a *Connection if it is an open TCP connection, and otherwise unchanged.
func WrapConnection(connection net.Conn) net.Conn {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return connection
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return connection
	}
	return &Connection{
		TCPConn:         tcp,
		reader:          newDirection("read", raw.Read, ReadSocket, true),
		writer:          newDirection("write", raw.Write, WriteSocket, true),
		immediateWriter: newDirection("write", raw.Write, WriteSocket, false),
	}
}

// Read implements io.Reader.
func (c *Connection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 || len(buffer) > maxCallBytes {
		return c.TCPConn.Read(buffer)
	}
	count, err := c.reader.transferBytes(buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

// Write implements io.Writer.
func (c *Connection) Write(data []byte) (total int, err error) {
	if len(data) > maxCallBytes {
		return c.TCPConn.Write(data)
	}
	for count := 0; total < len(data) && err == nil; total += count {
		count, err = c.writer.transferBytes(data[total:])
	}
	return total, err
}

// direction holds the arguments and results of a call, so that the call allocates no closure.
type direction struct {
	name string
	// poll calls attempt whenever the socket is ready, until attempt returns true.
	poll    func(attempt func(uintptr) bool) error
	attempt func(uintptr) bool
	data    []byte
	count   int
	err     error
}

func newDirection(
	name string, poll func(func(uintptr) bool) error, call func(int, []byte) (int, error), mayWait bool,
) *direction {
	d := &direction{name: name, poll: poll}
	d.attempt = func(descriptor uintptr) bool {
		for d.err = syscall.EINTR; errors.Is(d.err, syscall.EINTR); {
			d.count, d.err = call(int(descriptor), d.data)
		}
		return !mayWait || !errors.Is(d.err, syscall.EAGAIN)
	}
	return d
}

func (d *direction) transferBytes(data []byte) (int, error) {
	d.data = data
	err := d.poll(d.attempt)
	d.data = nil
	if err != nil {
		return 0, err
	}
	return max(d.count, 0), os.NewSyscallError(d.name, d.err)
}
