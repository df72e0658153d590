package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// A command stops writes if the nodes that are available now meet one of the cluster's requirements before it, and
// not after it. A requirement that is unmet already does not count, so no repair needs a confirmation.
// But a node that is only slow must not excuse a command, so the same must hold once such nodes have recovered.

// availability describes the members at one time.
type availability struct {
	// reachable members answer this node. confirming ones are reachable data nodes that keep up with the log.
	reachable, confirming api.NodeSet
	diskFull              api.NodeSet
}

// unmetRequirement has a subject that identifies it across states.
type unmetRequirement struct{ subject, cause string }

// fetchAvailabilities probes the members, because the leader notices a failure only after a timeout. It returns the
// present availability, that after the lagging replicas have caught up, and that after the silent members have too.
func (c *call) fetchAvailabilities(state *metadata.State) ([]availability, api.LeaderStatus) {
	errs := make([]error, len(state.Members))
	var probes sync.WaitGroup
	for i := range state.Members {
		probes.Go(func() { _, errs[i] = c.ProbeNode(c.ctx, &state.Members[i]) })
	}
	// Without the leader's answer, every reachable data node counts as confirming.
	leader, _ := c.fetchLeaderStatus(leaderStatusTimeout)
	probes.Wait()
	var nodes availability
	var silent api.NodeSet
	for i, member := range state.Members {
		if errs[i] == nil {
			nodes.reachable = nodes.reachable.With(member.ID)
		} else if errors.Is(errs[i], context.DeadlineExceeded) {
			silent = silent.With(member.ID)
		}
	}
	nodes.confirming = nodes.reachable & state.GetCaughtUpReplicas()
	for _, replica := range leader.Replicas {
		member := state.FindMember(replica.Name)
		if member == nil {
			continue
		}
		if replica.DiskFull {
			nodes.diskFull = nodes.diskFull.With(member.ID)
		}
		if !isConfirming(&replica) {
			nodes.confirming = nodes.confirming.Without(member.ID)
		}
	}
	assumeRecovery := func(reachable api.NodeSet) availability {
		return availability{reachable, reachable & state.GetCaughtUpReplicas(), nodes.diskFull}
	}
	return []availability{nodes, assumeRecovery(nodes.reachable), assumeRecovery(nodes.reachable | silent)}, leader
}

// commitUnlessOutage is commitCommand, except that a command that would stop writes needs isConfirmed.
func (c *call) commitUnlessOutage(name string, command metadata.Command, isConfirmed bool) (api.CatalogChange, error) {
	before := c.GetState()
	// commitCommand reports an invalid command.
	if after, err := before.PreviewCommand(command); err == nil && !isConfirmed {
		availabilities, _ := c.fetchAvailabilities(before)
		if command.AddMember != nil {
			assumeCaughtUp(after.FindMember(command.AddMember.Name), availabilities)
		}
		if promoted := after.FindMember(command.PromoteMember); promoted != nil {
			assumeCaughtUp(promoted, availabilities)
		}
		if err := checkOutage(before, after, availabilities...); err != nil {
			return api.CatalogChange{}, err
		}
	}
	return c.commitCommand(name, command)
}

// assumeCaughtUp completes the addition of member, which belongs to a preview, and makes it available.
func assumeCaughtUp(member *metadata.Member, availabilities []availability) {
	member.Joining, member.Adding = member.Role == metadata.RoleReadReplica, false
	for i := range availabilities {
		nodes := &availabilities[i]
		nodes.reachable = nodes.reachable.With(member.ID)
		if member.Role.IsVotingReplica() {
			nodes.confirming = nodes.confirming.With(member.ID)
		}
	}
}

// checkSwitchover refuses a leader under which writes would stop. The present leader refuses one that cannot lead.
func (c *call) checkSwitchover(name string) error {
	before := c.GetState()
	member := before.FindMember(name)
	if member == nil || !member.Role.IsVotingReplica() {
		return nil
	}
	after := *before
	after.Leader = member.ID
	availabilities, _ := c.fetchAvailabilities(before)
	return cmp.Or(c.checkContext(), checkOutage(before, &after, availabilities...))
}

