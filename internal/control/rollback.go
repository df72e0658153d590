package control

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// An image that is a few milliseconds old passes the disk check, so every process assumes that an earlier one
// cast votes and acknowledged entries that its disk does not show. Any majority that counted them includes a
// member of each decisive set (see isDecisive), which gives the process an upper bound on what it forgot:
//
//   - It casts no vote in any term that those members have reached.
//   - Before it starts Raft, it copies the log of any of them that is ahead of its own. A log that would win an
//     election against another holds every committed entry of that one, so this forgets nothing.
//   - It makes no promise and publishes no View until it has applied that log, or an entry that supersedes it. It
//     then knows of every epoch that the earlier process was sealed for.
//
// The bound misses a majority that is still forming: a candidate may hold the forgotten vote, and get its last
// vote from a member that has already answered. So a member answers only once the new Run is on its disk, and
// every Raft message carries all stamps. The message that would complete such a majority thus also announces the
// restart, and its recipient first discards what it has counted from the earlier process. These are the crash
// vectors of "Recovering Shared Objects Without Stable Storage" (Michael et al., DISC 2017).
//
// Rejecting a disk whenever it might be old would need no bound, but a power loss would then reject all of them.

// adoptHighestTerm runs before Raft starts. A vote for itself keeps the node from voting for anyone else.
func (n *Node) adoptHighestTerm() error {
	log, term := n.group.log, n.check.answers.getHighestTerm()
	if term == 0 || term < log.term || term == log.term && log.vote != raft.None {
		return nil
	}
	log.term, log.vote = term, getRaftID(n.self, n.incarnation)
	n.writer.raftDirty = true
	return log.SetHardState(&raftpb.HardState{Term: new(log.term), Vote: new(log.vote), Commit: new(log.appliedIndex)})
}

// hasForgottenEntries reports whether the log holds every committed entry that an earlier process of this node may
// have acknowledged.
func (n *Node) hasForgottenEntries() bool {
	check, last := &n.check, n.group.log.getLastPosition()
	included := check.answers.selectNodes(func(a *checkAnswer) bool { return n.isRecordedBy(a) && !last.isBefore(a.Last) })
	return !last.isBefore(check.answers.getLatestApplied()) && isDecisive(included|check.waived, n.self, check.memberships)
}

// requestLaterLog asks one member at a time, since a log includes the whole State.
func (n *Node) requestLaterLog() {
	last := n.group.log.getLastPosition()
	holders := n.check.answers.selectNodes(func(a *checkAnswer) bool { return n.isResponsive(a) && last.isBefore(a.Last) })
	if holders != 0 && n.takeTick(&n.check.logQueryAt, n.options.getRaftTick()) {
		n.sendDirect(n.drawNode(holders), message{kind: kindLogQuery})
	}
}

func (n *Node) answerLogQuery(from api.NodeID) {
	record, err := n.buildRaftRecord(0)
	n.failOnError(err)
	if err == nil && len(record.snapshot) > 0 {
		n.sendDirect(from, message{kind: kindLogReply, body: record.encode()})
	}
}

// adoptLog replaces the log with a peer's, if that is later. It keeps this node's term and vote.
func (n *Node) adoptLog(record *raftRecord) {
	log := n.group.log
	if n.phase != phaseAnnouncing || !log.getLastPosition().isBefore(record.getLastPosition()) {
		return
	}
	replicated, err := decodeSnapshot(record.snapshot)
	if err != nil || replicated.State.FindIncarnation(metadata.MemberIncarnation{Node: n.self, Incarnation: n.incarnation}) == nil {
		return // A departing node keeps the membership that includes it.
	}
	if record.snapshotIndex < log.appliedIndex {
		isApplied := func(entry *raftpb.Entry) bool { return entry.GetIndex() <= log.appliedIndex }
		record.entries = slices.DeleteFunc(record.entries, isApplied)
		record.snapshotIndex, record.snapshotTerm, record.snapshot = log.appliedIndex, log.appliedTerm, log.encodeLatest()
		replicated = n.latest
	}
	if log.term < record.term {
		record.vote = getRaftID(n.self, n.incarnation)
	} else {
		record.term, record.vote = log.term, log.vote
	}
	n.host.CountEvent("control_log_adopted")
	if err = n.setLatest(replicated); err == nil {
		err = n.openRaft(record)
	}
	n.failOnError(err)
	n.writer.raftDirty, n.check.logQueryAt = true, 0
}

// advanceVerification notes when the applied State includes the forgotten entries.
func (n *Node) advanceVerification() {
	check := &n.check
	if !check.isVerified && n.latest.State != nil && !n.group.log.getAppliedPosition().isBefore(check.firstPosition) {
		check.isVerified, check.verifiedVersion = true, n.latest.State.Version
	}
}

// observeRestart runs when this node learns of a new Run of peer. The library cannot take back one vote or
// acknowledgement, so a candidate or a controller that may have counted one moves on to the next term.
func (n *Node) observeRestart(peer api.NodeID) {
	w := &n.writer
	w.stampAt = 0
	isForPeer := func(m *raftpb.Message) bool { return getRaftNode(m.GetTo()) == peer }
	w.held = slices.DeleteFunc(w.held, isForPeer)
	w.heldInFlight = slices.DeleteFunc(w.heldInFlight, isForPeer)
	if n.phase != phaseRunning {
		return
	}
	status := n.group.raw.BasicStatus()
	mayHaveCounted := status.RaftState == raft.StateCandidate
	if status.RaftState == raft.StateLeader {
		n.group.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			mayHaveCounted = mayHaveCounted || getRaftNode(id) == peer && progress.Match > status.GetCommit()
		})
	}
	if mayHaveCounted {
		n.host.CountEvent("control_term_abandoned")
		n.ignoreRaftError(n.group.raw.Step(&raftpb.Message{
			Type: raftpb.MsgHeartbeatResp.Enum(), From: new(status.ID), To: new(status.ID),
			Term: new(status.GetTerm() + 1),
		}))
	}
}

// isOfCurrentRuns reports whether Raft may step the message in envelope, whose stamps have been merged.
func (n *Node) isOfCurrentRuns(from api.NodeID, envelope *message) bool {
	// A vote may be meant for an earlier process, which campaigned in the same term with a longer log.
	isMisdirected := envelope.raft.GetType() == raftpb.MsgVoteResp && envelope.findStamp(n.self).Run != n.run
	return !isMisdirected && envelope.findStamp(from).Run == n.writer.knownStamps[from].Run
}
