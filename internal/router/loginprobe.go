package router

import (
	"context"
	"sync"
)

// loginProbes lets the logins of a pool share their probes. After a stall thousands of clients log in at once, and a
// probe for each would add to the leader's load, and exceed the number that a node accepts of one link.
type loginProbes struct {
	mutex sync.Mutex
	// next has not been sent, so it follows the arrival of all that wait for it. It is nil unless isRunning.
	next      *sharedProbe
	isRunning bool
}

type sharedProbe struct {
	// ended is closed after err has been set.
	ended chan struct{}
	err   error
}

// awaitProbe returns the result of a call of probe that begins after this one. Those calls do not overlap.
func (l *loginProbes) awaitProbe(ctx context.Context, probe func() error) error {
	l.mutex.Lock()
	if l.next == nil {
		l.next = &sharedProbe{ended: make(chan struct{})}
	}
	shared := l.next
	if !l.isRunning {
		l.isRunning = true
		go l.runProbes(probe)
	}
	l.mutex.Unlock()
	select {
	case <-shared.ended:
		return shared.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (l *loginProbes) runProbes(probe func() error) {
	for shared := l.takeNext(); shared != nil; shared = l.takeNext() {
		shared.err = probe()
		close(shared.ended)
	}
}

func (l *loginProbes) takeNext() *sharedProbe {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	shared := l.next
	l.next = nil
	l.isRunning = shared != nil
	return shared
}

// probeLogin is probeLeader for a client's login.
func (n *nodeConnection) probeLogin(ctx context.Context) error {
	return n.loginProbes.awaitProbe(ctx, func() error {
		ctx, cancel := context.WithTimeout(n.ctx, verifyTimeout)
		defer cancel()
		return n.probeLeader(ctx)
	})
}
