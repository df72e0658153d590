//go:build !linux

package respserver

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// pollSet does not exist without epoll: every connection keeps its own goroutine.
type pollSet struct{}

func newPollSet() (*pollSet, error)                     { return nil, errors.ErrUnsupported }
func (*pollSet) addDescriptor(int) error                { return errors.ErrUnsupported }
func (*pollSet) wakeDescriptor(int)                     {}
func (*pollSet) removeDescriptor(int)                   {}
func (*pollSet) collectEvents(bool) ([]pollEvent, bool) { return nil, false }
func (*pollSet) sleep(time.Duration)                    {}
func (*pollSet) interruptWait()                         {}
func (*pollSet) close()                                 {}

type pollEvent struct{}

func (pollEvent) getDescriptor() int { return -1 }
func (pollEvent) isHangUp() bool     { return false }

// countUnreadBytes returns the size of the input that the kernel holds.
func countUnreadBytes(descriptor int) int {
	const fionread = 0x4004667f                        // As on macOS and the BSDs.
	count, _ := unix.IoctlGetInt(descriptor, fionread) // If it fails, so does the next read.
	return count
}

// hasPeerClosed sees the end of input only once all before it has been read.
func hasPeerClosed(descriptor int) bool {
	count, _, err := unix.Recvfrom(descriptor, make([]byte, 1), unix.MSG_PEEK|unix.MSG_DONTWAIT)
	return (err == nil && count == 0) || errors.Is(err, unix.ECONNRESET)
}

// getCloseDelay returns 0, which means unknown.
func getCloseDelay(int) time.Duration { return 0 }
