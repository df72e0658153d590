package service

import (
	"cmp"
	"context"
	"sync"
	"time"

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

// DenialTimeout bounds the confirmation of a denial. With a password's hash, it fits the Go client's DialTimeout.
const DenialTimeout = 2500 * time.Millisecond

// ErrAccessChanged ends a read whose denial no confirmed state has repeated.
var ErrAccessChanged = api.Errorf(api.CodeRefused,
	"the user's rights have changed, and this server's control state may have been outdated").WithReason(api.ErrorBehind)

// ReadRevoker replaces the unsent reply of each submitted read for which check returns an error. It runs on the loop,
// and so does check, which reads the latest state. A NOPERM is sent only if check repeats it after confirm, which
// returns nil once that state includes the one that the write leader had at some time during the call.
type ReadRevoker func(check func(*api.Request) *api.Error, confirm func(context.Context) error)

// AddReadRevoker registers a protocol that keeps its calls in queues of its own. Call it before the loop starts.
func (s *Service) AddReadRevoker(revoke ReadRevoker) { s.readRevokers = append(s.readRevokers, revoke) }

// RevokeReads runs on the loop, and calls every ReadRevoker.
func (s *Service) RevokeReads(check func(*api.Request) *api.Error, confirm func(context.Context) error) {
	for _, revoke := range s.readRevokers {
		revoke(check, confirm)
	}
}

// watchSet holds the goroutines that wait on behalf of a user.
type watchSet struct {
	mutex   sync.Mutex
	watches map[*watch]struct{}
}

type watch struct {
	check func(*metadata.State) error
	// read is the request of an Access.Execute, or nil.
	read   *api.Request
	cancel context.CancelCauseFunc
}

func (w *watch) applyState(state *metadata.State) {
	if err := w.check(state); err != nil {
		w.cancel(err)
	}
}

// watchAccess returns a context that ends, with check's error as its cause, once the control state fails check.
// The caller must call the returned function when it stops waiting.
func (s *Service) watchAccess(
	parent context.Context, read *api.Request, check func(*metadata.State) error,
) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(parent)
	w, set := &watch{check, read, cancel}, &s.watchSet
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

// RefuseWaitingReads is RevokeReads for the reads of Access.Execute, in a router, whose state lacks the real rights. The
// client's next attempt gets the nodes' denial.
func (s *Service) RefuseWaitingReads(check func(*api.Request) *api.Error) {
	s.watchSet.mutex.Lock()
	defer s.watchSet.mutex.Unlock()
	for w := range s.watchSet.watches {
		if w.read != nil && check(w.read) != nil {
			w.cancel(ErrAccessChanged)
		}
	}
}

// revokeAccess runs on the loop after state has replaced previous.
func (s *Service) revokeAccess(previous, state *metadata.State) {
	if previous != nil && auth.HasRevocation(previous, state) {
		check := func(request *api.Request) *api.Error { return auth.CheckRequest(s.GetState(), request) }
		s.RevokeReads(check, s.backend.ConfirmState)
	}
	s.watchSet.mutex.Lock()
	defer s.watchSet.mutex.Unlock()
	for w := range s.watchSet.watches {
		w.applyState(state)
	}
}

// reviewRevocation returns the reply to a read that denial, a NOPERM of this node's state, has ended.
func (a Access) reviewRevocation(ctx context.Context, request *api.Request, denial error) error {
	return a.ReviewDenial(ctx, a.service.ReadClock(), denial, func() error {
		return cmp.Or(auth.CheckRequest(a.state, request), ErrAccessChanged)
	})
}

// HasEffect reports whether request may change the database.
func HasEffect(request *api.Request) bool {
	return request.Kind == api.KindWrite || request.Kind == api.KindCancel
}

// CheckRead returns the error with which state denies a read. It returns nil for a request with an effect.
func CheckRead(state *metadata.State, request *api.Request) *api.Error {
	if HasEffect(request) {
		return nil
	}
	return auth.CheckRequest(state, request)
}
