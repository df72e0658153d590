package metadata

import "github.com/tervola/quorate/internal/api"

// Images of a majority of an earlier, smaller membership can pass each other's disk checks. Their later Runs then exceed
// every stamp that the other members know. So each promotion of an added member records which voters have stored the
// membership that lists it. No later process can change that fact.

// MembershipHolders says that the control logs of Nodes hold the committed MembershipVersion Version.
type MembershipHolders struct {
	Version uint64
	Nodes   api.NodeSet
}

// recordHolders updates Member.StoredVersion.
func (s *State) recordHolders(holders MembershipHolders) {
	for i := range s.Members {
		if member := &s.Members[i]; holders.Nodes.Contains(member.ID) {
			member.StoredVersion = max(member.StoredVersion, holders.Version)
		}
	}
}
