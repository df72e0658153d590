package metadata

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/scope"
)

// JoinRequest replaces the incarnation Previous of member Name with one for the process that chose Token.
type JoinRequest struct {
	Name            string
	Previous, Token uint64
	// LastStamp is the member's highest stamp that the process has learned from its peers.
	LastStamp Stamp `json:",omitzero"`
	// LogEnd is the last position in the process's files. DamagedIncarnation, unless 0, has lost a part of its log.
	// InheritedStamp is the last stamp that was found with an undamaged log.
	LogEnd             api.Position `json:",omitzero"`
	DamagedIncarnation uint64       `json:",omitempty"`
	InheritedStamp     Stamp        `json:",omitzero"`
	// KeepsOnlyLog is false in a request of release 0.2.0, whose replay must replace any incarnation.
	KeepsOnlyLog bool `json:",omitempty"`
}

type MemberIncarnation struct {
	Node        api.NodeID
	Incarnation uint64
}

// ConfirmQuorum says that the lease of Epoch's leader rests on the quorum members of MembershipVersion Version.
type ConfirmQuorum struct{ Epoch, Version uint64 }

func (s *State) FindIncarnation(id MemberIncarnation) *Member {
	if member := s.GetMember(id.Node); member != nil && member.Incarnation == id.Incarnation {
		return member
	}
	return nil
}

func (s *State) GetVoters() api.NodeSet {
	return SelectMembers(s.Members, func(m *Member) bool { return !m.Learner })
}

func getNamedNodes(grants []Grant) (nodes api.NodeSet) {
	for i := range grants {
		nodes |= grants[i].Eligible | grants[i].Rule.GetNodes()
	}
	return nodes
}

// checkMembershipIdle enforces one membership change at a time. The change of member exempt does not count.
func (s *State) checkMembershipIdle(exempt string) error {
	if s.Departing != "" {
		return newRemovalError(s.Departing, s.Demoted != nil)
	}
	for _, member := range s.Members {
		switch {
		case member.Name == exempt:
		case member.Leaving:
			return newRemovalError(member.Name, member.Demoting)
		case member.IsBeingAdded():
			return retryableError{
				fmt.Errorf("node %q is still being added; wait until it has caught up, or remove it", member.Name),
			}
		}
	}
	if member := s.FindMember(exempt); member != nil && (member.Leaving || member.Adding) {
		return nil // Its removal leaves the topology as it is.
	}
	return s.checkTopologyIdle()
}

// IsBeingAdded reports whether the member has yet to get its vote, or to count toward rules.
func (m *Member) IsBeingAdded() bool { return (m.Joining && m.Role != RoleReadReplica) || m.Adding }

func newRemovalError(name string, isDemotion bool) error {
	change := "removed"
	if isDemotion {
		change = "demoted"
	}
	return retryableError{fmt.Errorf("node %q is still being %s; change one member at a time", name, change)}
}

// insertMember validates definition and gives it the next slot that no member, grant or fence names.
func (s *State) insertMember(definition *Member) (*Member, error) {
	if err := validateCreation("node", definition.Name, s.FindMember(definition.Name) != nil, len(s.Members),
		api.MaxMembers); err != nil {
		return nil, err
	}
	if err := validateName("group", definition.Group); err != nil && definition.Role.HasData() {
		return nil, fmt.Errorf("node %q: %w", definition.Name, err)
	}
	used := getNamedNodes(s.Grants)
	for _, fence := range s.Fences {
		used |= getNamedNodes(fence.Grants)
		for _, nodes := range fence.Topologies {
			used |= nodes
		}
	}
	for _, other := range s.Members {
		used = used.With(other.ID)
		if other.PeerAddress != "" && other.PeerAddress == definition.PeerAddress {
			return nil, fmt.Errorf("peer address %q of node %q belongs to node %q", other.PeerAddress, definition.Name,
				other.Name)
		}
		// With two witnesses, a leader that reaches under half of the data nodes could keep its lease.
		if other.Role == RoleWitness && definition.Role == RoleWitness {
			return nil, fmt.Errorf("node %q would be a second witness beside %q; the limit is 1", definition.Name, other.Name)
		}
	}
	slot := GetFirstNode(^used >> s.NextSlot << s.NextSlot)
	if slot == api.NoNode {
		slot = GetFirstNode(^used)
	}
	if slot == api.NoNode {
		return nil, fmt.Errorf("cannot add node %q: members and fences use all %d slots", definition.Name, api.MaxMembers)
	}
	s.NextSlot = slot + 1
	return s.placeMember(definition, slot), nil
}

