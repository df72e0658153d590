package metadata

import (
	"maps"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/scope"
)

// A receipt names its leader by a slot, which a later member or a restored cluster may have taken when AWAIT or a resend
// asks for it again.

// GetLeaderName returns the name of receipt.Leader when that logged the write. A rule that depends on the leader was
// evaluated by a present member instead.
func (s *State) GetLeaderName(receipt *api.Receipt) string {
	if name, isFormer := s.FormerLeaders[receipt.Position.Epoch]; isFormer && !scope.DependsOnLeader(receipt.Rule) {
		return name
	}
	return s.GetNodeName(receipt.Leader)
}

// keepLeaderNames adds the epochs whose leader's slot had another name in previous to FormerLeaders.
func (s *State) keepLeaderNames(previous *State) {
	names := maps.Collect(maps.All(s.FormerLeaders))
	for _, start := range s.History {
		wasNamed := previous.GetMember(start.Leader) != nil || previous.RemovedNames[start.Leader] != ""
		name := previous.GetNodeName(start.Leader)
		if wasNamed && names[start.Epoch] == "" && name != s.GetNodeName(start.Leader) {
			names[start.Epoch] = name
			s.FormerLeaders = names
		}
	}
}
