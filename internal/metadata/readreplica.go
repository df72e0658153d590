package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// A read replica stays where an added member begins: it is a Raft learner, and Joining keeps it out of every majority.
// So neither change of role has a protocol of its own.
//
//   - A promotion leaves the member as AddMember and its JoinRequest would. The addition then takes its usual course.
//   - A demotion is a removal. The entry that ends the removal adds the member again, as a read replica in the same slot.
//     That is a new incarnation, so no image of the voter's disk can vote again. It keeps the log and the store, like
//     any disk whose incarnation was replaced.
//
// See journal/read-replicas.md.

// foundingJoinToken is the JoinToken of a founding read replica, which is a Raft learner without a JoinRequest. The
// token of a process is odd.
const foundingJoinToken = 2

// CheckRoles returns an error if the cluster version does not allow the role of a member.
func (s *State) CheckRoles() error {
	if s.GetReadReplicas() == 0 {
		return nil
	}
	return s.CheckReadReplicaSupport()
}

// CheckReadReplicaSupport returns an error if the cluster version is too low for read replicas.
func (s *State) CheckReadReplicaSupport() error {
	if version := s.GetClusterVersion(); version < api.ClusterVersion5 {
		return fmt.Errorf("read replicas need cluster version %d, but the cluster has version %d; upgrade every node, and "+
			"run `quorate upgrade finalize`", api.ClusterVersion5, version)
	}
	return nil
}

// beginPromotion makes the read replica called name a voting replica that is being added.
func (s *State) beginPromotion(name string) error {
	member := s.FindMember(name)
	switch {
	case name == s.Departing || (member != nil && member.Leaving):
		return s.checkMembershipIdle("")
	case member == nil:
		return NewUnknownError("node", name)
	case member.Role != RoleReadReplica:
		return fmt.Errorf("node %q is not a read replica", name)
	}
	if err := s.checkMembershipIdle(""); err != nil {
		return err
	}
	s.MembershipVersion++
	member.Role = RoleReplica
	s.beginAddition(member)
	member.CaughtUp = false
	return nil
}

// beginDemotion starts the removal after which the voting replica called name is a read replica.
func (s *State) beginDemotion(name string) error {
	member := s.FindMember(name)
	switch {
	case name == s.Departing || (member != nil && member.Leaving):
		return s.checkMembershipIdle("")
	case member == nil:
		return NewUnknownError("node", name)
	case member.Role != RoleReplica:
		return fmt.Errorf("node %q is not a voting data node", name)
	}
	if err := cmp.Or(s.CheckReadReplicaSupport(), s.checkRemovalIdle(member)); err != nil {
		return err
	}
	member.Leaving, member.Demoting = true, true
	if err := s.checkRemainingTopology(); err != nil {
		return fmt.Errorf("cannot demote node %q: %w", name, err)
	}
	return nil
}

// ListMembersWithDemoted returns Members, and then the node that is about to be a member again.
func (s *State) ListMembersWithDemoted() []Member {
	if s.Demoted == nil {
		return s.Members
	}
	return append(slices.Clip(s.Members), *s.Demoted)
}

// finishDemotion adds Demoted, if there is one. No other member was added since its deletion, so its slot is free.
func (s *State) finishDemotion() {
	if s.Demoted == nil {
		return
	}
	member := s.placeMember(s.Demoted, s.Demoted.ID)
	member.Role = RoleReadReplica
	member.Learner, member.Joining = true, true
	s.Demoted = nil
}
