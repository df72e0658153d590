package router

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/tervola/quorate/internal/base/sharedcall"
)

// sharedLogins lets concurrent logins with equal credentials share their attempts at the nodes. So any number of clients
// with an outdated password take one of the loginSlotCount slots.
type sharedLogins struct {
	mutex  sync.Mutex
	logins map[credentials]*sharedLogin
}

type sharedLogin struct {
	attempts sharedcall.Group
	// ctx has the values of the first login's context, and ends when none waits.
	ctx    context.Context
	cancel func()
	// accepted is the result of the last attempt that has succeeded.
	accepted atomic.Pointer[login]
	// sharedLogins.mutex guards waiterCount.
	waiterCount int
}

// awaitAttempt returns the result of a call of attempt that begins after this one.
func (s *sharedLogins) awaitAttempt(
	ctx context.Context, given credentials, attempt func(context.Context, credentials) (*login, error),
) (*login, error) {
	shared := s.addWaiter(ctx, given)
	defer s.removeWaiter(given)
	err := shared.attempts.AwaitCall(ctx, func() error {
		accepted, err := attempt(shared.ctx, given)
		if err == nil {
			shared.accepted.Store(accepted)
		}
		return err
	})
	if err != nil && ctx.Err() != nil {
		return nil, errLoginOverload
	}
	return shared.accepted.Load(), err
}

func (s *sharedLogins) addWaiter(ctx context.Context, given credentials) *sharedLogin {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shared := s.logins[given]
	if shared == nil {
		shared = &sharedLogin{}
		shared.ctx, shared.cancel = context.WithCancel(context.WithoutCancel(ctx))
		s.logins[given] = shared
	}
	shared.waiterCount++
	return shared
}

func (s *sharedLogins) removeWaiter(given credentials) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shared := s.logins[given]
	if shared.waiterCount--; shared.waiterCount == 0 {
		shared.cancel()
		delete(s.logins, given)
	}
}
