package metadata

import (
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// A fence's grants name only the nodes that count toward a rule, but any data node may hold the writes of a lost one.
// So the fence records each orphan log that a node has offered, and no later leader gives its entries up without
// that node's report or declare-lost.

// SetOffers updates the Fence.Offers of FenceEpoch.
type SetOffers struct {
	FenceEpoch uint64
	Offers     []Offer
}

// Offer says that an incarnation's orphan log ends at LastIndex. That is 0 if it has no entry beyond the fork.
type Offer struct {
	MemberIncarnation
	LastIndex uint64
}

// NewLossDeclaration returns the command that ends every fence's wait for member. awaitedHolders is that of the
// api.LeaderStatus.
func NewLossDeclaration(member *Member, awaitedHolders api.NodeSet) Command {
	if awaitedHolders.Contains(member.ID) {
		return Command{BarMember: member.Name}
	}
	return Command{DeclareLost: member.Name}
}

func (s *State) setOffers(command *SetOffers) error {
	fence := s.FindFence(command.FenceEpoch)
	if fence == nil {
		return errIgnored
	}
	err := errIgnored
	for _, offer := range command.Offers {
		if s.FindIncarnation(offer.MemberIncarnation) != nil && fence.Offers[offer.Node] != offer.LastIndex {
			fence.setOffer(offer.Node, offer.LastIndex)
			err = nil
		}
	}
	return err
}

// setOffer copies the map, which published states share. An empty one is nil, as it is after decoding.
func (f *Fence) setOffer(node api.NodeID, lastIndex uint64) {
	f.Offers = maps.Collect(maps.All(f.Offers))
	f.Offers[node] = lastIndex
	if lastIndex == 0 {
		delete(f.Offers, node)
	}
	if len(f.Offers) == 0 {
		f.Offers = nil
	}
}

func (s *State) hasOffer(node api.NodeID) bool {
	return slices.ContainsFunc(s.Fences, func(fence Fence) bool { return fence.Offers[node] != 0 })
}
