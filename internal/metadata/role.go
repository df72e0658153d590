package metadata

import (
	"encoding/json"
	"errors"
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
	// RoleReadReplica is a data node that never votes, counts or leads. It needs api.ClusterVersion5.
	RoleReadReplica
)

// ErrTwoRoles rejects the definition of a member.
var ErrTwoRoles = errors.New("witness and read_replica are both set, expected at most one")

// NewRole returns the role that a configuration file, an administrative request or a stored member describes.
func NewRole(isWitness, isReadReplica bool) Role {
	switch {
	case isWitness:
		return RoleWitness
	case isReadReplica:
		return RoleReadReplica
	}
	return RoleReplica
}

// HasData reports whether the member receives the log, keeps a store and serves clients.
func (r Role) HasData() bool { return r != RoleWitness }

// IsVotingReplica reports whether a write may rely on the member's log. Only such members count toward rules and grants,
// can lead, and are awaited by a failover or a merge.
func (r Role) IsVotingReplica() bool { return r == RoleReplica }

// memberFields is Member without its methods.
type memberFields Member

// storedMember is the JSON form of a Member. Its role has two flags, so that release 0.4.0 can decode any state as far
// as its cluster version. The fields before them keep that release's order.
type storedMember struct {
	ID          api.NodeID
	Name, Group string
	Witness     bool
	ReadReplica bool `json:",omitempty"`
	memberFields
}

// MarshalJSON writes a storedMember.
func (m Member) MarshalJSON() ([]byte, error) {
	return json.Marshal(storedMember{m.ID, m.Name, m.Group, m.Role == RoleWitness, m.Role == RoleReadReplica, memberFields(m)})
}

// UnmarshalJSON reads a storedMember.
func (m *Member) UnmarshalJSON(data []byte) error {
	var stored storedMember
	if err := json.Unmarshal(data, &stored); err != nil {
		return fmt.Errorf("decode a member or its role: %w", err)
	}
	*m = Member(stored.memberFields)
	m.ID, m.Name, m.Group, m.Role = stored.ID, stored.Name, stored.Group, NewRole(stored.Witness, stored.ReadReplica)
	return nil
}

// GetReadReplicas returns the members that receive only committed frames.
func (r Membership) GetReadReplicas() api.NodeSet {
	return SelectMembers(r.Members, func(m *Member) bool { return m.Role == RoleReadReplica })
}

// GetReadReplicas is that of the membership.
func (s *State) GetReadReplicas() api.NodeSet { return s.GetMembership().GetReadReplicas() }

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
