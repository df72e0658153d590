package control

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// A disk check or a failover that has an ordinary majority still waits if a restarted node in that majority may
// have forgotten something that only absent members know. The node that waits tells all others, so that any of
// them can name the absent members, and can take an operator's DeclareLost for one. A report ends when its sender
// withdraws it or starts a new Run. It expires only if the sender falls silent.
//
// That command cannot commit while disk checks keep Raft from a majority. So its proposer first sends a waiver,
// with which the checks in progress count the member as empty.

// awaitDelay is how long a wait must last to be reported. Members that restart together are seldom further apart.
const awaitDelay = time.Second

// awaiting is what this node knows of the waits for absent members.
type awaiting struct {
	// since is when this node's own wait began; 0 if it has none.
	since host.Time
	// own is what this node has last reported, and reports what each peer has.
	own     api.NodeSet
	reports [api.MaxMembers]waitReport
	// nodes is the union of own and the reports in force.
	nodes              api.NodeSet
	reportAt, waiverAt host.Time
}

// waitReport is a peer's latest kindAwaited message.
type waitReport struct {
	nodes api.NodeSet
	// run is that of the sender's stamp. nonce identifies its process, by whose clock sentAt orders the reports.
	run, nonce    uint64
	sentAt, until host.Time
}

// GetAwaited returns the absent members for which a disk check or a failover is waiting although it has a
// majority. Each must return, or be declared lost.
func (n *Node) GetAwaited() api.NodeSet { return n.awaiting.nodes }

// GetLatestState returns the applied State, or nil. Before the first View it may be that of an old image.
func (n *Node) GetLatestState() *metadata.State { return n.latest.State }

func (n *Node) advanceAwaiting() {
	a := &n.awaiting
	n.reportOwnWait()
	nodes := a.own
	for node := range n.members.All() {
		if report := &a.reports[node]; report.until > n.now && report.run >= n.writer.knownStamps[node].Run {
			nodes |= report.nodes
		}
	}
	nodes &= n.members
	if nodes == a.nodes {
		return
	}
	a.nodes = nodes
	if nodes != 0 {
		n.host.CountEvent("absent_member_awaited")
		n.host.Logger().Warn(n.roster.DescribeWait(nodes))
	}
	if n.config.OnAwaited != nil {
		n.config.OnAwaited(nodes)
	}
}

// reportOwnWait sends every change at once, the end of the wait included, and repeats a wait that continues.
func (n *Node) reportOwnWait() {
	a := &n.awaiting
	own := n.findAwaitedByCheck()
	if n.isController() && n.latest.State.Leader == api.NoNode {
		own |= n.controller.awaited
	}
	if own == 0 {
		a.since = 0
	} else if a.since == 0 {
		a.since = n.now
	}
	if n.now-a.since < awaitDelay {
		own = 0
	}
	isRepeatDue := own != 0 && n.takeTick(&a.reportAt, n.options.getRaftTick())
	if own == a.own && !isRepeatDue {
		return
	}
	a.own = own
	n.sendToPeers(n.members, message{
		kind: kindAwaited, value: n.check.nonce, epoch: uint64(n.now), stampNodes: api.NodeSet(0).With(n.self),
		body: appendUints(nil, uint64(own)),
	})
}

func (n *Node) receiveWaitReport(from api.NodeID, m *message) {
	report := waitReport{
		nodes: m.awaited, run: m.findStamp(from).Run, nonce: m.value,
		sentAt: host.Time(m.epoch), until: n.now + n.options.getLinkTimeout(),
	}
	latest := &n.awaiting.reports[from]
	isOvertaken := report.run < latest.run || (report.nonce == latest.nonce && report.sentAt < latest.sentAt)
	if !isOvertaken {
		*latest = report
	}
}

// findAwaitedByCheck returns the silent voters that keep this process from voting.
func (n *Node) findAwaitedByCheck() (awaited api.NodeSet) {
	check := &n.check
	if check.isVerified || n.phase != phaseChecking && n.phase != phaseAnnouncing {
		return 0
	}
	responsive := check.answers.selectNodes(n.isResponsive)
	if !n.hasMajorityWith(responsive) || isDecisive(responsive|check.waived, n.self, check.memberships) {
		return 0
	}
	for _, voters := range check.memberships {
		awaited |= voters
	}
	return awaited.Without(n.self) &^ responsive &^ check.waived
}

// convertDeclaration turns a DeclareLost of an awaited member into a BarMember, and sets Command.SetsIsBarred.
func (n *Node) convertDeclaration(command metadata.Command) metadata.Command {
	command.SetsIsBarred = command.DeclareLost != ""
	member := n.roster.FindMember(command.DeclareLost)
	if member == nil || member.ID == n.self || !n.GetAwaited().Contains(member.ID) {
		return command
	}
	return metadata.Command{BarMember: member.Name, SetsIsBarred: true}
}

// sendWaiver runs for as long as the BarMember of the member called name is pending.
func (n *Node) sendWaiver(name string) {
	member := n.roster.FindMember(name)
	if member != nil && n.takeTick(&n.awaiting.waiverAt, n.options.HeartbeatInterval) {
		waiver := message{kind: kindWaiver, value: uint64(member.ID), epoch: member.Incarnation}
		n.receiveWaiver(&waiver)
		n.sendToPeers(n.members, waiver)
	}
}

func (n *Node) receiveWaiver(waiver *message) {
	member := n.roster.GetMember(api.NodeID(waiver.value))
	if member != nil && member.ID != n.self && member.Incarnation == waiver.epoch {
		n.check.waived = n.check.waived.With(member.ID)
	}
}
