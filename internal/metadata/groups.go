package metadata

import (
	"github.com/tervola/quorate/internal/api"
)

// SelectGroup returns the data nodes of the named group.
func (s *State) SelectGroup(name string) api.NodeSet {
	return SelectMembers(s.Members, func(m *Member) bool { return m.Role.IsVotingReplica() && m.Group == name })
}

// SelectOriginGroup returns the group of the last elected leader, or no node if there is none.
func (s *State) SelectOriginGroup() api.NodeSet {
	if len(s.History) == 0 {
		return 0
	}
	leader := s.GetMember(s.History[len(s.History)-1].Leader)
	if leader == nil {
		return 0
	}
	return s.SelectGroup(leader.Group)
}
