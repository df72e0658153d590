package respserver

import (
	"cmp"
	"context"
	"sync"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// A request is authorized when it is read, in a control state that may be outdated already. Three further checks
// end access for requests in progress; see journal/revocation.md.
//
//   - The write leader checks each request again, so a stale node can neither write nor read through it.
//   - A replica accepts no log entry before it has the users that its source had (replication.Log.AccessVersion).
//     So whoever has read local data, and then checks on the loop, sees every revocation that preceded the data.
//   - A change of the users ends the reads that are waiting, with the error that a new one would get. A right may have
//     been granted again before the read arrived, so a NOPERM waits for a confirmation of the state.
//
// A request with an effect keeps its own reply, which alone is true of it.

var errAccessChanged = api.Errorf(api.CodeRefused,
	"the user's rights have changed, and this server's control state may have been outdated").WithReason(api.ErrorBehind)

// watchSet holds the goroutines that wait on behalf of a user.
type watchSet struct {
	mutex   sync.Mutex
	watches map[*watch]struct{}
}

type watch struct {
	check  func(*metadata.State) error
	cancel context.CancelCauseFunc
}

func (w *watch) applyState(state *metadata.State) {
	if err := w.check(state); err != nil {
		w.cancel(err)
	}
}

// watchAccess returns a context that ends, with check's error as its cause, once the control state fails check.
// The caller must call the returned function when it stops waiting.
func (s *Server) watchAccess(parent context.Context, check func(*metadata.State) error) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(parent)
	w, set := &watch{check, cancel}, &s.watchSet
	set.mutex.Lock()
	defer set.mutex.Unlock()
	set.watches[w] = struct{}{}
	w.applyState(s.GetState())
	return ctx, func() {
		cancel(nil)
		set.mutex.Lock()
		defer set.mutex.Unlock()
		delete(set.watches, w)
	}
}

// revokeAccess runs on the loop after state has replaced previous.
func (s *Server) revokeAccess(previous, state *metadata.State) {
	if previous != nil && auth.HasRevocation(previous, state) {
		check := func(request *api.Request) *api.Error { return auth.CheckRequest(s.GetState(), request) }
		s.RevokeReads(check, s.confirmState)
	}
	s.watchSet.mutex.Lock()
	defer s.watchSet.mutex.Unlock()
	for w := range s.watchSet.watches {
		w.applyState(state)
	}
}

// RevokeReads replaces the unsent reply of each forwarded read for which check returns an error. It runs on the loop,
// and so does check, which reads the latest state. A NOPERM is sent only if check repeats it after confirm, which
// returns nil once that state includes the one that the write leader had at some time during the call.
func (s *Server) RevokeReads(check func(*api.Request) *api.Error, confirm func(context.Context) error) {
	var unconfirmed []*command
	for _, c := range s.registry.listConnections() {
		unconfirmed = append(unconfirmed, c.revokeReads(check)...)
	}
	if len(unconfirmed) == 0 {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(s.registry.abortContext, denialTimeout)
		defer cancel()
		err := confirm(ctx)
		s.config.Post(func() {
			for _, cmd := range unconfirmed {
				cmd.revocation = errAccessChanged
				if err == nil {
					cmd.revocation = cmp.Or(check(&cmd.call.Request), errAccessChanged)
				}
				cmd.markReady()
			}
		})
	}()
}

// revokeReads returns the commands that check denies with NOPERM. They are not ready, even if they were before.
func (c *connection) revokeReads(check func(*api.Request) *api.Error) (unconfirmed []*command) {
	c.flushMutex.Lock()
	defer c.flushMutex.Unlock()
	c.pipeline.mutex.Lock()
	defer c.pipeline.mutex.Unlock()
	for cmd := c.pipeline.commands.first; cmd != nil; cmd = cmd.next {
		if !cmd.forwarded || cmd.revocation != nil || hasEffect(&cmd.call.Request) {
			continue
		}
		if cmd.revocation = check(&cmd.call.Request); cmd.revocation == nil {
			continue
		}
		if !cmd.ready.Swap(false) {
			c.abandonedCount.Add(1)
		}
		if cmd.revocation.Code == api.CodeNoPerm {
			unconfirmed = append(unconfirmed, cmd)
		} else {
			cmd.markReady()
		}
	}
	return unconfirmed
}

// reviewRevocation returns the reply to a read that denial, a NOPERM of this node's state, has ended.
func (a Access) reviewRevocation(ctx context.Context, request *api.Request, denial error) error {
	return a.reviewDenial(ctx, a.server.readClock(), denial, func() error {
		return cmp.Or(auth.CheckRequest(a.state, request), errAccessChanged)
	})
}

func hasEffect(request *api.Request) bool {
	return request.Kind == api.KindWrite || request.Kind == api.KindCancel
}

// checkRead returns nil for a request with an effect.
func checkRead(state *metadata.State, request *api.Request) *api.Error {
	if hasEffect(request) {
		return nil
	}
	return auth.CheckRequest(state, request)
}
