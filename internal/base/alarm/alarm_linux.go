package alarm

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tervola/quorate/internal/base/nonblocking"
)

// Alarm is a one-shot timer for one waiting goroutine. Set and Close are safe on any goroutine.
type Alarm struct {
	file *os.File
	raw  syscall.RawConn
}

// New returns an Alarm that is not set. The caller must call Close.
func New() (*Alarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	raw, err := file.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Alarm{file, raw}, nil
}

// Set replaces any earlier delay, and any expiry that Wait has not reported.
func (a *Alarm) Set(delay time.Duration) {
	// Control fails only after Close, and the call only for a negative time. A time of 0 would disarm the timer.
	_ = a.raw.Control(func(descriptor uintptr) {
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(delay, 1)))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
	})
}

// Wait returns true once the delay has passed, or false after Close.
func (a *Alarm) Wait() bool { return a.raw.Read(readExpiry) == nil }

// Sleep is Set and Wait, but returns only after the scheduler has polled the network, even if delay passes earlier.
func (a *Alarm) Sleep(delay time.Duration) {
	isSet := false
	_ = a.raw.Read(func(descriptor uintptr) bool { // It fails only after Close.
		if isSet {
			return readExpiry(descriptor)
		}
		isSet = true
		a.Set(delay)
		return false
	})
}

func readExpiry(descriptor uintptr) (hasExpired bool) {
	var expiryCount [8]byte
	_, err := nonblocking.CallKernel(unix.SYS_READ, int(descriptor), expiryCount[:])
	return err == nil
}

// Close ends the current Wait and all later ones.
func (a *Alarm) Close() { _ = a.file.Close() }
