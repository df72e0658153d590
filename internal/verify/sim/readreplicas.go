package sim

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/metadata"
)

// From firstReadReplicaSeed on, a seed that does not start on the previous release has read replicas or changes of
// role, and one in largeSeedInterval has up to 30 nodes.
const firstReadReplicaSeed, largeSeedInterval = 200_000_000, 13

// From firstUpgradedReadReplicaSeed on, the seeds that start on the previous release have read replicas too.
const firstUpgradedReadReplicaSeed = 1_500_000_000

// readReplicaGroup has no voter at first.
const readReplicaGroup = "r"

var largeTopologies = []topology{{3, 3, true}, {3, 5, true}, {5, 3, false}, {2, 10, true}, {3, 10, false}}

// roleFaultKinds join the faults of a cluster with changesRoles.
var roleFaultKinds = []faultKind{
	{"promote", (*faultInjector).promoteMember},
	{"demote", (*faultInjector).demoteMember},
	{"add_read_replica", (*faultInjector).addReadReplica},
}

// drawReadReplicas completes the configuration of a seed from firstReadReplicaSeed on.
func (c *clusterConfig) drawReadReplicas(seed uint64, random randomSource) {
	count := random.IntN(5)
	if seed%largeSeedInterval == 0 {
		const maxNodeCount = 30
		c.topology = drawElement(random, largeTopologies...)
		count = drawElement(random, 0, maxNodeCount-len(c.topology.listMembers()))
	}
	if c.earlierVersion != 0 && seed < firstUpgradedReadReplicaSeed {
		return
	}
	for range count {
		c.readReplicaGroups = append(c.readReplicaGroups, drawElement(random, readReplicaGroup, readReplicaGroup, "a"))
	}
	c.changesRoles = count == 0 || random.drawBool(0.6)
}

// listReadReplicas names the founding read replicas r1, r2 and so on.
func (c *clusterConfig) listReadReplicas() (members []metadata.Member) {
	for i, group := range c.readReplicaGroups {
		members = append(members, metadata.Member{
			Name: fmt.Sprint(readReplicaGroup, i+1), Group: group, Role: metadata.RoleReadReplica,
		})
	}
	return members
}

func (n *node) isReadReplica() bool {
	return n.getMember() != nil && n.getMember().Role == metadata.RoleReadReplica
}

func (n *node) isVotingReplica() bool { return n.isDataNode() && !n.isReadReplica() }

// mayVote reports whether n is or may be about to become a voter.
func (n *node) mayVote() bool { return !n.isReadReplica() || n.isPromotionRequested }

func (f *faultInjector) addReadReplica(*node) {
	if len(f.nodes) < api.MaxMembers/2 {
		f.addedNodeCount++
		f.propose(metadata.Command{AddMember: &metadata.Member{
			Name: fmt.Sprint(readReplicaGroup, 100+f.addedNodeCount), Group: readReplicaGroup, Role: metadata.RoleReadReplica,
		}}, nil)
	}
}

// promoteMember does nothing beside a damaged node, like addMember.
func (f *faultInjector) promoteMember(*node) {
	target := f.drawMember(func(n *node) bool { return n.isReadReplica() && !n.isPromotionRequested })
	if target == nil || len(f.listMembers((*node).isDamaged)) > 0 {
		return
	}
	target.isPromotionRequested = true
	f.propose(metadata.Command{PromoteMember: target.name}, func(err error) {
		target.isPromotionRequested = target.isPromotionRequested && (err == nil || errors.Is(err, control.ErrTimeout))
	})
}

func (f *faultInjector) demoteMember(target *node) {
	if !target.isVotingReplica() || !f.toleratesRemoval(target) {
		return
	}
	target.isRemovalRequested, target.isDemotionRequested = true, true
	f.propose(metadata.Command{DemoteMember: target.name}, func(err error) {
		if err != nil && !errors.Is(err, control.ErrTimeout) {
			target.isRemovalRequested, target.isDemotionRequested = false, false
		}
	})
}

// observeRole follows n from its member old, which is nil if the previous state lacked it, to member.
func (n *node) observeRole(old, member *metadata.Member) {
	wasReadReplica := old != nil && old.Role == metadata.RoleReadReplica
	switch isReadReplica := member.Role == metadata.RoleReadReplica; {
	case isReadReplica && !wasReadReplica && n.isDemotionRequested:
		n.simulation.countEvent("member_demoted")
		n.isRemovalRequested, n.isDemotionRequested = false, false
		n.wasDemoted = true
	case wasReadReplica && !isReadReplica:
		n.simulation.countEvent("member_promoted")
		n.isPromotionRequested = false
	}
}

// checkReadReplicaRoles checks that no read replica votes, leads, or is named by a grant or a fence.
func (o *oracle) checkReadReplicaRoles(state *metadata.State) {
	counted := state.GetVoters() | state.GetMembership().GetQuorumMembers() | state.GetTopology().GetNodes()
	if state.Leader != api.NoNode {
		counted = counted.With(state.Leader)
	}
	grants := slices.Clone(state.Grants)
	for _, fence := range state.Fences {
		grants = append(grants, fence.Grants...)
		for node := range fence.Offers {
			counted = counted.With(node)
		}
	}
	for _, grant := range grants {
		counted |= grant.Eligible
	}
	if nodes := counted & state.GetReadReplicas(); nodes != 0 {
		o.fail(CheckerReadReplica, "the read replicas %s count in the state %s", state.FormatNodes(nodes), formatState(state))
	}
}

// checkReadReplicaFrame checks that a read replica stores only a frame that some node has applied, even if a rollback has
// undone that since. The process of a demoted voter may not know that its incarnation has ended.
func (o *oracle) checkReadReplicaFrame(n *node, frame *loggedFrame) {
	if !n.isReadReplica() || !n.isRunning() || n.process.engineView.Incarnation != n.getMember().Incarnation {
		return
	}
	o.countEvent("read_replica_stored_frame")
	if frame.appliers == 0 && !slices.Contains(o.revertedFrames, frame) {
		o.fail(CheckerReadReplica, "the read replica %s stores frame %v, which no node has applied", n, frame.first)
	}
}

// requireReadReplicasToFollow waits until each read replica has applied what the leader has now.
func (s *simulation) requireReadReplicasToFollow(version int) {
	leader := s.findLeader()
	if leader == nil || !leader.isRunning() {
		return
	}
	appliedIndex := leader.process.store.GetApplied().Index
	isBehind := func(n *node) bool {
		return n.isReadReplica() && (!n.isRunning() || n.process.store.GetApplied().Index < appliedIndex)
	}
	s.requireProgress("feed every read replica", func() bool {
		return version != s.structureVersion || !slices.ContainsFunc(s.nodes, isBehind)
	})
}
