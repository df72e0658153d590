package control

import (
	"errors"
	"fmt"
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

// waitTracker holds what this node knows of the waits for absent members.
type waitTracker struct {
	*localNode
	stamps     *stampStore
	network    *network
	check      *diskCheck
	controller *controller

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
	// run is read from the sender's stamp. nonce identifies its process, by whose clock sentAt orders the reports.
	run, nonce    uint64
	sentAt, until host.Time
}

func (w *waitTracker) advance() {
	w.reportOwnWait()
	nodes := w.own
	for node := range w.members.All() {
		if report := &w.reports[node]; report.until > w.now && report.run >= w.stamps.known[node].Run {
			nodes |= report.nodes
		}
	}
	nodes &= w.members
	if nodes == w.nodes {
		return
	}
	w.nodes = nodes
	if nodes != 0 {
		w.host.CountEvent("absent_member_awaited")
		w.host.Logger().Warn(w.membership.DescribeWait(nodes))
	}
	if w.config.OnAwaited != nil {
		w.config.OnAwaited(nodes)
	}
}

// reportOwnWait sends every change at once, the end of the wait included, and repeats a wait that continues.
func (w *waitTracker) reportOwnWait() {
	own := w.check.findAwaited(w.own) | w.controller.getAwaited()
	if own == 0 {
		w.since = 0
	} else if w.since == 0 {
		w.since = w.now
	}
	if w.now-w.since < awaitDelay {
		own = 0
	}
	isRepeatDue := own != 0 && w.takeTick(&w.reportAt, w.options.getRaftTick())
	if own == w.own && !isRepeatDue {
		return
	}
	w.own = own
	w.network.sendToPeers(w.members, message{
		kind: kindAwaited, value: w.check.nonce, epoch: uint64(w.now), stampNodes: api.NodeSet(0).With(w.self),
		body: appendUints(nil, uint64(own)),
	})
}

func (w *waitTracker) receiveWaitReport(from api.NodeID, m *message) {
	report := waitReport{
		nodes: m.awaited, run: m.findStamp(from).Run, nonce: m.value,
		sentAt: host.Time(m.epoch), until: w.now + w.options.getLinkTimeout(),
	}
	latest := &w.reports[from]
	isOvertaken := report.run < latest.run || (report.nonce == latest.nonce && report.sentAt < latest.sentAt)
	if !isOvertaken {
		*latest = report
	}
}

// findAwaited returns the silent voters that keep this process from voting. Those of reported stay awaited while
// further peers are silent, so that a pause of one does not withdraw the report.
func (c *diskCheck) findAwaited(reported api.NodeSet) api.NodeSet {
	if c.isVerified || (c.phase != phaseChecking && c.phase != phaseAnnouncing) {
		return 0
	}
	responsive := c.answers.selectNodes(c.isResponsive)
	silent := c.getPossibleVoters() &^ responsive &^ c.waived
	switch {
	case c.isDecisive(responsive | c.waived):
		return 0
	case !c.hasMajorityWith(responsive):
		return silent & reported
	}
	return silent
}

// convertDeclaration turns a DeclareLost of an awaited member into a BarMember, and sets Command.SetsIsBarred.
func (w *waitTracker) convertDeclaration(command metadata.Command) metadata.Command {
	command.SetsIsBarred = command.DeclareLost != "" || command.BarMember != ""
	member := w.membership.FindMember(command.DeclareLost)
	if member == nil || member.ID == w.self || !w.nodes.Contains(member.ID) {
		return command
	}
	return metadata.Command{Author: command.Author, BarMember: member.Name, SetsIsBarred: true}
}

// sendWaiver runs for as long as the BarMember of the member called name is pending.
func (w *waitTracker) sendWaiver(name string) {
	member := w.membership.FindMember(name)
	if member != nil && w.takeTick(&w.waiverAt, w.options.HeartbeatInterval) {
		waiver := message{kind: kindWaiver, value: uint64(member.ID), epoch: member.Incarnation}
		w.check.receiveWaiver(&waiver)
		w.network.sendToPeers(w.members, waiver)
	}
}

// explainTimeout returns the error of command at its timeout. One waiver may not end the disk checks' wait, and a
// BarMember is not submitted before it has ended.
func (w *waitTracker) explainTimeout(command *pendingCommand) error {
	err := command.getTimeoutError()
	if name := command.command.BarMember; name != "" && w.nodes != 0 && errors.Is(err, ErrUnavailable) {
		return fmt.Errorf("%w: the disk checks no longer wait for %s, but that is not enough. Declare the next node that "+
			"`quorate status` awaits, and repeat this command if it names %s again", err, name, name)
	}
	return err
}

func (c *diskCheck) receiveWaiver(waiver *message) {
	member := c.membership.GetMember(api.NodeID(waiver.value))
	if member != nil && member.ID != c.self && member.Incarnation == waiver.epoch {
		c.waived = c.waived.With(member.ID)
	}
}
