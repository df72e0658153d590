package respserver

import (
	"context"
	"errors"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sharedcall"
	"github.com/tervola/quorate/internal/base/sleep"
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
	// denialTimeout bounds the confirmation of a denial. With a password's hash, it fits the Go client's DialTimeout.
	denialTimeout = 2500 * time.Millisecond
	// maxConfirmationInterval is the time between two confirmations, unless Config.AccessTimeout needs a shorter one.
	maxConfirmationInterval = time.Second
)

var (
	errStateLag = api.Errorf(api.CodeRefused, "this node is behind the write leader's control state").WithReason(
		api.ErrorBehind)
	errNoConfirmation = api.NewNoLeaderError("none has answered within %v", denialTimeout)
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
func (s *Server) FetchState(ctx context.Context) (*metadata.State, error) {
	return s.fetchStateWith(ctx, func(request *api.Request) (api.Response, error) {
		if author := auth.GetAuthor(ctx); author != nil {
			request.User = author.Name // It selects the budgets.
		}
		return s.Execute(ctx, request)
	})
}

// fetchState is Server.FetchState as a request of the user, whose password the leader checks.
func (a Access) fetchState(ctx context.Context) (*metadata.State, error) {
	return a.server.fetchStateWith(ctx, func(request *api.Request) (api.Response, error) {
		return a.Execute(ctx, request, nil)
	})
}

func (s *Server) fetchStateWith(
	ctx context.Context, execute func(*api.Request) (api.Response, error),
) (*metadata.State, error) {
	sentAt := int64(s.readClock())
	response, err := execute(&api.Request{Kind: api.KindStateVersion})
	if err != nil {
		return nil, err
	}
	version, _ := strconv.ParseUint(string(response.Value), 10, 64) // The leader has formatted it.
	lagContext, cancel := context.WithTimeout(ctx, stateLagTimeout)
	defer cancel()
	c := &s.confirmation
	for s.GetState().Version < version {
		if !sleep.For(lagContext, statePollInterval) {
			c.isBehind.CompareAndSwap(false, ctx.Err() == nil)
			return nil, errStateLag
		}
	}
	c.isBehind.Store(false)
	for last := c.confirmedAt.Load(); last < sentAt && !c.confirmedAt.CompareAndSwap(last, sentAt); {
		last = c.confirmedAt.Load()
	}
	return s.GetState(), nil
}

// confirmState is FetchState with one query for all concurrent callers, since anybody can cause a denial.
func (s *Server) confirmState(ctx context.Context) error {
	if s.GetState() == nil {
		return s.getStartupRefusal()
	}
	return s.confirmation.queries.AwaitCall(ctx, func() error {
		_, err := s.FetchState(s.registry.abortContext)
		return err
	})
}

// ConfirmStatePeriodically keeps the state within Config.AccessTimeout, until ctx ends.
func (s *Server) ConfirmStatePeriodically(ctx context.Context) {
	for s.config.AccessTimeout > 0 && sleep.For(ctx, min(s.config.AccessTimeout/10, maxConfirmationInterval)) {
		_ = s.confirmState(ctx) // The commands that need it report a failure.
	}
}

// isFollowingLeader reports whether the leader answers, and the state was not behind at the last confirmation.
func (s *Server) isFollowingLeader(stats *Stats) bool {
	return stats.HasContact && !stats.Leader.IsSilent && !s.confirmation.isBehind.Load()
}

// isStateRecent reports whether the node may serve its own data by its own users.
func (s *Server) isStateRecent() bool {
	age := s.readClock() - host.Time(s.confirmation.confirmedAt.Load())
	return s.config.AccessTimeout == 0 || age < s.config.AccessTimeout
}

// requireRecentState returns a refusal unless isStateRecent holds, or the leader confirms the state now.
func (a Access) requireRecentState(ctx context.Context) error {
	if a.server.isStateRecent() {
		return nil
	}
	_, err := a.fetchState(ctx)
	return err
}

// confirmDenial returns nil once the state is confirmed for a command that arrived at arrivedAt. The caller then
// repeats the check that returned denial. Otherwise it returns the reply to that command.
func (s *Server) confirmDenial(ctx context.Context, arrivedAt host.Time, denial error) error {
	if s.config.Upstream != nil {
		return denial // A router's state is made up of its nodes' answers.
	}
	if host.Time(s.confirmation.confirmedAt.Load()) > arrivedAt {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, arrivedAt+denialTimeout-s.readClock(), errNoConfirmation)
	defer cancel()
	if err := s.confirmState(ctx); err != nil {
		return newUnconfirmedError(err, denial)
	}
	return nil
}

// newUnconfirmedError returns a refusal on which clients try another node. cause has prevented the confirmation.
func newUnconfirmedError(cause, denial error) *api.Error {
	refusal, isReply := errors.AsType[*api.Error](cause)
	if !isReply || refusal.Code != api.CodeRefused {
		refusal = errConnectionClosing
	}
	return api.Errorf(api.CodeRefused, "%s; this node's users and tables may be outdated, and by those: %s",
		refusal.Message, ConvertError(denial).Message).WithReason(refusal.Reason)
}

// Authorize runs check, which reads a's control state. After a denial it gives a a confirmed state, and runs check
// again.
func (a *Access) Authorize(ctx context.Context, check func() error) error {
	if denial := check(); denial != nil {
		return a.reviewDenial(ctx, a.server.readClock(), denial, check)
	}
	return nil
}

func (a *Access) reviewDenial(ctx context.Context, arrivedAt host.Time, denial error, check func() error) error {
	if err := a.server.confirmDenial(ctx, arrivedAt, denial); err != nil {
		return err
	}
	a.state = a.server.GetState()
	if err := a.server.authenticator.CheckIdentity(a.state, a.identity); err != nil {
		return err
	}
	return check()
}

func hasCode(err error, code api.Code) bool {
	failure, isReply := errors.AsType[*api.Error](err)
	return isReply && failure.Code == code
}

// getAuthor returns the api.Request.Author of a request for ctx's command. The leaders of cluster version 3 take
// none, so there a change is checked only in a state that the leader has just confirmed.
func (s *Server) getAuthor(ctx context.Context, kind api.RequestKind) (*api.Author, error) {
	author := auth.GetAuthor(ctx)
	if author == nil || s.GetState().GetClusterVersion() >= api.ClusterVersion4 {
		return author, nil
	}
	if kind != api.KindWrite && kind != api.KindSwitchover && kind != api.KindVerify {
		return nil, nil
	}
	state, err := s.FetchState(ctx)
	if err != nil {
		return nil, err
	}
	if denial := auth.CheckAuthor(state, author); denial != nil {
		return nil, denial
	}
	return nil, nil
}
