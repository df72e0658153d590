package control

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// witnessTransferDelay is how long the witness must stay reachable before it becomes the controller.
	witnessTransferDelay = time.Second
	// witnessRetryDelay separates attempts, since each one suspends proposals.
	witnessRetryDelay = 10 * time.Second
	// A failover waits for 1/groupGraceDivisor of Options.Grace for a node that only its group makes better.
	groupGraceDivisor = 4
)

// memberStatus is what a member last told the controller. Each part expires unless it is repeated.
type memberStatus struct {
	suspectedEpoch, sealedEpoch uint64
	suspicionUntil, reportUntil host.Time
	report                      metadata.SealReport
}

// controller makes the Raft leader's decisions: it begins and ends failovers, and changes the membership. On any other
// node it only forwards that member's status.
type controller struct {
	*localNode
	placement *placement
	network   *network
	group     *raftGroup

	// skip is this process's latest SkipEpochs, and hasSkipped says that one has been applied.
	skip       metadata.SkipEpochs
	hasSkipped bool

	controllerTerm
}

// controllerTerm is the controller's state, which starts anew with each Raft election that this node wins.
type controllerTerm struct {
	statuses [api.MaxMembers]memberStatus
	// graceEpoch is the epoch whose failover is possible, and waits for more reports until graceUntil.
	graceEpoch uint64
	graceUntil host.Time
	// failoverAt and membershipAt limit repeated proposals on the State with this version.
	version                  uint64
	failoverAt, membershipAt host.Time
	// awaited holds the nodes for which the failover is waiting although it has a majority.
	awaited  api.NodeSet
	addition additionWait
	// transferAt is the earliest time at which the witness is made the controller.
	transferAt host.Time
}

func (c *controller) beginTerm() {
	c.controllerTerm = controllerTerm{transferAt: c.now + witnessTransferDelay}
}

// getAwaited returns no node unless this one is the controller of a failover or of an addition.
func (c *controller) getAwaited() api.NodeSet {
	switch {
	case !c.group.isController():
		return 0
	case c.latest.State.Leader == api.NoNode:
		return c.awaited
	}
	return c.addition.awaited
}

func (c *controller) sendMemberStatus(status message) {
	if c.group.isController() {
		status.incarnation = c.incarnation
		c.receiveMemberStatus(c.self, &status)
	} else if c.group.controller != api.NoNode {
		c.network.sendRouted(c.group.controller, status)
	}
}

func (c *controller) receiveMemberStatus(from api.NodeID, m *message) {
	status := &c.statuses[from]
	switch {
	case m.kind == kindSuspicion && m.epoch >= status.suspectedEpoch:
		status.suspectedEpoch = m.epoch
		status.suspicionUntil = 0
		if m.flag {
			status.suspicionUntil = c.now + 3*c.options.HeartbeatInterval
		}
	case m.kind == kindSealReport && m.epoch >= status.sealedEpoch && m.report.Run >= status.report.Run:
		status.sealedEpoch, status.reportUntil, status.report = m.epoch, c.now+c.options.getLinkTimeout(), m.report
		status.report.Node = from
		status.report.FollowsCleanStop = m.flag
		status.report.Incarnation = m.incarnation
	}
}

// advance takes the time of the last heartbeat that this node has answered.
func (c *controller) advance(leaderHeardAt host.Time) {
	if !c.group.isController() {
		return
	}
	state := c.latest.State
	if c.version != state.Version {
		c.version = state.Version
		c.failoverAt = 0
		c.membershipAt = 0
	}
	if state.Leader != api.NoNode {
		c.startFailover(state)
	} else if !c.skipEpochsIfNeeded(state, leaderHeardAt != 0) {
		c.finishFailover(state)
	}
	c.confirmAddition(state)
	for i := range state.Members {
		if member := &state.Members[i]; !member.CaughtUp || member.Leaving {
			c.advanceMembership(state, member)
		} else if member.Role == metadata.RoleWitness && member.ID != c.self {
			c.transferToWitness(state, member, leaderHeardAt)
		}
	}
}

func (c *controller) startFailover(state *metadata.State) {
	suspecting := metadata.SelectMembers(state.Members, func(m *metadata.Member) bool {
		return c.statuses[m.ID].suspectedEpoch == state.Epoch && c.statuses[m.ID].suspicionUntil > c.now
	})
	if metadata.ContainsMajority(suspecting, c.quorum) && c.takeTick(&c.failoverAt, c.options.getRaftTick()) {
		c.group.submitProposal(&metadata.Proposal{
			BeginEpoch: &metadata.BeginEpoch{Epoch: state.Epoch + 1, Successor: api.NoNode},
		})
	}
}

