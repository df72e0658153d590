package service

import (
	"context"
	"net/netip"

	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// Access runs one command as an authenticated user. RESP and HTTP both go through it, so rights and
// argument rules are enforced in one implementation.
type Access struct {
	// Output, if set, can hold back the large reads of Execute.
	Output gateway.Output
	// Reply, if set, is charged for the response of Execute before that is decoded.
	Reply *OutputHold
	// Address is the client's, which shares the user's part of each budget with its other addresses.
	Address  netip.Addr
	service  *Service
	state    *metadata.State
	identity auth.Identity
}

// GetAccess checks that identity is valid in the current control state.
func (s *Service) GetAccess(identity auth.Identity) (Access, error) {
	return s.checkAccess(s.GetState(), identity)
}

func (s *Service) checkAccess(state *metadata.State, identity auth.Identity) (Access, error) {
	if state == nil {
		return Access{}, s.GetStartupRefusal()
	}
	if err := s.authenticator.CheckIdentity(state, identity); err != nil {
		return Access{}, err
	}
	return Access{service: s, state: state, identity: identity}, nil
}

// GetState returns the control state in which the user was checked.
func (a Access) GetState() *metadata.State { return a.state }

// GetOwner returns the client to whom the command's resources are charged.
func (a Access) GetOwner() fairshare.Owner {
	return fairshare.Owner{User: a.identity.Name, Address: a.Address}
}

// GetHighestRight returns the user's highest right on any table.
func (a Access) GetHighestRight() auth.Right { return auth.GetHighestRight(a.state, a.identity.Name) }

// GetIdentity returns the user's login.
func (a Access) GetIdentity() auth.Identity { return a.identity }

// Authorize runs check, which reads a's control state. After a denial it gives a a confirmed state, and runs check
// again.
func (a *Access) Authorize(ctx context.Context, check func() error) error {
	if denial := check(); denial != nil {
		return a.ReviewDenial(ctx, a.service.ReadClock(), denial, check)
	}
	return nil
}

// ReviewDenial is the second half of Authorize, for a command that arrived at arrivedAt. It may block.
func (a *Access) ReviewDenial(ctx context.Context, arrivedAt host.Time, denial error, check func() error) error {
	if err := a.service.backend.ConfirmDenial(ctx, arrivedAt, denial); err != nil {
		return err
	}
	a.state = a.service.GetState()
	if err := a.service.authenticator.CheckIdentity(a.state, a.identity); err != nil {
		return err
	}
	return check()
}
