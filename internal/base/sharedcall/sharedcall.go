// Package sharedcall lets concurrent callers share the calls of one function. Unlike with singleflight, each gets the
// result of a call that began after its own arrival.
package sharedcall

import (
	"context"
	"sync"
)

// Group is safe for concurrent use. The zero value is ready.
type Group struct {
	mutex sync.Mutex
	// next has not begun, so it follows the arrival of all that wait for it. It is nil unless isRunning.
	next      *sharedCall
	isRunning bool
}

type sharedCall struct {
	// ended is closed after err has been set.
	ended chan struct{}
	err   error
}

// AwaitCall returns the result of a call of run that begins after this one. Those calls do not overlap. Every caller
// must pass an equivalent function.
func (g *Group) AwaitCall(ctx context.Context, run func() error) error {
	g.mutex.Lock()
	if g.next == nil {
		g.next = &sharedCall{ended: make(chan struct{})}
	}
	shared := g.next
	if !g.isRunning {
		g.isRunning = true
		go g.runCalls(run)
	}
	g.mutex.Unlock()
	select {
	case <-shared.ended:
		return shared.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (g *Group) runCalls(run func() error) {
	for shared := g.takeNext(); shared != nil; shared = g.takeNext() {
		shared.err = run()
		close(shared.ended)
	}
}

func (g *Group) takeNext() *sharedCall {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	shared := g.next
	g.next = nil
	g.isRunning = shared != nil
	return shared
}
