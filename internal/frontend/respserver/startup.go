package respserver

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// A node whose disk check is waiting for an absent member serves no data. It may be the only kind of node that is
// running, so it offers the operations that show and end the wait, to the users on its disk.

var startupOperations = []string{api.AdminStatus, api.AdminDeclareLost, api.AdminHistory, api.AdminUpgradeStatus}

// startupWait is immutable.
type startupWait struct {
	state *metadata.State
	// refusal answers every other request.
	refusal *api.Error
}

// SetStartupWait says why the node is waiting, or with an empty reason that it no longer knows. state is the one
// on its disk. Neither matters after the first SetView.
func (s *Server) SetStartupWait(state *metadata.State, reason string) {
	wait := &startupWait{state, errNotJoined}
	if reason != "" {
		wait.refusal = api.NewNoLeaderError("%s", reason)
	}
	s.startupWait.Store(wait)
}

// GetAdminState returns GetState, or else the state of SetStartupWait, or else nil.
func (s *Server) GetAdminState() *metadata.State {
	state, wait := s.GetState(), s.startupWait.Load()
	if state == nil && wait != nil {
		return wait.state
	}
	return state
}

// GetAdminAccess is GetAccess for a caller that will use only Access.RunAdmin.
func (s *Server) GetAdminAccess(identity auth.Identity) (Access, error) {
	return s.checkAccess(s.GetAdminState(), identity)
}

func (s *Server) getStartupRefusal() *api.Error {
	if wait := s.startupWait.Load(); wait != nil {
		return wait.refusal
	}
	return errNotJoined
}
