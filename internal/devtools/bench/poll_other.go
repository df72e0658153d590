//go:build !linux

package bench

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// pollSet has the methods of its Linux counterpart. Each wait takes time in proportion to the number of sockets.
type pollSet struct {
	mutex sync.Mutex
	// requests and keys are indexed by descriptor. poll skips a negative Fd.
	requests []unix.PollFd
	keys     []int
}

func newPollSet() (*pollSet, error) { return new(pollSet), nil }

func (p *pollSet) addSocket(descriptor, key int) error {
	p.watchOutput(descriptor, key, false)
	return nil
}

func (p *pollSet) watchOutput(descriptor, key int, isEnabled bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.requests) <= descriptor {
		p.requests = append(p.requests, unix.PollFd{Fd: -1})
		p.keys = append(p.keys, 0)
	}
	p.requests[descriptor] = unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}
	p.keys[descriptor] = key
	if isEnabled {
		p.requests[descriptor].Events |= unix.POLLOUT
	}
}

func (p *pollSet) removeSocket(descriptor int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requests[descriptor] = unix.PollFd{Fd: -1}
}

func (p *pollSet) waitForEvents(timeout time.Duration) (ready []int) {
	p.mutex.Lock()
	count, _ := unix.Poll(p.requests, 0)
	for i := 0; i < len(p.requests) && len(ready) < count; i++ {
		if p.requests[i].Revents != 0 {
			ready = append(ready, p.keys[i])
		}
	}
	p.mutex.Unlock()
	if len(ready) == 0 && timeout > 0 {
		sleepPrecisely(min(timeout, minRoundInterval))
	}
	return ready
}

func (p *pollSet) close() {}

func sleepPrecisely(duration time.Duration) {
	timeout := unix.NsecToTimeval(duration.Nanoseconds())
	_, _ = unix.Select(0, nil, nil, nil, &timeout)
}
