package eventloop

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const bootClockID = unix.CLOCK_BOOTTIME

// pollerAlarm makes short Go timers punctual. An otherwise idle Go runtime sleeps in epoll_wait, whose
// timeout is rounded up to 1 ms. The expiry of a timer descriptor in the same epoll set ends that sleep,
// and the runtime then runs its timers. See journal/event-loop.md.
type pollerAlarm struct {
	descriptor int
	// file registers descriptor with the runtime's poller. It is never read.
	file *os.File
}

func newPollerAlarm() (*pollerAlarm, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	return &pollerAlarm{descriptor, os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

func (a *pollerAlarm) setDelay(delay time.Duration) {
	// It fails only for an invalid descriptor or a negative delay.
	_ = unix.TimerfdSettime(a.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil)
}

func (a *pollerAlarm) close() { _ = a.file.Close() }
