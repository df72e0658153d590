//go:build !linux

package arrival

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// readableSet polls every socket. Without epoll, no duplicate replaces a descriptor.
type readableSet struct{ descriptors map[uint64]int }

func newReadableSet() (*readableSet, error) { return &readableSet{map[uint64]int{}}, nil }

func (s *readableSet) addSocket(descriptor int, id uint64) error {
	s.descriptors[id] = descriptor
	return nil
}

func (s *readableSet) removeSocket(id uint64) { delete(s.descriptors, id) }

func (s *readableSet) findReadable() (ids []uint64, _ error) {
	for id, descriptor := range s.descriptors {
		if CountUnreadBytes(descriptor) > 0 {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

func (s *readableSet) close() {}

// CountUnreadBytes returns the size of the input that the kernel holds.
func CountUnreadBytes(descriptor int) int {
	const fionread = 0x4004667f                        // As on macOS and the BSDs.
	count, _ := unix.IoctlGetInt(descriptor, fionread) // If it fails, so does the next read.
	return count
}

// HasPeerClosed sees the end of input only once all before it has been read.
func HasPeerClosed(descriptor int) bool {
	count, _, err := unix.Recvfrom(descriptor, make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
	return (err == nil && count == 0) || errors.Is(err, unix.ECONNRESET)
}

// measureAges needs Linux.
func measureAges(int) (inputAge, outputAge time.Duration, isKnown bool) { return 0, 0, false }

// GetMaxError is 0, since no time comes from the kernel.
func GetMaxError() time.Duration { return 0 }
