package bench

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tervola/quorate/internal/base/nonblocking"
)

// pollSet is a level-triggered epoll instance. Only waitForEvents is not safe for concurrent use.
//
// Its waits bypass the Go scheduler, whose handoffs would cost more than the work between two of them. They keep one
// of the process's threads, and the runtime's preemption signal ends them early.
type pollSet struct {
	descriptor int
	events     [maxRoundEventCount]unix.EpollEvent
	ready      [maxRoundEventCount]int
}

func newPollSet() (*pollSet, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &pollSet{descriptor: descriptor}, os.NewSyscallError("epoll_create1", err)
}

// addSocket makes waitForEvents return key while the socket is readable.
func (p *pollSet) addSocket(descriptor, key int) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(key)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event))
}

// watchOutput selects whether a writable socket is returned too.
func (p *pollSet) watchOutput(descriptor, key int, isEnabled bool) {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(key)}
	if isEnabled {
		event.Events |= unix.EPOLLOUT
	}
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_MOD, descriptor, &event) // It cannot fail for a member.
}

func (p *pollSet) removeSocket(descriptor int) {
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil) // It cannot fail for a member.
}

// waitForEvents returns the keys of ready sockets, valid until the next call. It may return none before timeout.
func (p *pollSet) waitForEvents(timeout time.Duration) []int {
	count, _ := nonblocking.CallKernel(unix.SYS_EPOLL_PWAIT, p.descriptor, p.events[:])
	if count <= 0 && timeout > 0 {
		// The timeout of epoll_wait is in whole milliseconds.
		waitPrecisely([]unix.PollFd{{Fd: int32(p.descriptor), Events: unix.POLLIN}}, timeout)
		count, _ = nonblocking.CallKernel(unix.SYS_EPOLL_PWAIT, p.descriptor, p.events[:])
	}
	ready := p.ready[:max(count, 0)]
	for i := range ready {
		ready[i] = int(p.events[i].Fd)
	}
	return ready
}

func (p *pollSet) close() { _ = unix.Close(p.descriptor) }

// sleepPrecisely replaces time.Sleep, which rounds a short delay up to 1 ms. A signal may end it early.
func sleepPrecisely(duration time.Duration) { waitPrecisely(nil, duration) }

func waitPrecisely(descriptors []unix.PollFd, timeout time.Duration) {
	limit := unix.NsecToTimespec(timeout.Nanoseconds())
	_, _, _ = unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(unsafe.SliceData(descriptors))),
		uintptr(len(descriptors)), uintptr(unsafe.Pointer(&limit)), 0, 0, 0)
}
