package alarm

import (
	"encoding/binary"
	"errors"
	"os"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/tervola/quorate/internal/base/nonblocking"
)

// Signal resumes one waiting goroutine the next time that the scheduler polls the network. A channel would also wake an
// idle thread. So if the goroutine that raises a Signal then blocks, its own thread continues with the waiting one. If it
// keeps running and no thread polls, the runtime does so within 10 ms.
type Signal struct {
	// file is an eventfd. Each write is an edge for the poller, so its counter is never read.
	file     *os.File
	raw      syscall.RawConn
	isRaised atomic.Bool
}

var eventIncrement = binary.NativeEndian.AppendUint64(nil, 1)

// NewSignal returns a Signal that is not raised. The caller must call Close.
func NewSignal() (*Signal, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("eventfd", err)
	}
	file := os.NewFile(uintptr(descriptor), "eventfd")
	raw, err := file.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Signal{file: file, raw: raw}, nil
}

// Raise is safe on any goroutine. Several calls may end only one Wait.
func (s *Signal) Raise() {
	s.isRaised.Store(true)
	// Control fails only after Close, and the write only after 2^64 others.
	_ = s.raw.Control(func(descriptor uintptr) {
		_, _ = nonblocking.CallKernel(unix.SYS_WRITE, int(descriptor), eventIncrement)
	})
}

// Wait returns true after a Raise, or false after Close.
func (s *Signal) Wait() bool {
	return s.raw.Read(func(uintptr) bool { return s.isRaised.Swap(false) }) == nil
}

// Close ends the current Wait and all later ones.
func (s *Signal) Close() { _ = s.file.Close() }
