package metadata

import (
	"encoding/json"
	"fmt"

	"github.com/tervola/quorate/internal/api"
)

// Role says what a member does for the cluster. Code asks for the property that it depends on, HasData or
// IsVotingReplica, and compares a Role only where that role alone is meant.
type Role uint8

const (
	// RoleReplica is a data node that votes, counts toward rules and may lead.
	RoleReplica Role = iota
	// RoleWitness votes in the control group, and stores no data.
	RoleWitness
)

// NewRole returns the role that a configuration file or an administrative request describes.
func NewRole(isWitness bool) Role {
	if isWitness {
		return RoleWitness
	}
	return RoleReplica
}

// HasData reports whether the member receives the log, keeps a store and serves clients.
func (r Role) HasData() bool { return r != RoleWitness }

// IsVotingReplica reports whether a write may rely on the member's log. Only such members count toward rules and grants,
// can lead, and are awaited by a failover or a merge.
func (r Role) IsVotingReplica() bool { return r == RoleReplica }

// MarshalJSON writes the stored form, which says whether the member is a witness.
func (r Role) MarshalJSON() ([]byte, error) { return json.Marshal(r == RoleWitness) }

// UnmarshalJSON reads the form of MarshalJSON.
func (r *Role) UnmarshalJSON(data []byte) error {
	var isWitness bool
	if err := json.Unmarshal(data, &isWitness); err != nil {
		return fmt.Errorf("decode a member's role: %w", err)
	}
	*r = NewRole(isWitness)
	return nil
}

// GetLogRecipients returns the members that keep a copy of the log, including the leader.
func (s *State) GetLogRecipients() api.NodeSet {
	return SelectMembers(s.Members, func(m *Member) bool { return m.Role.HasData() })
}

// GetVotingReplicas returns the members whose logs a write may rely on, now or once they have caught up.
func (s *State) GetVotingReplicas() api.NodeSet {
	return SelectMembers(s.Members, func(m *Member) bool { return m.Role.IsVotingReplica() })
}

// GetCaughtUpReplicas returns the voting replicas that count toward rules and coverage.
func (s *State) GetCaughtUpReplicas() api.NodeSet {
	return SelectMembers(s.Members, func(m *Member) bool { return m.Role.IsVotingReplica() && m.CaughtUp })
}
