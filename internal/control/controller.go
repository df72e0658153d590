package control

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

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

// controller is the volatile state of the Raft leader.
type controller struct {
	statuses [api.MaxMembers]memberStatus
	// graceEpoch is the epoch whose failover is possible, and waits for more reports until graceUntil.
	graceEpoch uint64
	graceUntil host.Time
	// failoverAt and membershipAt limit repeated proposals on the State with this version.
	version                  uint64
	failoverAt, membershipAt host.Time
	// awaited holds the nodes for which the failover is waiting although it has a majority.
	awaited api.NodeSet
	// lastJoin is not proposed again before joinAt.
	lastJoin           metadata.JoinRequest
	joinAt, transferAt host.Time
}

func (n *Node) receiveMemberStatus(from api.NodeID, m *message) {
	status := &n.controller.statuses[from]
	switch {
	case m.kind == kindSuspicion && m.epoch >= status.suspectedEpoch:
		status.suspectedEpoch, status.suspicionUntil = m.epoch, 0
		if m.flag {
			status.suspicionUntil = n.now + 3*n.options.HeartbeatInterval
		}
	case m.kind == kindSealReport && m.epoch >= status.sealedEpoch && m.report.Run >= status.report.Run:
		status.sealedEpoch, status.reportUntil, status.report = m.epoch, n.now+n.options.getLinkTimeout(), m.report
		status.report.Node, status.report.Incarnation = from, m.incarnation
	}
}

func (n *Node) advanceController() {
	if !n.isController() {
		return
	}
	state, c := n.latest.State, &n.controller
	if c.version != state.Version {
		c.version, c.failoverAt, c.membershipAt = state.Version, 0, 0
	}
	if state.Leader == api.NoNode {
		n.finishFailover(state)
	} else {
		n.startFailover(state)
	}
	for i := range state.Members {
		if member := &state.Members[i]; !member.CaughtUp || member.Leaving {
			n.advanceMembership(state, member)
		} else if member.Witness && member.ID != n.self {
			n.transferToWitness(state, member)
		}
	}
}

func (n *Node) startFailover(state *metadata.State) {
	c := &n.controller
	suspecting := metadata.SelectMembers(state.Members, func(m *metadata.Member) bool {
		return c.statuses[m.ID].suspectedEpoch == state.Epoch && c.statuses[m.ID].suspicionUntil > n.now
	})
	if metadata.ContainsMajority(suspecting, n.quorum) && n.takeTick(&c.failoverAt, n.options.getRaftTick()) {
		n.submitProposal(&metadata.Proposal{BeginEpoch: &metadata.BeginEpoch{Epoch: state.Epoch + 1, Successor: api.NoNode}})
	}
}

func (n *Node) finishFailover(state *metadata.State) {
	c := &n.controller
	reported := metadata.SelectMembers(state.Members, func(m *metadata.Member) bool {
		return c.statuses[m.ID].sealedEpoch == state.Epoch && c.statuses[m.ID].reportUntil > n.now
	})
	c.awaited = 0
	if !metadata.ContainsMajority(reported, n.quorum) || !n.isDue(c.failoverAt) {
		return
	}
	awaited := state.GetCaughtUpReplicas().Without(state.GetSuspectedLeader()) &^ reported
	expected := n.selectAnswering(awaited)
	available := expected | metadata.SelectMembers(state.Members, func(m *metadata.Member) bool {
		return reported.Contains(m.ID) && m.CaughtUp && !c.statuses[m.ID].report.Unfit
	})
	reports := make([]metadata.SealReport, 0, reported.Count())
	for node := range reported.All() {
		report := c.statuses[node].report
		report.Rank = n.rankLeader(node, available)
		reports = append(reports, report)
	}
	winner := state.ChooseLeader(reports, 0)
	if winner == nil {
		c.awaited = state.FindAwaitedByFailover(reports)
		return
	}
	isFirst := len(state.Grants) == 0
	if c.graceEpoch != state.Epoch {
		c.graceEpoch, c.graceUntil = state.Epoch, n.now+n.options.Grace
		if isFirst {
			c.graceUntil = n.now + n.options.FirstGrace
		}
	}
	canImprove := isFirst || winner.UncoveredCount > 0 || winner.Unfit || winner.Isolated || awaited.Contains(state.Successor)
	for node := range expected.All() {
		if rank := n.rankLeader(node, available); !canImprove && !winner.IsSuccessor && rank.Compare(winner.Rank) < 0 {
			groupGraceUntil := c.graceUntil - n.options.Grace + n.options.Grace/groupGraceDivisor
			canImprove = rank.Unmet != winner.Rank.Unmet || !n.isDue(groupGraceUntil)
		}
	}
	if (awaited == 0 || !canImprove || n.isDue(c.graceUntil)) && n.takeTick(&c.failoverAt, n.options.getRaftTick()) {
		command := &metadata.SetLeader{Epoch: state.Epoch, Reports: reports, RecordsTornLogs: true}
		n.submitProposal(&metadata.Proposal{SetLeader: command})
	}
}

