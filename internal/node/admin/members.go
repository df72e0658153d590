package admin

import (
	"fmt"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/config"
)

const (
	switchoverTimeout      = 10 * time.Second
	switchoverPollInterval = 5 * time.Millisecond
)

func (c *call) addNode(node api.NodeAddition) (api.CatalogChange, error) {
	if node.Witness && node.ReadReplica {
		return api.CatalogChange{}, metadata.ErrTwoRoles
	}
	member := metadata.Member{
		Name: node.Name, Group: node.Group, Role: metadata.NewRole(node.Witness, node.ReadReplica),
		PeerAddress: node.PeerAddress, ClientAddress: node.ClientAddress, HTTPAddress: node.HTTPAddress,
	}
	if err := config.ValidateAddresses(&member); err != nil {
		return api.CatalogChange{}, err
	}
	if err := metadata.CheckLetterCase(c.GetState().Members, []metadata.Member{member}); err != nil {
		return api.CatalogChange{}, err
	}
	// A member of release 0.4.0 would add a voter.
	if err := c.GetState().CheckReadReplicaSupport(); err != nil && node.ReadReplica {
		return api.CatalogChange{}, err
	}
	// The command has this check only from cluster version 5 on.
	if err := c.GetState().CheckNameReuse(&member); err != nil {
		return api.CatalogChange{}, err
	}
	return c.commitUnlessOutage(node.Name, metadata.Command{AddMember: &member}, node.Confirm)
}

func (c *call) removeNode(node api.NodeChange) (api.CatalogChange, error) {
	return c.commitUnlessOutage(node.Name, metadata.Command{RemoveMember: node.Name}, node.Confirm)
}

func (c *call) promoteNode(node api.NodeChange) (api.CatalogChange, error) {
	return c.changeRole(node, metadata.Command{PromoteMember: node.Name})
}

func (c *call) demoteNode(node api.NodeChange) (api.CatalogChange, error) {
	return c.changeRole(node, metadata.Command{DemoteMember: node.Name})
}

// changeRole checks the cluster version before it proposes command, which a member of release 0.4.0 cannot apply.
func (c *call) changeRole(node api.NodeChange, command metadata.Command) (api.CatalogChange, error) {
	if err := c.GetState().CheckReadReplicaSupport(); err != nil {
		return api.CatalogChange{}, err
	}
	return c.commitUnlessOutage(node.Name, command, node.Confirm)
}

func (c *call) declareLost(node api.DeclareLostArgument) (api.LossDeclaration, error) {
	member := c.GetState().FindMember(node.Name)
	if member == nil {
		return api.LossDeclaration{}, fmt.Errorf("unknown node %.80q", node.Name)
	}
	// Without the leader's answer, every eligible node counts as awaited.
	leaderStatus, _ := c.fetchLeaderStatus(leaderStatusTimeout)
	if state := c.GetState(); leaderStatus.Epoch == 0 {
		nodes, healths := c.describeNodes(c.ctx, state, nil)
		if c.GetAwaited().Contains(member.ID) {
			clear(healths) // The wait is this node's own, so a member with a later state would not declare the loss.
		}
		if cause := c.explainUnknownState(state, findUnreachable(state, nodes), healths); cause != "" {
			return api.LossDeclaration{}, api.Errorf(api.CodeRefused, "%s", cause)
		}
	}
	fences := slices.DeleteFunc(describeFences(c.GetState(), &leaderStatus), func(fence api.FenceStatus) bool {
		return !slices.Contains(fence.Awaited, node.Name)
	})
	declaration := api.LossDeclaration{Fences: fences, Awaited: c.GetAwaited().Contains(member.ID)}
	if !node.Confirm || (len(fences) == 0 && !declaration.Awaited) {
		return declaration, nil
	}
	if err := c.checkRemainingVoters(member); err != nil && !declaration.Awaited {
		return declaration, err
	}
	_, err := c.commitCommand(node.Name, metadata.NewLossDeclaration(member, leaderStatus.AwaitedHolders))
	declaration.Declared = true
	return declaration, err
}

// checkRemainingVoters refuses to give up a node that still votes, and without which no majority would. Its next
// incarnation could then never join.
func (c *call) checkRemainingVoters(member *metadata.Member) error {
	state := c.GetState()
	_, healths := c.describeNodes(c.ctx, state, nil)
	var voting api.NodeSet
	for i := range state.Members {
		if healths[i].Epoch != 0 && !state.Members[i].Learner {
			voting = voting.With(state.Members[i].ID)
		}
	}
	if !voting.Contains(member.ID) || metadata.ContainsMajority(voting.Without(member.ID), state.GetMembership().GetQuorumMembers()) {
		return nil
	}
	return api.Errorf(api.CodeRefused, "node %s is running, and the majority of the members needs its vote: first start %s",
		member.Name, state.FormatNodes(state.GetMembership().GetQuorumMembers()&^voting))
}

func (c *call) switchLeader(node api.NodeChange) (api.Leadership, error) {
	// The leader names the epoch, because this node's state may lag.
	before, err := c.fetchLeaderStatus(switchoverTimeout)
	if err != nil {
		return api.Leadership{}, err
	}
	if getLeadership(&before).Leader == node.Name {
		return getLeadership(&before), nil
	}
	if !node.Confirm {
		if err := c.checkSwitchover(node.Name); err != nil {
			return api.Leadership{}, err
		}
	}
	if _, err := c.Execute(c.ctx, &api.Request{Kind: api.KindSwitchover, Key: []byte(node.Name)}); err != nil {
		// Unless the refusal is the leader's own, it may have taken the request without answering.
		if api.GetErrorReason(err) == api.ErrorNoLeader || c.ctx.Err() != nil {
			err = api.Errorf(api.CodeUnknown, "the handover may have begun: %v", err)
		}
		return api.Leadership{}, err
	}
	var after api.LeaderStatus
	if !c.waitUntil(switchoverTimeout, switchoverPollInterval, func() bool {
		after, _ = c.fetchLeaderStatus(leaderApplyTimeout)
		return after.Epoch > before.Epoch || (after.Epoch == before.Epoch && after.CancelledSuccessor == node.Name)
	}) {
		return api.Leadership{}, api.Errorf(api.CodeUnknown, "the handover began, but no new leader answered within %v",
			switchoverTimeout)
	}
	if after.Epoch == before.Epoch {
		return api.Leadership{}, api.Errorf(api.CodeRefused,
			"the handover was cancelled: node %q receives its backlog too slowly; reduce the writes, and try again",
			node.Name)
	}
	leadership := getLeadership(&after)
	if leadership.Leader != node.Name {
		return leadership, api.Errorf(api.CodeUnknown, "node %q was not ready in time, so %s leads epoch %d", node.Name,
			leadership.Leader, leadership.Epoch)
	}
	return leadership, nil
}

func getLeadership(status *api.LeaderStatus) api.Leadership {
	leadership := api.Leadership{Epoch: status.Epoch}
	for _, replica := range status.Replicas {
		if replica.State == "leader" {
			leadership.Leader = replica.Name
		}
	}
	return leadership
}
