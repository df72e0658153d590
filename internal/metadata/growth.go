package metadata

import "github.com/tervola/quorate/internal/api"

// A cluster tolerates more disk images from its fifth and its seventh data node on. Images from before that growth check
// each other with the lower limit of their time, so they could start together with a voter that has missed the growth
// too. Such a node is therefore promoted only once every voter has stored its addition. Any of them then tells the
// images the higher limit. Other additions need not wait: a voter that has missed them already knows a sufficient limit.
// See journal/bugs/f157-images-from-before-growth.md.

// beginAddition makes a data node of the member that has just been inserted, or has just lost the role of a read replica.
func (s *State) beginAddition(member *Member) {
	member.Adding = true
	member.AwaitsVoters = s.GetClusterVersion() >= api.ClusterVersion6 && s.GetCheckRollbackLimit() > s.GetRollbackLimit()
}

// FindUnconfirmedAddition returns the member whose promotion waits for Proposal.ConfirmAddition, or nil.
func (r Membership) FindUnconfirmedAddition() *Member {
	return FindElement(r.Members, func(m *Member) bool { return m.AwaitsVoters && !m.Leaving })
}

func (s *State) confirmAddition(id *MemberIncarnation) error {
	member := s.FindIncarnation(*id)
	if member == nil || !member.AwaitsVoters {
		return errIgnored
	}
	member.AwaitsVoters = false
	return nil
}
