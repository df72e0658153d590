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
// member of each decisive set (see isDecisive) that still knows them. That bounds what the process forgot:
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

// adoptTerm runs before Raft starts. A vote for itself keeps the node from voting for anyone else.
func (g *raftGroup) adoptTerm(term uint64) error {
	log := g.log
	if term == 0 || term < log.term || (term == log.term && log.vote != raft.None) {
		return nil
	}
	log.term = term
	log.vote = getRaftID(g.self, g.incarnation)
	g.isDirty = true
	return log.SetHardState(&raftpb.HardState{Term: new(log.term), Vote: new(log.vote), Commit: new(log.appliedIndex)})
}

// hasForgottenEntries reports whether the log holds every committed entry that an earlier process of this node may
// have acknowledged.
func (c *diskCheck) hasForgottenEntries() bool {
	last := c.group.log.getLastPosition()
	included := c.answers.selectNodes(func(a *checkAnswer) bool { return c.isRecordedBy(a) && !last.isBefore(a.Last) })
	return !last.isBefore(c.answers.getLatestApplied()) && c.isDecisive(included|c.waived)
}

// requestLaterLog asks one member at a time, since a log includes the whole State. On a slow link the first reply
// may still be on its way, so the interval doubles.
func (c *diskCheck) requestLaterLog() {
	last := c.group.log.getLastPosition()
	holders := c.answers.selectNodes(func(a *checkAnswer) bool { return c.isResponsive(a) && last.isBefore(a.Last) })
	const maxDoublingCount = 5
	if holders != 0 && c.takeTick(&c.logQueryAt, c.options.getRaftTick()<<min(c.logQueryCount, maxDoublingCount)) {
		c.logQueryCount++
		c.network.sendDirect(c.drawNode(holders), message{kind: kindLogQuery})
	}
}

func (g *raftGroup) answerLogQuery(from api.NodeID) {
	record, err := g.buildRecord(0)
	g.failOnError(err)
	if err == nil && len(record.snapshot) > 0 {
		g.network.sendDirect(from, message{kind: kindLogReply, body: record.encode()})
	}
}

func (c *diskCheck) receiveLogReply(record *raftRecord) {
	if c.phase == phaseAnnouncing && c.group.adoptLog(record) {
		c.logQueryAt, c.logQueryCount = 0, 0
	}
}

// adoptLog replaces the log with a peer's, if that is later. It runs before Raft starts, and keeps this node's term
// and vote.
func (g *raftGroup) adoptLog(record *raftRecord) (isAdopted bool) {
	log := g.log
	if !log.getLastPosition().isBefore(record.getLastPosition()) {
		return false
	}
	replicated, err := decodeSnapshot(record.snapshot)
	if err != nil || replicated.State.FindIncarnation(
		metadata.MemberIncarnation{Node: g.self, Incarnation: g.incarnation}) == nil {
		return false // A departing node keeps the membership that includes it.
	}
	if record.snapshotIndex < log.appliedIndex {
		isApplied := func(entry *raftpb.Entry) bool { return entry.GetIndex() <= log.appliedIndex }
		record.entries = slices.DeleteFunc(record.entries, isApplied)
		record.snapshotIndex, record.snapshotTerm, record.snapshot = log.appliedIndex, log.appliedTerm, log.encodeLatest()
		replicated = g.latest
	}
	if log.term < record.term {
		record.vote = getRaftID(g.self, g.incarnation)
	} else {
		record.term = log.term
		record.vote = log.vote
	}
	g.host.CountEvent("control_log_adopted")
	if err = g.observer.setLatest(replicated); err == nil {
		err = g.openLog(record)
	}
	g.failOnError(err)
	g.isDirty = true
	return true
}

// advanceVerification records when the applied State includes the forgotten entries.
func (c *diskCheck) advanceVerification() {
	if !c.isVerified && c.latest.State != nil && !c.group.log.getAppliedPosition().isBefore(c.firstPosition) {
		c.isVerified = true
		c.verifiedVersion = c.latest.State.Version
	}
}

// observeRestart runs when this node learns of a new Run of peer. The library cannot take back one vote or
// acknowledgement, so a candidate or a controller that may have counted one moves on to the next term.
func (g *raftGroup) observeRestart(peer api.NodeID) {
	g.dropHeldMessages(peer)
	if g.phase != phaseRunning {
		return
	}
	status := g.raw.BasicStatus()
	mayHaveCounted := status.RaftState == raft.StateCandidate
	if status.RaftState == raft.StateLeader {
		g.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			mayHaveCounted = mayHaveCounted || (getRaftNode(id) == peer && progress.Match > status.GetCommit())
		})
	}
	if mayHaveCounted {
		g.host.CountEvent("control_term_abandoned")
		g.ignoreRaftError(g.raw.Step(&raftpb.Message{
			Type: raftpb.MsgHeartbeatResp.Enum(), From: new(status.ID), To: new(status.ID),
			Term: new(status.GetTerm() + 1),
		}))
	}
}

// isOfCurrentRuns reports whether Raft may step the message in envelope, whose stamps have been merged.
func (g *raftGroup) isOfCurrentRuns(from api.NodeID, envelope *message) bool {
	// A vote may be meant for an earlier process, which campaigned in the same term with a longer log.
	isMisdirected := envelope.raft.GetType() == raftpb.MsgVoteResp && envelope.findStamp(g.self).Run != g.run
	return !isMisdirected && envelope.findStamp(from).Run == g.stamps.known[from].Run
}
