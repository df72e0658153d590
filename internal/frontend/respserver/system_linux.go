package respserver

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tervola/quorate/internal/base/alarm"
	"github.com/tervola/quorate/internal/base/nonblocking"
)

// pollEvent says that a descriptor has new input.
type pollEvent unix.EpollEvent

func (e pollEvent) getDescriptor() int { return int(e.Fd) }

// isHangUp includes an urgent byte, at which a read ends although the socket has more.
func (e pollEvent) isHangUp() bool {
	return e.Events&(unix.EPOLLPRI|unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
}

const memberEvents = unix.EPOLLIN | unix.EPOLLPRI | unix.EPOLLRDHUP | unix.EPOLLET

// pollSet is an edge-triggered epoll instance. It reports each input once, so the poller learns the time of its arrival
// without reading it, and a long backlog does not slow the search for new input.
//
// Its goroutine waits in the Go runtime's poller, because a thread that blocks in epoll_wait may be the one that was
// watching the peers' sockets and the timers. The runtime would then notice those only after 10 ms. But a set that is
// registered with the runtime wakes a thread at each arrival, also between rounds. So only a gate is registered:
// another epoll instance, which holds the set as a one-shot member that is armed while the goroutine waits.
type pollSet struct {
	descriptor  int
	gate        *os.File
	rawGate     syscall.RawConn
	isGateArmed bool
	alarm       *alarm.Alarm
	// attempt is pollOnce, bound once.
	attempt    func(gate uintptr) bool
	events     [maxEventCount]pollEvent
	eventCount int
	mustWait   bool
}

func newPollSet() (*pollSet, error) {
	roundAlarm, err := alarm.New()
	if err != nil {
		return nil, err
	}
	descriptor, setErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	gate, gateErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	memberErr := unix.EpollCtl(gate, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{Events: unix.EPOLLONESHOT})
	// os.NewFile registers only a descriptor in non-blocking mode.
	modeErr := unix.SetNonblock(gate, true)
	set := &pollSet{descriptor: descriptor, gate: os.NewFile(uintptr(gate), "epoll gate"), alarm: roundAlarm}
	set.attempt = set.pollOnce
	set.rawGate, err = set.gate.SyscallConn()
	// SetReadDeadline fails if the registration did.
	err = errors.Join(setErr, gateErr, memberErr, modeErr, err, set.gate.SetReadDeadline(time.Time{}))
	if err != nil {
		set.close()
		return nil, err
	}
	return set, nil
}

func (s *pollSet) addDescriptor(descriptor int) error {
	return unix.EpollCtl(s.descriptor, unix.EPOLL_CTL_ADD, descriptor, &unix.EpollEvent{
		Events: memberEvents, Fd: int32(descriptor),
	})
}

// wakeDescriptor makes a member ready whenever it is writable too.
func (s *pollSet) wakeDescriptor(descriptor int) {
	event := unix.EpollEvent{Events: memberEvents | unix.EPOLLOUT, Fd: int32(descriptor)}
	_ = unix.EpollCtl(s.descriptor, unix.EPOLL_CTL_MOD, descriptor, &event) // It cannot fail for a member.
}

func (s *pollSet) removeDescriptor(descriptor int) {
	_ = unix.EpollCtl(s.descriptor, unix.EPOLL_CTL_DEL, descriptor, nil) // It cannot fail for a member.
}

// collectEvents returns up to maxEventCount events, which are valid until the next call. If mustWait is set, it waits
// for one. isOpen is false after interruptWait.
func (s *pollSet) collectEvents(mustWait bool) (events []pollEvent, isOpen bool) {
	s.mustWait = mustWait
	if s.rawGate.Read(s.attempt) != nil {
		return nil, false
	}
	return s.events[:max(s.eventCount, 0)], true
}

// pollOnce reports whether any descriptor is readable. If none is, it leaves the gate armed.
func (s *pollSet) pollOnce(gate uintptr) bool {
	if s.isGateArmed {
		// Taking the gate's event disarms it.
		count, _ := nonblocking.CallKernel(unix.SYS_EPOLL_PWAIT, int(gate), s.events[:1])
		if count <= 0 {
			return false
		}
		s.isGateArmed = false
	}
	s.eventCount, _ = nonblocking.CallKernel(unix.SYS_EPOLL_PWAIT, s.descriptor, s.events[:])
	if s.eventCount > 0 || !s.mustWait {
		return true
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
	if err := unix.EpollCtl(int(gate), unix.EPOLL_CTL_MOD, s.descriptor, &event); err != nil {
		panic(os.NewSyscallError("epoll_ctl", err))
	}
	s.isGateArmed = true
	return false
}

// sleep also lasts until the scheduler has polled the network, which it does when a core has no other goroutine to run,
// or else after 10 ms. It returns early after interruptWait.
func (s *pollSet) sleep(delay time.Duration) {
	s.alarm.Sleep(delay)
}

// interruptWait ends the current collectEvents or sleep, and all later ones.
func (s *pollSet) interruptWait() {
	s.alarm.Close()
	_ = s.gate.Close()
}

func (s *pollSet) close() {
	s.interruptWait()
	_ = unix.Close(s.descriptor)
}

// countUnreadBytes returns the size of the input that the kernel holds.
func countUnreadBytes(descriptor int) int {
	count, _ := unix.IoctlGetInt(descriptor, unix.SIOCINQ) // If it fails, so does the next read.
	return count
}

// hasPeerClosed also sees an end of input behind unread bytes.
func hasPeerClosed(descriptor int) bool {
	polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}
	for {
		if count, err := unix.Poll(polled, 0); !errors.Is(err, unix.EINTR) {
			return count != 0
		}
	}
}

// getCloseDelay returns the time between the arrivals of the last input and of the peer's close, which the kernel records
// as an acknowledgment. It returns 0 if that is unknown, as after any later output, which the peer acknowledges too.
func getCloseDelay(descriptor int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Last_data_sent < info.Last_data_recv {
		return 0
	}
	return max(time.Duration(info.Last_data_recv)-time.Duration(info.Last_ack_recv), 0) * time.Millisecond
}
