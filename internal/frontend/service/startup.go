package service

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// A node whose disk check is waiting for an absent member serves no data. It may be the only kind of node that is
// running, so it offers the operations that show and end the wait, to the users on its disk.

// startupWait is immutable.
type startupWait struct {
	state *metadata.State
	// refusal answers every other request.
	refusal *api.Error
}

// SetStartupWait says why the node is waiting, or with an empty reason that it no longer knows. state is the one
// on its disk. Neither matters after the first SetState.
func (s *Service) SetStartupWait(state *metadata.State, reason string) {
	wait := &startupWait{state, errNotJoined}
	if reason != "" {
		wait.refusal = api.NewNoLeaderError("%s", reason)
	}
	s.startupWait.Store(wait)
}

// GetAdminState returns GetState, or else the state of SetStartupWait, or else nil.
func (s *Service) GetAdminState() *metadata.State {
	state, wait := s.GetState(), s.startupWait.Load()
	if state == nil && wait != nil {
		return wait.state
	}
	return state
}

// GetAdminAccess is GetAccess for a caller that will use only Access.RunAdmin.
func (s *Service) GetAdminAccess(identity auth.Identity) (Access, error) {
	return s.checkAccess(s.GetAdminState(), identity)
}

// GetStartupRefusal returns the reply to a request while GetState returns nil.
func (s *Service) GetStartupRefusal() *api.Error {
	if wait := s.startupWait.Load(); wait != nil {
		return wait.refusal
	}
	return errNotJoined
}