// placeMember gives slot, which is free, to a new incarnation of definition.
func (s *State) placeMember(definition *Member, slot api.NodeID) *Member {
	s.Members = append(s.Members, Member{
		ID: slot, Name: definition.Name, Group: definition.Group, Role: definition.Role,
		Incarnation: s.MembershipVersion,
		PeerAddress: definition.PeerAddress, ClientAddress: definition.ClientAddress, HTTPAddress: definition.HTTPAddress,
	})
	slices.SortFunc(s.Members, func(a, b Member) int { return int(a.ID) - int(b.ID) })
	return s.GetMember(slot)
}

func (s *State) addMember(definition *Member) error {
	if existing := s.FindMember(definition.Name); existing == nil || existing.Leaving {
		if err := s.checkMembershipIdle(""); err != nil {
			return err
		}
	}
	if err := s.CheckNameReuse(definition); err != nil && s.GetClusterVersion() >= api.ClusterVersion5 {
		return err
	}
	s.MembershipVersion++
	previous := s.clone()
	member, err := s.insertMember(definition)
	if err != nil {
		return err
	}
	s.keepLeaderNames(previous)
	member.Learner = true
	member.Joining = true
	if member.Role.IsVotingReplica() {
		s.beginAddition(member)
	}
	return s.CheckRoles()
}

func (s *State) removeMember(name string) error {
	member := s.FindMember(name)
	if member == nil {
		return NewUnknownError("node", name)
	}
	if err := s.checkRemovalIdle(member); err != nil {
		return err
	}
	member.Leaving, member.Demoting = true, false
	if err := s.checkRemainingTopology(); err != nil {
		return fmt.Errorf("cannot remove node %q: %w", name, err)
	}
	return nil
}

// checkRemovalIdle lets the removal of a Joining member overlap with other changes, because that member is in no quorum
// and may never start. In a restored cluster it is already in the topology, whose changes must not overlap.
func (s *State) checkRemovalIdle(member *Member) error {
	if !member.Joining {
		return s.checkMembershipIdle(member.Name)
	}
	if s.GetTopology().GetNodes().Contains(member.ID) {
		return s.checkTopologyIdle()
	}
	return nil
}

func (s *State) checkRemainingTopology() error {
	if s.GetTopology().GetNodes()&s.GetCaughtUpReplicas() == 0 {
		return errors.New("no other data node holds the data")
	}
	for _, named := range s.Scopes {
		// A built-in scope cannot be dropped, so it prevents a removal only as a table's default.
		if _, err := s.countSteps(named.Text); err != nil && !isBuiltinScope(named.Name) {
			return fmt.Errorf("scope %q: %w", named.Name, err)
		}
	}
	return s.CheckTableRules()
}

// CanDelete reports whether a Leaving member holds nothing that a failover or a fence could need.
func (s *State) CanDelete(member *Member) bool {
	needed := getNamedNodes(s.Grants)
	for i := range s.Fences {
		needed |= s.Fences[i].GetEligible()
	}
	return member.Leaving && s.PendingQuorumVersion == 0 && s.Leader != api.NoNode && s.Leader != member.ID &&
		!needed.Contains(member.ID) && !s.hasOffer(member.ID)
}

func (s *State) deleteMember(id *MemberIncarnation) error {
	member := s.FindIncarnation(*id)
	if member == nil || !s.CanDelete(member) {
		return errIgnored
	}
	s.recordRemoval(member)
	s.Departing = member.Name
	if member.Demoting {
		s.Demoted = new(*member)
	}
	s.Members = slices.DeleteFunc(s.Members, func(m Member) bool { return m.ID == id.Node })
	s.recordQuorumChange()
	return nil
}

