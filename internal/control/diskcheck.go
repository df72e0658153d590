package control

import (
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// A process passes three steps before it takes part in anything. The first two need the answers of a decisive set of
// its peers, in every membership that they show to be possible. The node never counts itself.
//
//  1. phaseChecking: no peer has seen a later stamp. Nothing is written yet, or a second restart would make an old
//     image look new.
//  2. phaseAnnouncing: the node writes its new Run, and the peers record it on their disks. It then takes their
//     term and their log, as rollback.go explains.
//  3. phaseRunning: once that log is applied, the process is verified.
//
// A process that fails the first step enters phaseRejected, as evidence.go explains.
//
// Up to metadata.State.GetCheckRollbackLimit disks may have rolled back, this node's included. So the set must stay
// decisive without that many peers, less one, that have lost their disks or have not finished their own checks.
// A new incarnation has forgotten nothing, so it only writes its Run. cleanstop.go has a shorter proof.

// diskCheck performs those steps, and phaseJoining.
type diskCheck struct {
	*localNode
	stamps  *stampStore
	network *network
	group   *raftGroup
	// onRunning runs at the start of phaseRunning, before Raft starts.
	onRunning func()

	// nonce binds replies to this process. It is also its join token.
	nonce   uint64
	answers answerSet
	// voterSets is derived from answers.
	voterSets []api.NodeSet
	// waived holds the members that an operator has declared lost, and foreign those of another cluster.
	waived, foreign     api.NodeSet
	queryAt, logQueryAt host.Time
	// logQueryCount counts the log queries since a log was last adopted.
	logQueryCount int
	// nonMemberQueryAt limits the rate of queries to each node that the membership lacks.
	nonMemberQueryAt [api.MaxMembers]host.Time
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

// start reads the memberships in the node's own Raft log, and compares the data log with the node's own stamp.
func (c *diskCheck) start() {
	c.voterSets = c.answers.listVoterSets(c.buildOwnAnswer())
	if err := c.config.Extent.CheckCovers(c.stamps.stored.getExtent(c.durable.State)); err != nil {
		c.rejectDisk(err)
		c.finishRejection() // No member may be running.
	}
}

// rejectDisk tells the members. A process that has passed phaseChecking then stops at once.
func (c *diskCheck) rejectDisk(reason error) {
	if c.phase == phaseRejected || c.phase == phaseStopped {
		return
	}
	c.host.Logger().Warn("the disk failed its check; the node will rejoin as a new incarnation", "reason", reason)
	c.rejection = reason
	c.query.markRejected(c.incarnation, reason)
	c.sendStampQuery()
	if c.phase == phaseChecking {
		c.phase = phaseRejected
		return
	}
	c.finishRejection()
}

func (c *diskCheck) finishRejection() {
	if c.stop() {
		c.host.CountEvent("disk_rejected")
		c.config.OnDiskRejected(c.rejection)
	}
}

// advance runs in the phases before phaseRunning.
func (c *diskCheck) advance() {
	if c.phase == phaseChecking && c.hasPassedCheck() && !c.rejectIfMembershipIsLost() {
		c.announceRun()
	}
	interval := c.options.HeartbeatInterval
	if c.phase == phaseAnnouncing {
		if c.stamps.getStored(c.self).Run != c.run {
			return
		}
		c.isIntact = c.confirmsCleanStop(c.answers.selectNodes(c.isRecordedBy))
		c.isVerified = c.isVerified || c.isIntact
		if c.isVerified || c.hasForgottenEntries() {
			c.startRunning()
			return
		}
		c.requestLaterLog()
		// A peer records the Run with one write. Once a log is on its way, frequent answers would only delay it.
		if c.logQueryCount == 0 {
			interval /= 5
		}
	}
	if c.takeTick(&c.queryAt, interval) {
		c.sendStampQuery()
	}
}

func (c *diskCheck) hasPassedCheck() bool {
	answered := c.answers.selectNodes(func(*checkAnswer) bool { return true })
	isSufficient := c.isDecisive(answered|c.waived) || c.confirmsCleanStop(answered)
	if !isSufficient || !c.hasMajorityWith(answered) {
		return false
	}
	if c.passAt == 0 {
		c.passAt = c.now + c.options.HeartbeatInterval
	}
	return c.quorum.Without(c.self)&^answered == 0 || c.isDue(c.passAt)
}

// hasMajorityWith reports whether this node and those of peers that have kept their disks are a majority.
func (c *diskCheck) hasMajorityWith(peers api.NodeSet) bool {
	intact := peers &^ c.answers.selectNodes((*checkAnswer).isEmpty)
	return metadata.ContainsMajority(intact.With(c.self), c.quorum)
}

// isRecordedBy reports whether the sender of answer can never again overlook this process.
func (c *diskCheck) isRecordedBy(answer *checkAnswer) bool {
	return answer.isEmpty() || answer.RecordedRun == c.run
}

// isResponsive reports whether answer is recent, and advances the present phase.
func (c *diskCheck) isResponsive(answer *checkAnswer) bool {
	return c.now-answer.receivedAt < c.options.getLinkTimeout() && (c.phase == phaseChecking || c.isRecordedBy(answer))
}

func (c *diskCheck) sendStampQuery() { c.queryPeers(c.members) }

func (c *diskCheck) queryPeers(peers api.NodeSet) {
	c.network.sendToPeers(peers, message{
		kind: kindStampQuery, value: c.nonce, epoch: c.membership.Version, stampNodes: api.NodeSet(0).With(c.self),
		body: metadata.EncodeJSON(c.query),
	})
}

// answerStampQuery answers before this node has passed its own check, so that a whole cluster can restart.
func (c *diskCheck) answerStampQuery(from api.NodeID, query *message) {
	if !c.members.Contains(from) && query.epoch > c.membership.Version && c.latest.State != nil {
		return // The sender's membership may refute this disk. observeSender has asked for it.
	}
	c.mergeStamps(from, query.stamps)
	answer := c.buildOwnAnswer()
	answer.IsUnverified = c.phase != phaseRunning
	answer.RecordedRun = c.stamps.getStored(from).Run
	isDurable := c.stamps.recordEvidence(from, query.value, query.query)
	answer.HasRecordedRejection = isDurable && query.query.IsRejected
	answer.Evidence = c.stamps.knownEvidence[from]
	if query.epoch < c.membership.Version && !answer.isEmpty() {
		answer.Membership = &c.membership
	}
	c.network.sendDirect(from, message{
		kind: kindStampReply, value: query.value, stampNodes: c.members.With(from), body: metadata.EncodeJSON(answer),
	})
}

func (c *diskCheck) receiveStampReply(from api.NodeID, reply *message) {
	if reply.value != c.nonce {
		return
	}
	c.mergeStamps(from, reply.stamps)
	c.evidence.merge(reply.answer.Evidence)
	if c.phase == phaseRejected && reply.answer.HasRecordedRejection {
		c.finishRejection()
	}
	// A delayed answer must not replace one that has recorded this process.
	previous := c.answers[from]
	isDelayed := c.phase == phaseAnnouncing && previous != nil &&
		c.isRecordedBy(previous) && !c.isRecordedBy(reply.answer)
	if c.phase >= phaseRunning || isDelayed {
		return
	}
	reply.answer.receivedAt = c.now
	reply.answer.run = reply.findStamp(from).Run
	if c.phase == phaseAnnouncing && previous != nil && c.isRecordedBy(previous) && previous.boundsLike(reply.answer) {
		previous.receivedAt = c.now
		return
	}
	c.answers[from] = reply.answer
	if c.phase == phaseJoining {
		c.requestIncarnation(from, reply.findStamp(c.self))
	} else {
		c.voterSets = c.answers.listVoterSets(c.buildOwnAnswer())
	}
}

// mergeStamps takes the stamps in a message of member from.
func (c *diskCheck) mergeStamps(from api.NodeID, records []nodeStamp) {
	for _, record := range records {
		if record.node == c.self {
			c.checkOwnStamp(from, record.stamp)
		} else if c.stamps.mergePeerStamp(record.node, record.stamp) {
			c.group.observeRestart(record.node)
		}
	}
}

// checkOwnStamp rejects the disk if member from has seen a later stamp of this node. Only durable stamps are sent.
func (c *diskCheck) checkOwnStamp(from api.NodeID, seen metadata.Stamp) {
	own := c.stamps.getStored(c.self)
	if c.phase != phaseJoining && seen.GetIncarnation() >= c.incarnation && own.Less(seen) {
		c.rejectDisk(newStampError(c.incarnation, own, seen, from))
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
// one round of queries to do so, the sender passes the request to the controller. The membership is now at least as
// recent as the sender's.
func (c *diskCheck) requestIncarnation(from api.NodeID, seen metadata.Stamp) {
	if c.lastStamp.Less(seen) {
		c.lastStamp = seen
	}
	intact := c.answers.selectNodes(func(a *checkAnswer) bool { return !a.isEmpty() })
	if !intact.Contains(from) || !metadata.ContainsMajority(intact, c.answers[from].VoterSets[0].Voters) {
		return
	}
	request := &metadata.JoinRequest{
		Name: c.config.Name, Previous: c.membership.GetMember(c.self).Incarnation, Token: c.nonce, LastStamp: c.lastStamp,
		LogEnd: c.config.Extent.FindEnd(), DamagedIncarnation: c.getDamagedIncarnation(),
		InheritedStamp: c.config.InheritedStamp, KeepsOnlyLog: true,
	}
	c.network.sendDirect(from, message{kind: kindProposal, body: metadata.EncodeJSON(metadata.Proposal{Join: request})})
}

func (c *diskCheck) receiveForeignMessage(from api.NodeID, m *message) {
	if m.kind == kindStampQuery {
		c.network.sendDirect(from, message{kind: kindForeignCluster})
	}
	if !c.foreign.Contains(from) {
		c.foreign = c.foreign.With(from)
		c.host.CountEvent("foreign_cluster_refused")
		c.host.Logger().Warn("ignoring a peer from another cluster", "member", from)
	}
	if c.phase != phaseRunning && metadata.ContainsMajority(c.foreign, c.quorum) {
		c.failOnError(fmt.Errorf("%w: a majority of the members is not in cluster %s", ErrForeignDisk,
			c.membership.ClusterID))
	}
}

// observeSender asks the sender of m for its membership if that is later than this node's. No member that this node
// knows may be running. An incarnation is the version of the membership that created it.
func (c *diskCheck) observeSender(from api.NodeID, m *message) {
	version := m.incarnation
	if m.kind == kindStampQuery {
		version = max(version, m.epoch)
	}
	if version <= c.membership.Version {
		return
	}
	c.rejectIfSuperseded(version)
	if !c.members.Contains(from) && c.phase != phaseStopped && c.now >= c.nonMemberQueryAt[from] {
		c.nonMemberQueryAt[from] = c.now + c.options.getRaftTick()
		c.queryPeers(api.NodeSet(0).With(from))
	}
}

// learnMembership adopts membership if it is more recent, and acts on what it says about this node. A departing node
// keeps the membership that includes it.
func (c *diskCheck) learnMembership(membership metadata.Membership) {
	if c.hasAppliedMembership(c.membership) && c.membership.FindMember(c.membership.Departing) != nil {
		c.setMembership(c.latest.State.GetMembership())
	}
	if membership.Version <= c.membership.Version || membership.Departing == c.config.Name {
		return
	}
	wasVoter := !c.readReplicas.Contains(c.self)
	c.setMembership(c.retainDepartingMember(membership))
	c.rejectIfSuperseded(membership.Version)
	member := membership.FindMember(c.config.Name)
	switch {
	case member == nil:
		c.failOnError(fmt.Errorf("%w: node %q has been removed from cluster %s", ErrRemoved, c.config.Name,
			membership.ClusterID))
	case c.phase == phaseJoining && member.ID == c.self:
		if member.JoinToken == c.nonce {
			c.incarnation = member.Incarnation
			c.host.CountEvent("incarnation_started")
			c.host.Logger().Info("joined as a new incarnation", "incarnation", c.incarnation)
			c.isVerified = true
			c.announceRun()
		}
	case member.Incarnation != c.incarnation && member.Role == metadata.RoleReadReplica && wasVoter:
		c.rejectDisk(ErrDemoted)
	case member.Incarnation != c.incarnation:
		c.rejectDisk(fmt.Errorf("%w: the disk has incarnation %d, and the cluster has %d", ErrReplaced, c.incarnation,
			member.Incarnation))
	case c.phase != phaseChecking:
		c.rejectIfMembershipIsLost()
	}
	c.group.isDirty = true
}

// announceRun chooses the Run, which makes the writer save a stamp.
func (c *diskCheck) announceRun() {
	c.phase = phaseAnnouncing
	c.queryAt = 0
	c.query = checkQuery{}
	// The stamp makes Run exceed that of every process that has passed phaseAnnouncing. The wall clock separates it
	// from one that has not, and that an old image does not show.
	wallMillis := uint64(max(c.host.WallTime().UnixMilli(), 0)) % (1 << (metadata.RunTimeBits - 1))
	c.run = max(c.stamps.getStored(c.self).Run+1, c.incarnation<<metadata.RunTimeBits|wallMillis)
}

func (c *diskCheck) startRunning() {
	c.phase, c.firstPosition = phaseRunning, c.group.log.getLastPosition()
	c.onRunning()
	if !c.isVerified {
		c.failOnError(c.group.adoptTerm(c.answers.getHighestTerm()))
	}
	c.failOnError(c.group.startRaft())
}
