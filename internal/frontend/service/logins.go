package service

import (
	"context"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/audit"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata/auth"
)

const (
	loginReviewTimeout = time.Second
	outdatedLoginText  = "this node accepted the login while its users may have been outdated, and the user has changed"
)

var (
	// ErrOutdatedLogin is the last reply of a connection whose login has ended before it was settled.
	ErrOutdatedLogin = api.Errorf(api.CodeRefused, "%s: repeat the command on a new connection",
		outdatedLoginText).WithReason(api.ErrorClosing)
	errUnsettledLogin = api.Errorf(api.CodeRefused, "%s: log in again", outdatedLoginText).WithReason(api.ErrorBehind)
)

// Authenticate verifies a password. It may block for a few seconds. If ctx belongs to a connection, the login takes
// turns with those of other addresses, and with those of the connections that have or have not failed before.
func (s *Service) Authenticate(ctx context.Context, name, password string) (auth.Identity, error) {
	state := s.GetAdminState()
	if state == nil {
		return auth.Identity{}, errNotJoined
	}
	accepted := clientlistener.FindConn(ctx)
	if accepted == nil {
		return s.backend.VerifyPassword(ctx, state, name, password)
	}
	knownUser := ""
	if state.FindUser(name) != nil {
		knownUser = name
	}
	if !accepted.HasFailedLogin.Load() {
		accepted.MarkQueued("login " + knownUser)
		defer accepted.MarkSilent()
	}
	class := strconv.FormatBool(accepted.HasFailedLogin.Load())
	ctx = fairshare.WithOwner(ctx, fairshare.Owner{User: class, Address: accepted.GetOwner().Address})
	identity, err := s.backend.VerifyPassword(ctx, state, name, password)
	// Every HTTP request has a password, but only a change of the connection's user is a new login.
	if accepted.HasFailedLogin.Swap(err != nil) || err != nil || accepted.LastLoginName.Load() != name {
		if err == nil {
			accepted.LastLoginName.Store(name)
		}
		s.AuditLogin(audit.Record{User: name, Address: accepted.GetOwner().Address}, err)
	}
	if HasCode(err, api.CodeNoAuth) {
		s.CountFailedLogin()
	}
	return identity, err
}

// CountFailedLogin adds 1 to Stats.FailedLoginCount.
func (s *Service) CountFailedLogin() { s.failedLoginCount.Add(1) }

// IdentifyConnection charges a connection to the user of its request. After an error, close the connection.
func (s *Service) IdentifyConnection(accepted *clientlistener.Conn, user string) error {
	if accepted.Identify(user) {
		return nil
	}
	s.rejectedConnectionCount.Add(1)
	return ErrTooManyClients
}

// LoginReview follows a login that outlasts its request, until it is settled as in Authority.IsLoginSettled. Until then
// the login may have used a former hash of a password that is still valid, so NOAUTH could be false. It is safe for
// concurrent use. A nil LoginReview is settled.
type LoginReview struct {
	service   *Service
	identity  auth.Identity
	startedAt host.Time
	isSettled atomic.Bool
}

// StartLoginReview follows a successful Authenticate that began at startedAt. It waits up to loginReviewTimeout for the
// leader. The login stands without an answer, because a node that is cut off must still accept it for STALE reads.
func (s *Service) StartLoginReview(ctx context.Context, identity auth.Identity, startedAt host.Time) *LoginReview {
	review := &LoginReview{service: s, identity: identity, startedAt: startedAt}
	if !review.IsSettled() && s.backend.IsFollowingLeader() {
		ctx, cancel := context.WithTimeout(ctx, loginReviewTimeout)
		defer cancel()
		_ = s.backend.ConfirmState(ctx) // After a failure, a later confirmation can settle the login.
	}
	if review.IsSettled() {
		return nil
	}
	return review
}

// IsSettled reports whether a NOAUTH for the login is true. It never changes back.
func (r *LoginReview) IsSettled() bool {
	if r == nil || r.isSettled.Load() {
		return true
	}
	if r.service.backend.IsLoginSettled(r.identity, r.startedAt) {
		r.isSettled.Store(true)
	}
	return r.isSettled.Load()
}

// ReviewError returns the reply to a command of the login that has failed with err. A node that still waits for its
// cluster has no leader that could settle a login, so the other members' denial stands there.
func (r *LoginReview) ReviewError(err *api.Error) *api.Error {
	if err != nil && err.Code == api.CodeNoAuth && !r.IsSettled() && r.service.GetState() != nil {
		return errUnsettledLogin
	}
	return err
}

// ReviewPassword returns the reply to a request with its own password, which Authenticate has accepted, but which has then
// failed with the NOAUTH denial.
func (s *Service) ReviewPassword(name, password string, denial *api.Error) *api.Error {
	if s.GetState() == nil {
		return denial // As in LoginReview.ReviewError.
	}
	// With the request's context, a router would trust the login that it has.
	ctx, cancel := context.WithTimeout(s.GetAbortContext(), DenialTimeout)
	defer cancel()
	if s.backend.ConfirmState(ctx) == nil {
		if _, err := s.backend.VerifyPassword(ctx, s.GetState(), name, password); err != nil && !HasCode(err, api.CodeRefused) {
			return denial
		}
	}
	return errUnsettledLogin
}