// checkOutage returns an error if one of availabilities meets a requirement in the state before, but not after.
func checkOutage(before, after *metadata.State, availabilities ...availability) error {
	// A removal is judged by its end. A member that was leaving before the command still counts toward the majority.
	after = new(*after)
	for _, member := range after.Members {
		if earlier := before.FindMember(member.Name); member.Leaving && earlier != nil && !earlier.Leaving {
			after.Departing = member.Name
		}
	}
	for _, nodes := range availabilities {
		alreadyUnmet := listUnmetRequirements(before, nodes)
		for _, unmet := range listUnmetRequirements(after, nodes) {
			hasSameSubject := func(other unmetRequirement) bool { return other.subject == unmet.subject }
			if !slices.ContainsFunc(alreadyUnmet, hasSameSubject) {
				return api.Errorf(api.CodeRefused,
					`this command would stop writes: %s; to run it anyway, pass --yes, or "confirm": true`, unmet.cause)
			}
		}
	}
	return nil
}

// listUnmetQuorums returns the requirements of every write.
func listUnmetQuorums(state *metadata.State, nodes availability) (unmet []unmetRequirement) {
	members := state.GetMembership().GetQuorumMembers()
	witnesses := metadata.SelectMembers(state.Members, func(member *metadata.Member) bool {
		return member.Role == metadata.RoleWitness
	})
	describeShortage := func(requirement string, needed, available api.NodeSet) string {
		missing := state.FormatNodes(needed &^ available)
		return fmt.Sprintf("%s would be unreachable, with %s down or behind", requirement, missing)
	}
	if 2*(members&nodes.reachable).Count() <= members.Count() {
		cause := describeShortage("a majority of the members "+state.FormatNodes(members), members, nodes.reachable)
		unmet = append(unmet, unmetRequirement{"members", cause})
	}
	// The witness breaks a tie between two halves of the data nodes.
	dataNodes := state.GetTopology().GetNodes()
	if 2*(dataNodes&nodes.confirming).Count()+(witnesses&members&nodes.reachable).Count() <= dataNodes.Count() {
		requirement := "a majority of the data nodes " + state.FormatNodes(dataNodes)
		cause := describeShortage(requirement, dataNodes, nodes.confirming)
		unmet = append(unmet, unmetRequirement{"data nodes", cause})
	}
	return unmet
}

func listUnmetRequirements(state *metadata.State, nodes availability) []unmetRequirement {
	unmet, topology := listUnmetQuorums(state, nodes), state.GetTopology()
	for leader := range findPossibleLeaders(state, topology.GetNodes(), nodes).All() {
		if nodes.diskFull.Contains(leader) {
			cause := fmt.Sprintf("the disk of the leader, %s, would be full", state.GetNodeName(leader))
			unmet = append(unmet, unmetRequirement{"disk", cause})
		}
		topology.Leader = leader
		for _, floor := range state.ListFloors() {
			if cause := explainUnmetFloor(state, topology, floor, nodes.confirming, "would be"); cause != "" {
				unmet = append(unmet, unmetRequirement{floor.Subject, cause})
			}
		}
	}
	return unmet
}

// findPossibleLeaders returns the leader, or the nodes that may succeed one that is absent or leaving.
func findPossibleLeaders(state *metadata.State, dataNodes api.NodeSet, nodes availability) api.NodeSet {
	candidates := dataNodes & nodes.confirming
	switch {
	case state.Leader != api.NoNode && dataNodes.Contains(state.Leader):
		return api.NodeSet(0).With(state.Leader)
	case candidates&^nodes.diskFull != 0:
		return candidates &^ nodes.diskFull
	}
	return candidates
}
