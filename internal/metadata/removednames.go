package metadata

import (
	"fmt"
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// recordRemoval updates RemovedNames and RemovedAddresses for the deletion of member.
func (s *State) recordRemoval(member *Member) {
	s.RemovedNames = maps.Collect(maps.All(s.RemovedNames))
	s.RemovedNames[member.ID] = member.Name
	if s.GetClusterVersion() >= api.ClusterVersion5 {
		s.RemovedAddresses = maps.Collect(maps.All(s.RemovedAddresses))
		s.RemovedAddresses[member.Name] = member.PeerAddress
		maps.DeleteFunc(s.RemovedAddresses, func(name, _ string) bool { return !s.WasRemoved(name) })
	}
}

// WasRemoved reports whether RemovedNames has name. The name may have been added again since.
func (s *State) WasRemoved(name string) bool {
	return slices.Contains(slices.Collect(maps.Values(s.RemovedNames)), name)
}

// CheckNameReuse refuses the addition of a removed name, unless definition is known to have the former peer address.
// Running nodes dial the address in their configuration files, where the removed machine may return and join in place of
// the new member. See journal/bugs/f259-removed-machine-without-an-address.md.
func (s *State) CheckNameReuse(definition *Member) error {
	name := definition.Name
	address, isRecorded := s.RemovedAddresses[name]
	switch {
	case s.FindMember(name) != nil || !s.WasRemoved(name) || (isRecorded && address == definition.PeerAddress):
		return nil
	case isRecorded:
		return fmt.Errorf("the removed node %q had the peer address %s, not %s; add this machine under a new name",
			name, address, definition.PeerAddress)
	}
	return fmt.Errorf("node %q was removed before cluster version %d, which records its peer address; add this machine "+
		"under a new name", name, api.ClusterVersion5)
}