func (s *State) recordQuorumChange() {
	s.MembershipVersion++
	s.PendingQuorumVersion = s.MembershipVersion
}

func (s *State) confirmQuorum(command *ConfirmQuorum) error {
	if command.Epoch != s.Epoch || command.Version != s.PendingQuorumVersion {
		return errIgnored
	}
	s.finishQuorumChange()
	return nil
}

func (s *State) finishQuorumChange() {
	s.PendingQuorumVersion = 0
	if s.Departing != "" {
		s.Departing = ""
		s.MembershipVersion++
		s.finishDemotion()
	}
}

// CanPromote also holds for a witness that votes: a second promotion is its MarkCaughtUp. Once that entry
// commits, a majority knows that the first did, so the group again tolerates the loss of the controller.
func (s *State) CanPromote(member *Member) bool {
	if member.Role == RoleReadReplica || member.AwaitsVoters {
		return false
	}
	if !member.Learner {
		return member.Role == RoleWitness && !member.CaughtUp
	}
	if member.JoinToken == 0 || !member.Joining {
		return member.JoinToken != 0
	}
	return s.PendingQuorumVersion == 0 && (!member.Leaving || s.canPromoteForRemoval(member))
}

// canPromoteForRemoval reports whether a Leaving member may still have its first promotion. The grants of a restored
// cluster name its members before they join, so the removal may need this one's copy of its writes (topologychange.go).
// It is never the second voter, because the disk check of a sole voter does not wait for it.
func (s *State) canPromoteForRemoval(member *Member) bool {
	isNamed := slices.ContainsFunc(s.ListOutdatedBaseRules(), func(rule scope.Rule) bool {
		return rule.GetNodes().Contains(member.ID) && s.mayHaveAdmitted(rule)
	})
	return isNamed && s.GetVoters().Count() > 1
}

func (s *State) promoteMember(id *MemberIncarnation) error {
	member := s.FindIncarnation(*id)
	if member == nil || !s.CanPromote(member) {
		return errIgnored
	}
	if member.Joining {
		s.recordQuorumChange()
	}
	member.CaughtUp = !member.Learner
	member.Joining = false
	member.Learner = false
	return nil
}

// AcceptsJoin reports whether request is for the present incarnation of a member, and may replace it. An incarnation
// without which no leader can be elected stays, because its disk may only be unmounted.
func (s *State) AcceptsJoin(request *JoinRequest) bool {
	member := s.FindMember(request.Name)
	if member == nil || member.Incarnation != request.Previous || request.Token == 0 {
		return false
	}
	hasOtherLeader := s.Leader != api.NoNode && s.Leader != member.ID
	if hasOtherLeader || !request.KeepsOnlyLog {
		return true
	}
	return !s.findIrreplaceableNodes(s.GetCaughtUpReplicas().Without(member.ID)).Contains(member.ID)
}

func (s *State) joinMember(request *JoinRequest) error {
	if !s.AcceptsJoin(request) {
		return errIgnored
	}
	return s.replaceIncarnation(s.FindMember(request.Name), request)
}

// replaceIncarnation bars the member's incarnation for good and starts one that counts toward nothing.
// successor is zero if no process has asked for that one.
func (s *State) replaceIncarnation(member *Member, successor *JoinRequest) error {
	if s.GetVoters().Without(member.ID) == 0 {
		return fmt.Errorf("node %q is the only voter of the control group", member.Name)
	}
	if member.Role != RoleReadReplica {
		s.retireIncarnation(member, successor)
	}
	s.MembershipVersion++
	member.Incarnation = s.MembershipVersion
	member.JoinToken = successor.Token
	member.Learner = true
	member.CaughtUp = false
	if s.Leader == member.ID {
		// Not a resignation: the barred process may still be running elsewhere, with a lease.
		return s.beginEpoch(&BeginEpoch{Epoch: s.Epoch + 1, Successor: api.NoNode})
	}
	return nil
}
