package control

import (
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// A process passes three steps before it takes part in anything. The first two need the answers of a decisive set of its
// peers, in every membership that they show to be possible. The node never counts itself.
//
//  1. phaseChecking: no peer has seen a later stamp. Nothing is written yet, or a second restart would make an old
//     image look new.
//  2. phaseAnnouncing: the node writes its new Run, and the peers record it on their disks. It then takes their
//     term and their log, as rollback.go explains.
//  3. phaseRunning: once that log is applied, the process is verified.
//
// A process that fails the first step enters phaseRejected, as evidence.go explains.
//
// A peer that has lost its disk answers as empty. It is then the one faulty disk, and waiting for it cannot help.
// A new incarnation has forgotten nothing, so it only writes its Run. cleanstop.go has a shorter proof.

// diskCheck is the state of those steps, and of phaseJoining.
type diskCheck struct {
	// nonce binds replies to this process. It is also its join token.
	nonce   uint64
	answers answerSet
	// memberships is derived from answers.
	memberships []api.NodeSet
	// waived holds the members that an operator has declared lost, and foreign those of another cluster.
	waived, foreign     api.NodeSet
	queryAt, logQueryAt host.Time
	// passAt ends phaseChecking's wait for further answers after a decisive set's; 0 before that.
	passAt    host.Time
	cleanStop cleanStop
	// isIntact says that the peers have confirmed cleanStop.
	isIntact bool
	// firstPosition is the end of the log when Raft started.
	firstPosition raftPosition
	// isVerified says that the State with verifiedVersion includes all that earlier processes acknowledged.
	isVerified      bool
	verifiedVersion uint64
	// lastStamp is this member's highest stamp in the answers of phaseJoining.
	lastStamp metadata.Stamp
	query     checkQuery
	// evidence merges what the answers hold against this node.
	evidence rollbackEvidence
	// rejection is set from phaseRejected on.
	rejection error
}

// checkDataLog compares the data log with the node's own stamp.
func (n *Node) checkDataLog() {
	if err := n.config.Extent.CheckCovers(n.writer.stamp.getExtent(n.durable.State)); err != nil {
		n.rejectDisk(err)
		n.finishRejection() // No member may be running.
	}
}

// rejectDisk tells the members. A process that has passed phaseChecking then stops at once.
func (n *Node) rejectDisk(reason error) {
	if n.phase == phaseRejected || n.phase == phaseStopped {
		return
	}
	n.host.Logger().Warn("the disk failed its check; the node will rejoin as a new incarnation", "reason", reason)
	n.check.rejection = reason
	n.check.query.markRejected(n.incarnation, reason)
	n.sendStampQuery(n.members)
	if n.phase == phaseChecking {
		n.phase = phaseRejected
		return
	}
	n.finishRejection()
}

func (n *Node) finishRejection() {
	if n.stop() {
		n.host.CountEvent("disk_rejected")
		n.config.OnDiskRejected(n.check.rejection)
	}
}

// advanceDiskCheck runs in the phases before phaseRunning.
func (n *Node) advanceDiskCheck() {
	check := &n.check
	if n.phase == phaseChecking && n.hasPassedCheck() {
		n.announceRun()
	}
	interval := n.options.HeartbeatInterval
	if n.phase == phaseAnnouncing {
		if n.GetStamp(n.self).Run != n.run {
			return
		}
		check.isIntact = n.confirmsCleanStop(check.answers.selectNodes(n.isRecordedBy))
		check.isVerified = check.isVerified || check.isIntact
		if check.isVerified || n.hasForgottenEntries() {
			n.startRunning()
			return
		}
		n.requestLaterLog()
		interval /= 5 // A peer records the Run with one write.
	}
	if n.takeTick(&check.queryAt, interval) {
		n.sendStampQuery(n.members)
	}
}

func (n *Node) hasPassedCheck() bool {
	check := &n.check
	answered := check.answers.selectNodes(func(*checkAnswer) bool { return true })
	isSufficient := isDecisive(answered|check.waived, n.self, check.memberships) || n.confirmsCleanStop(answered)
	if !isSufficient || !n.hasMajorityWith(answered) {
		return false
	}
	if check.passAt == 0 {
		check.passAt = n.now + n.options.HeartbeatInterval
	}
	return n.quorum.Without(n.self)&^answered == 0 || n.isDue(check.passAt)
}

// hasMajorityWith reports whether this node and those of peers that have kept their disks are a majority.
func (n *Node) hasMajorityWith(peers api.NodeSet) bool {
	intact := peers &^ n.check.answers.selectNodes((*checkAnswer).isEmpty)
	return metadata.ContainsMajority(intact.With(n.self), n.quorum)
}

// isRecordedBy reports whether the sender of answer can never again overlook this process.
func (n *Node) isRecordedBy(answer *checkAnswer) bool {
	return answer.isEmpty() || answer.RecordedRun == n.run
}

// isResponsive reports whether answer is recent, and advances the present phase.
func (n *Node) isResponsive(answer *checkAnswer) bool {
	return n.now-answer.receivedAt < n.options.getLinkTimeout() && (n.phase == phaseChecking || n.isRecordedBy(answer))
}

func (n *Node) sendStampQuery(nodes api.NodeSet) {
	n.sendToPeers(nodes, message{
		kind: kindStampQuery, value: n.check.nonce, epoch: n.roster.Version, stampNodes: api.NodeSet(0).With(n.self),
		body: metadata.EncodeJSON(n.check.query),
	})
}

// answerStampQuery answers before this node has passed its own check, so that a whole cluster can restart.
func (n *Node) answerStampQuery(from api.NodeID, query *message) {
	n.mergeStamps(from, query.stamps)
	answer := n.describeRaftLog()
	answer.RecordedRun = n.GetStamp(from).Run
	isDurable := n.recordEvidence(from, query.value, query.query)
	answer.HasRecordedRejection = isDurable && query.query.IsRejected
	answer.Evidence = n.writer.knownEvidence[from]
	if query.epoch < n.roster.Version && !answer.isEmpty() {
		answer.Roster = &n.roster
	}
	n.sendDirect(from, message{
		kind: kindStampReply, value: query.value, stampNodes: n.members.With(from), body: metadata.EncodeJSON(answer),
	})
}

func (n *Node) receiveStampReply(from api.NodeID, reply *message) {
	check := &n.check
	if reply.value != check.nonce {
		return
	}
	n.mergeStamps(from, reply.stamps)
	check.evidence.merge(reply.answer.Evidence)
	if n.phase == phaseRejected && reply.answer.HasRecordedRejection {
		n.finishRejection()
	}
	// A delayed answer must not replace one that has recorded this process.
	previous := check.answers[from]
	isDelayed := n.phase == phaseAnnouncing && previous != nil &&
		n.isRecordedBy(previous) && !n.isRecordedBy(reply.answer)
	if n.phase >= phaseRunning || isDelayed {
		return
	}
	reply.answer.receivedAt = n.now
	check.answers[from] = reply.answer
	if n.phase == phaseJoining {
		n.requestIncarnation(from, reply.findStamp(n.self))
	} else {
		check.memberships = check.answers.listMemberships(n.describeRaftLog())
	}
}

// checkOwnStamp rejects the disk if member from has seen a later stamp of this node. Only durable stamps are sent.
func (n *Node) checkOwnStamp(from api.NodeID, seen metadata.Stamp) {
	own := n.GetStamp(n.self)
	if n.phase != phaseJoining && seen.GetIncarnation() >= n.incarnation && own.Less(seen) {
		n.rejectDisk(newStampError(n.incarnation, own, seen, from))
	}
}

// newStampError explains why the stamp that member from has seen refutes a disk with the stamp own.
func newStampError(incarnation uint64, own, seen metadata.Stamp, from api.NodeID) error {
	if incarnation < seen.GetIncarnation() {
		return fmt.Errorf("%w: member %d has seen incarnation %d", ErrReplaced, from, seen.GetIncarnation())
	}
	return fmt.Errorf("the disk is an old image: its stamp is %v, but member %d has seen %v", own, from, seen)
}

// requestIncarnation records one answer to a joining node. Once a majority has answered, and the others have had
// one round of queries to do so, the sender passes the request to the controller. The roster is now at least as
// recent as the sender's.
func (n *Node) requestIncarnation(from api.NodeID, seen metadata.Stamp) {
	check := &n.check
	if check.lastStamp.Less(seen) {
		check.lastStamp = seen
	}
	intact := check.answers.selectNodes(func(a *checkAnswer) bool { return !a.isEmpty() })
	if !intact.Contains(from) || !metadata.ContainsMajority(intact, check.answers[from].Memberships[0].Voters) {
		return
	}
	request := &metadata.JoinRequest{
		Name: n.config.Name, Previous: n.roster.GetMember(n.self).Incarnation, Token: check.nonce, LastStamp: check.lastStamp,
		LogEnd: n.config.Extent.FindEnd(), DamagedIncarnation: n.getDamagedIncarnation(),
		InheritedStamp: n.config.InheritedStamp,
	}
	n.sendDirect(from, message{kind: kindProposal, body: metadata.EncodeJSON(metadata.Proposal{Join: request})})
}

func (n *Node) receiveForeignMessage(from api.NodeID, m *message) {
	if m.kind == kindStampQuery {
		n.sendDirect(from, message{kind: kindForeignCluster})
	}
	if !n.check.foreign.Contains(from) {
		n.check.foreign = n.check.foreign.With(from)
		n.host.CountEvent("foreign_cluster_refused")
		n.host.Logger().Warn("ignoring a peer from another cluster", "member", from)
	}
	if n.phase != phaseRunning && metadata.ContainsMajority(n.check.foreign, n.quorum) {
		n.failOnError(fmt.Errorf("%w: a majority of the members is not in cluster %s", ErrForeignDisk, n.roster.ClusterID))
	}
}

// OfferRoster passes on a peer's Roster that the host has obtained by other means. A node needs it when
// every member that it knows is down, and it has missed the addition of the others.
func (n *Node) OfferRoster(roster metadata.Roster) {
	n.now = n.host.Now()
	if n.ensureStarted(); n.phase != phaseStopped && roster.ClusterID == n.roster.ClusterID {
		n.learnRoster(roster)
	}
}

// learnRoster adopts roster if it is more recent, and acts on what it says about this node. A departing node
// keeps the membership that includes it.
func (n *Node) learnRoster(roster metadata.Roster) {
	if n.hasAppliedRoster(n.roster) && n.roster.FindMember(n.roster.Departing) != nil {
		n.setRoster(n.latest.State.GetRoster())
	}
	if roster.Version <= n.roster.Version || roster.Departing == n.config.Name {
		return
	}
	n.setRoster(n.retainDepartingMember(roster))
	member := roster.FindMember(n.config.Name)
	switch {
	case member == nil:
		n.failOnError(fmt.Errorf("%w: node %q has been removed from cluster %s", ErrRemoved, n.config.Name, roster.ClusterID))
	case n.phase == phaseJoining && member.ID == n.self:
		if member.JoinToken == n.check.nonce {
			n.incarnation = member.Incarnation
			n.host.CountEvent("incarnation_started")
			n.host.Logger().Info("joined as a new incarnation", "incarnation", n.incarnation)
			n.check.isVerified = true
			n.announceRun()
		}
	case member.Incarnation != n.incarnation:
		n.rejectDisk(fmt.Errorf("%w: the disk has incarnation %d, and the cluster has %d", ErrReplaced, n.incarnation, member.Incarnation))
	}
	n.writer.raftDirty = true
}

// retainDepartingMember keeps the member that roster has just deleted as a peer, until this node applies that roster.
// The roster's source may restart before the deletion's commit is on its disk. Disk checks and elections then follow
// the earlier membership, and need that member's answers.
func (n *Node) retainDepartingMember(roster metadata.Roster) metadata.Roster {
	departing := n.roster.FindMember(roster.Departing)
	if departing != nil && !n.hasAppliedRoster(roster) && roster.FindMember(roster.Departing) == nil {
		roster.Members = append(slices.Clip(roster.Members), *departing)
	}
	return roster
}

func (n *Node) hasAppliedRoster(roster metadata.Roster) bool {
	return n.latest.State != nil && n.latest.State.RosterVersion == roster.Version
}

func (n *Node) setRoster(roster metadata.Roster) {
	n.roster, n.quorum = roster, roster.GetQuorumMembers()
	n.members = metadata.SelectMembers(roster.Members, func(*metadata.Member) bool { return true })
	if n.config.OnRoster != nil {
		n.config.OnRoster(roster)
	}
}

// announceRun chooses the Run, which makes the writer save a stamp.
func (n *Node) announceRun() {
	n.phase, n.check.queryAt = phaseAnnouncing, 0
	n.check.query = checkQuery{}
	// The stamp makes Run exceed that of every process that has passed phaseAnnouncing. The wall clock separates it
	// from one that has not, and that an old image does not show.
	wallMillis := uint64(max(n.host.WallTime().UnixMilli(), 0)) % (1 << (metadata.RunTimeBits - 1))
	n.run = max(n.GetStamp(n.self).Run+1, n.incarnation<<metadata.RunTimeBits|wallMillis)
}

func (n *Node) startRunning() {
	n.phase, n.check.firstPosition = phaseRunning, n.group.log.getLastPosition()
	n.detector.suspectAt = n.now + n.options.Lease
	n.sealing = sealing{startedAt: n.now}
	if !n.check.isVerified {
		n.failOnError(n.adoptHighestTerm())
	}
	n.failOnError(n.startRaft())
}
