package nodebackend

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sharedcall"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// A node cannot see that its control state is outdated. The state is confirmed at a time if it includes the one that
// the write leader had then or later. See journal/revocation.md.
//
//   - A denial needs a confirmation that follows the command's arrival. Without one the node refuses, so the client tries
//     another.
//   - Access that no leader checks needs a confirmation within Config.AccessTimeout.

const (
	// stateLagTimeout bounds the wait for this node's control state to include the write leader's.
	stateLagTimeout   = 2 * time.Second
	statePollInterval = 2 * time.Millisecond
	// maxConfirmationInterval is the time between two confirmations, unless Config.AccessTimeout needs a shorter one.
	maxConfirmationInterval = time.Second
)

var (
	// ErrStateLag ends the wait for a later control state.
	ErrStateLag = api.Errorf(api.CodeRefused, "this node is behind the write leader's control state").WithReason(
		api.ErrorBehind)
	errNoConfirmation = api.NewNoLeaderError("none has answered within %v", service.DenialTimeout)
)

// stateConfirmation is safe for concurrent use.
type stateConfirmation struct {
	// confirmedAt is the host.Time of the last confirmation, or of the first view: the disk check has then just heard
	// a majority.
	confirmedAt atomic.Int64
	// isBehind says that the state did not reach the leader's when that last answered.
	isBehind atomic.Bool
	queries  sharedcall.Group
}

// FetchState returns a control state that includes the one that the write leader had at some time during the call.
func (b *Backend) FetchState(ctx context.Context) (*metadata.State, error) {
	return b.fetchStateWith(ctx, func(request *api.Request) (api.Response, error) {
		if author := auth.GetAuthor(ctx); author != nil {
			request.User = author.Name // It selects the budgets.
		}
		return b.Execute(ctx, request)
	})
}

// fetchState is FetchState as a request of the user, whose password the leader checks.
func (b *Backend) fetchState(ctx context.Context, a service.Access) (*metadata.State, error) {
	return b.fetchStateWith(ctx, func(request *api.Request) (api.Response, error) {
		return a.Execute(ctx, request, nil)
	})
}

func (b *Backend) fetchStateWith(
	ctx context.Context, execute func(*api.Request) (api.Response, error),
) (*metadata.State, error) {
	sentAt := int64(b.service.ReadClock())
	response, err := execute(&api.Request{Kind: api.KindStateVersion})
	if err != nil {
		return nil, err
	}
	version, _ := strconv.ParseUint(string(response.Value), 10, 64) // The leader has formatted it.
	lagContext, cancel := context.WithTimeout(ctx, stateLagTimeout)
	defer cancel()
	c := &b.confirmation
	for b.service.GetState().Version < version {
		if !sleep.For(lagContext, statePollInterval) {
			c.isBehind.CompareAndSwap(false, ctx.Err() == nil)
			return nil, ErrStateLag
		}
	}
	c.isBehind.Store(false)
	for last := c.confirmedAt.Load(); last < sentAt && !c.confirmedAt.CompareAndSwap(last, sentAt); {
		last = c.confirmedAt.Load()
	}
	return b.service.GetState(), nil
}

// ConfirmState implements service.Authority. It is FetchState with one query for all concurrent callers, since anybody
// can cause a denial.
func (b *Backend) ConfirmState(ctx context.Context) error {
	if b.service.GetState() == nil {
		return b.service.GetStartupRefusal()
	}
	return b.confirmation.queries.AwaitCall(ctx, func() error {
		_, err := b.FetchState(b.service.GetAbortContext())
		return err
	})
}

// ConfirmStatePeriodically keeps the state within Config.AccessTimeout, until ctx ends.
func (b *Backend) ConfirmStatePeriodically(ctx context.Context) {
	for b.config.AccessTimeout > 0 && sleep.For(ctx, min(b.config.AccessTimeout/10, maxConfirmationInterval)) {
		_ = b.ConfirmState(ctx) // The commands that need it report a failure.
	}
}

// IsFollowingLeader reports whether the leader answers, and the state was not behind at the last confirmation.
func (b *Backend) IsFollowingLeader() bool {
	return !b.service.GetStats().Leader.IsSilent && !b.confirmation.isBehind.Load()
}

// IsLoginSettled implements service.Authority.
func (b *Backend) IsLoginSettled(identity auth.Identity, startedAt host.Time) bool {
	isConfirmed := b.GetConfirmationTime() > startedAt // The state is read after it.
	state := b.service.GetState()
	return isConfirmed && state != nil &&
		(b.service.GetAuthenticator().CheckIdentity(state, identity) == nil || state.FindUser(identity.Name) == nil)
}

// GetConfirmationTime implements service.Authority.
func (b *Backend) GetConfirmationTime() host.Time {
	return host.Time(b.confirmation.confirmedAt.Load())
}

// isStateRecent reports whether the node may serve its own data by its own users.
func (b *Backend) isStateRecent() bool {
	age := b.service.ReadClock() - b.GetConfirmationTime()
	return b.config.AccessTimeout == 0 || age < b.config.AccessTimeout
}

// requireRecentState returns a refusal unless isStateRecent holds, or the leader confirms the state now.
func (b *Backend) requireRecentState(ctx context.Context, a service.Access) error {
	if b.isStateRecent() {
		return nil
	}
	_, err := b.fetchState(ctx, a)
	return err
}

// ConfirmDenial implements service.Authority.
func (b *Backend) ConfirmDenial(ctx context.Context, arrivedAt host.Time, denial error) error {
	if b.GetConfirmationTime() > arrivedAt {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, arrivedAt+service.DenialTimeout-b.service.ReadClock(), errNoConfirmation)
	defer cancel()
	if err := b.ConfirmState(ctx); err != nil {
		return newUnconfirmedError(err, denial)
	}
	return nil
}

// newUnconfirmedError returns a refusal on which clients try another node. cause has prevented the confirmation.
func newUnconfirmedError(cause, denial error) *api.Error {
	refusal, isReply := errors.AsType[*api.Error](cause)
	if !isReply || refusal.Code != api.CodeRefused {
		refusal = service.ErrConnectionClosing
	}
	return api.Errorf(api.CodeRefused, "%s; this node's users and tables may be outdated, and by those: %s",
		refusal.Message, service.ConvertError(denial).Message).WithReason(refusal.Reason)
}

// VerifyPassword implements service.Authority.
func (b *Backend) VerifyPassword(
	ctx context.Context, state *metadata.State, name, password string,
) (auth.Identity, error) {
	identity, err := b.service.GetAuthenticator().Authenticate(ctx, state, name, password)
	if err == nil || service.HasCode(err, api.CodeRefused) {
		return identity, err
	}
	if refusal := b.ConfirmDenial(ctx, b.service.ReadClock(), err); refusal != nil {
		b.service.CountFailedLogin()
		return identity, refusal
	}
	if confirmed := b.service.GetState(); !auth.HasSamePasswords(state, confirmed, name) {
		return b.service.GetAuthenticator().Authenticate(ctx, confirmed, name, password)
	}
	return identity, err
}
