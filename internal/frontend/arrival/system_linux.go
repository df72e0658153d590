package arrival

import (
	"errors"

	"golang.org/x/sys/unix"
)

// readableSet is a level-triggered epoll instance on which nobody waits, so an arrival wakes no thread. The cost of a
// poll grows only with the number of sockets that have received input since the last one.
type readableSet struct {
	descriptor int
	events     []unix.EpollEvent
	ids        []uint64
}

func newReadableSet() (*readableSet, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &readableSet{descriptor: descriptor, events: make([]unix.EpollEvent, 64)}, err
}

func (s *readableSet) addSocket(descriptor int, id uint64) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(id), Pad: int32(id >> 32)}
	return unix.EpollCtl(s.descriptor, unix.EPOLL_CTL_ADD, descriptor, &event)
}

// removeSocket does nothing: the kernel removes a socket when its last descriptor is closed, in whichever process.
func (s *readableSet) removeSocket(uint64) {}

// findReadable returns the ids of all sockets with input, valid until the next call. They may include removed ones.
func (s *readableSet) findReadable() ([]uint64, error) {
	count, err := unix.EpollWait(s.descriptor, s.events, 0)
	if err != nil {
		return nil, err
	}
	if count == len(s.events) {
		s.events = make([]unix.EpollEvent, 4*count)
		return s.findReadable()
	}
	s.ids = s.ids[:0]
	for _, event := range s.events[:count] {
		s.ids = append(s.ids, uint64(uint32(event.Fd))|uint64(uint32(event.Pad))<<32)
	}
	return s.ids, nil
}

func (s *readableSet) close() { _ = unix.Close(s.descriptor) }

// CountUnreadBytes returns the size of the input that the kernel holds.
func CountUnreadBytes(descriptor int) int {
	count, _ := unix.IoctlGetInt(descriptor, unix.SIOCINQ) // If it fails, so does the next read.
	return count
}

// HasPeerClosed also sees an end of input behind unread bytes.
func HasPeerClosed(descriptor int) bool {
	polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}
	for {
		if count, err := unix.Poll(polled, 0); !errors.Is(err, unix.EINTR) {
			return count != 0
		}
	}
}