func (c *controller) finishFailover(state *metadata.State) {
	reported := metadata.SelectMembers(state.Members, func(m *metadata.Member) bool {
		return c.statuses[m.ID].sealedEpoch == state.Epoch && c.statuses[m.ID].reportUntil > c.now
	})
	c.awaited = 0
	if !metadata.ContainsMajority(reported, c.quorum) || !c.isDue(c.failoverAt) {
		return
	}
	awaited := state.GetCaughtUpReplicas().Without(state.GetSuspectedLeader()) &^ reported
	expected := c.network.selectAnswering(awaited)
	// A leader that resigns without a successor is usually unfit, which only its report says.
	available := expected.Without(state.GetResignedLeader()) | metadata.SelectMembers(state.Members, func(m *metadata.Member) bool {
		return reported.Contains(m.ID) && m.CaughtUp && !c.statuses[m.ID].report.Unfit
	})
	reports := make([]metadata.SealReport, 0, reported.Count())
	for node := range reported.All() {
		report := c.statuses[node].report
		report.Rank = c.placement.rankLeader(node, available)
		reports = append(reports, report)
	}
	winner := state.ChooseLeader(reports, 0)
	if winner == nil {
		c.awaited = state.FindAwaitedByFailover(reports)
		return
	}
	isFirst := len(state.Grants) == 0
	if c.graceEpoch != state.Epoch {
		c.graceEpoch = state.Epoch
		c.graceUntil = c.now + c.options.Grace
		if isFirst {
			c.graceUntil = c.now + c.options.FirstGrace
		}
	}
	// A successor with a shorter log needs the reports of more nodes than the first majority.
	canImprove := isFirst || winner.UncoveredCount > 0 || winner.Unfit || winner.Isolated ||
		(state.Successor != api.NoNode && !winner.IsSuccessor)
	for node := range expected.All() {
		if rank := c.placement.rankLeader(node, available); !canImprove && !winner.IsSuccessor &&
			rank.Compare(winner.Rank) < 0 {
			groupGraceUntil := c.graceUntil - c.options.Grace + c.options.Grace/groupGraceDivisor
			canImprove = rank.Unmet != winner.Rank.Unmet || !c.isDue(groupGraceUntil)
		}
	}
	canImprove = canImprove || state.LeavesPossibleLoss(winner)
	if (awaited == 0 || !canImprove || c.isDue(c.graceUntil)) && c.takeTick(&c.failoverAt, c.options.getRaftTick()) {
		command := &metadata.SetLeader{Epoch: state.Epoch, Reports: reports, RecordsTornLogs: true}
		c.group.submitProposal(&metadata.Proposal{SetLeader: command})
	}
}

// advanceMembership promotes a learner that has the control log, or deletes a member that has left.
func (c *controller) advanceMembership(state *metadata.State, member *metadata.Member) {
	var p metadata.Proposal
	id := metadata.MemberIncarnation{Node: member.ID, Incarnation: member.Incarnation}
	reachable := c.network.getTwoWayPeers().With(c.self)
	reachableVoters := reachable & state.GetVoters()
	switch {
	// A deletion waits while it would leave the group without a reachable majority.
	case state.CanDelete(member) && metadata.ContainsMajority(reachableVoters, c.quorum.Without(member.ID)):
		p.Delete = &id
	case member.Joining && member.Leaving && !reachable.Contains(member.ID):
		return // Its promotion would only enlarge the majority.
	case state.CanPromote(member) && c.group.hasControlLog(member, retainedEntryCount):
		p.Promote = &id
		if member.Joining {
			p.Holders.Version = state.MembershipVersion
			p.Holders.Nodes = metadata.SelectMembers(state.Members, func(m *metadata.Member) bool {
				return c.group.hasControlLog(m, 0)
			})
		}
	default:
		return
	}
	if c.takeTick(&c.membershipAt, c.options.HeartbeatInterval) {
		c.group.submitProposal(&p)
	}
}

func (c *controller) transferToWitness(state *metadata.State, witness *metadata.Member, leaderHeardAt host.Time) {
	isHealthy := state.Leader != api.NoNode && c.now < leaderHeardAt+c.options.getRaftTick()
	if !isHealthy || c.network.links[witness.ID].twoWayUntil <= c.now {
		c.transferAt = max(c.transferAt, c.now+witnessTransferDelay)
	} else if c.now >= c.transferAt && c.group.hasControlLog(witness, 0) {
		c.transferAt = c.now + witnessRetryDelay
		c.host.CountEvent("controller_transferred")
		c.group.raw.TransferLeader(getRaftID(witness.ID, witness.Incarnation))
	}
}

// logEpochChange records the start or the end of a failover. Only the controller counts it.
func (c *controller) logEpochChange(previous *metadata.State) {
	state, event := c.latest.State, "failover_started"
	if state.Leader == api.NoNode {
		c.host.Logger().Info("epoch begun", "epoch", state.Epoch, "resigned", state.Resigned)
	} else {
		event = "leader_elected"
		c.host.Logger().Info("write leader elected", "epoch", state.Epoch, "leader", state.GetMember(state.Leader).Name,
			"fork", state.History[len(state.History)-1].FirstIndex-1, "fence_count", len(state.Fences))
	}
	if c.group.isController() && previous != nil {
		c.host.CountEvent(event)
		if len(state.Fences) > len(previous.Fences) {
			c.host.CountEvent("fence_created")
		}
	}
}