// selectAnswering returns those of nodes that have answered the last Raft heartbeat. A node that failed with the
// leader has not.
func (n *Node) selectAnswering(nodes api.NodeSet) api.NodeSet {
	for node := range nodes.All() {
		heardAt := n.links[node].heardUntil - n.options.getLinkTimeout()
		if node != n.self && n.now-heardAt > n.options.getRaftTick() {
			nodes = nodes.Without(node)
		}
	}
	return nodes
}

// advanceMembership promotes a learner that has the control log, or deletes a member that has left.
func (n *Node) advanceMembership(state *metadata.State, member *metadata.Member) {
	var p metadata.Proposal
	id := metadata.MemberIncarnation{Node: member.ID, Incarnation: member.Incarnation}
	switch {
	// A deletion waits while it would leave the group without a reachable majority.
	case state.CanDelete(member) && metadata.ContainsMajority(n.getTwoWayPeers().With(n.self)&state.GetVoters(), n.quorum.Without(member.ID)):
		p.Delete = &id
	case state.CanPromote(member) && n.hasControlLog(member, retainedEntryCount):
		p.Promote = &id
	default:
		return
	}
	if n.takeTick(&n.controller.membershipAt, n.options.HeartbeatInterval) {
		n.submitProposal(&p)
	}
}

// hasControlLog reports whether member has acknowledged the applied entries, except at most maxLag of them.
func (n *Node) hasControlLog(member *metadata.Member, maxLag uint64) (result bool) {
	n.group.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == getRaftID(member.ID, member.Incarnation) {
			result = progress.Match > 0 && progress.Match+maxLag >= n.group.log.appliedIndex
		}
	})
	return result
}

func (n *Node) transferToWitness(state *metadata.State, witness *metadata.Member) {
	c := &n.controller
	isHealthy := state.Leader != api.NoNode && n.now < n.detector.heardAt+n.options.getRaftTick()
	if !isHealthy || n.links[witness.ID].twoWayUntil <= n.now {
		c.transferAt = max(c.transferAt, n.now+witnessTransferDelay)
	} else if n.now >= c.transferAt && n.hasControlLog(witness, 0) {
		c.transferAt = n.now + witnessRetryDelay
		n.host.CountEvent("controller_transferred")
		n.group.raw.TransferLeader(getRaftID(witness.ID, witness.Incarnation))
	}
}

// logEpochChange records the start or the end of a failover. Only the controller counts it.
func (n *Node) logEpochChange(previous *metadata.State) {
	state, event := n.latest.State, "failover_started"
	if state.Leader == api.NoNode {
		n.host.Logger().Info("epoch begun", "epoch", state.Epoch, "resigned", state.Resigned)
	} else {
		event = "leader_elected"
		n.host.Logger().Info("write leader elected", "epoch", state.Epoch, "leader", state.GetMember(state.Leader).Name,
			"fork", state.History[len(state.History)-1].FirstIndex-1, "fence_count", len(state.Fences))
	}
	if n.isController() && previous != nil {
		n.host.CountEvent(event)
		if len(state.Fences) > len(previous.Fences) {
			n.host.CountEvent("fence_created")
		}
	}
}
