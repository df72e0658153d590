package service

import (
	"context"
	"strconv"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// ErrOutdatedLogin answers the commands of a connection for which LoginReview.IsOutdated holds.
var ErrOutdatedLogin = api.Errorf(api.CodeRefused, "this node accepted the login while its users may have been "+
	"outdated, and the user has changed: repeat the command on a new connection").WithReason(api.ErrorClosing)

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
		s.auditLogin(name, accepted.GetOwner().Address, err)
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

// LoginReview follows a login that outlasts its request, until a confirmed state has accepted it.
type LoginReview struct {
	// unconfirmedAt is the time of the login if the state was likely to be outdated then. Otherwise it is 0.
	unconfirmedAt host.Time
}

// StartLoginReview follows a successful Authenticate.
func (s *Service) StartLoginReview(identity auth.Identity) LoginReview {
	if identity.Name == "" || s.backend.IsFollowingLeader() {
		return LoginReview{}
	}
	return LoginReview{s.ReadClock()}
}

// IsOutdated reports whether the login has ended by a change that may have preceded it. Its password may still be
// valid under another hash, so NOAUTH could be false.
func (r *LoginReview) IsOutdated(s *Service, identity auth.Identity) bool {
	if r.unconfirmedAt == 0 {
		return false
	}
	isConfirmed := s.backend.GetConfirmationTime() > r.unconfirmedAt // The state is read after it.
	state := s.GetState()
	switch {
	case state == nil:
	case s.authenticator.CheckIdentity(state, identity) != nil:
		return state.FindUser(identity.Name) != nil
	case isConfirmed:
		r.unconfirmedAt = 0
	}
	return false
}
