package control

import (
	"cmp"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// A process that stops cleanly writes a last stamp that covers all that it has confirmed, so damage cannot pass for a
// torn write. An image of that disk would carry the same stamp. But the next process has its Run recorded before it
// acts, so if the peers know of no later Run, the disk has lost nothing. Its Raft state needs no repair, and its seal
// reports are certain.
//
// Proving that takes less than a decisive set: any two starts from one stamp need only share one peer. With an odd
// number of voters, a bare majority that includes the node itself is enough if it also includes the recorder, a peer
// that the stamp names. So with one of three nodes down, either of the others can be restarted. Where several disks
// may roll back together, the peers of that majority must have finished their own checks.

// cleanStop is what the disk says about the end of the previous process. It is zero after a crash.
type cleanStop struct {
	// recorder holds one peer.
	recorder api.NodeSet
	// crashRecoveryEpoch is metadata.View.CrashRecoveryEpoch.
	crashRecoveryEpoch uint64
	// The proof holds only while the membership is the one on the disk.
	membershipVersion uint64
	voters            api.NodeSet
}

// recorderSearch asks the voters at the end of a process which of them runs. A member regularly hears only the leader
// and the controller, so the peer that it has heard last may have failed since.
type recorderSearch struct {
	*localNode
	network *network

	startedAt host.Time
	// done is nil unless the search is in progress.
	done func()
	// respondent holds the first voter that has answered, or no node.
	respondent api.NodeSet
}

// FindRecorder prepares RecordCleanStop. It calls done, inside the machine, once a voter has answered or the links have
// timed out.
func (n *Node) FindRecorder(done func()) {
	n.now = n.host.Now()
	if n.phase != phaseRunning || n.view.State == nil || n.latest.State.GetVoters().Without(n.self) == 0 {
		done()
		return
	}
	n.recorders.startedAt, n.recorders.done = n.now, done
	n.network.sendToPeers(n.latest.State.GetVoters(), message{kind: kindPing, value: uint64(n.now)})
}

func (s *recorderSearch) receivePong(from api.NodeID, sentAt host.Time) {
	if s.done != nil && s.respondent == 0 && sentAt == s.startedAt {
		s.respondent = api.NodeSet(0).With(from)
	}
}

func (s *recorderSearch) advance() {
	if done := s.done; done != nil && (s.respondent != 0 || s.isDue(s.startedAt+s.options.getLinkTimeout())) {
		s.done = nil
		done()
	}
}

// selectRecorder returns the one peer in voters that is the likeliest to be running at the next start, or no node.
func (s *recorderSearch) selectRecorder(voters api.NodeSet) api.NodeSet {
	return cmp.Or(s.respondent&voters, s.network.selectLastHeard(voters))
}

// RecordCleanStop writes the last stamp, if this process has made up for any rollback. It blocks. Call it after every
// machine of the process and their blocking work have ended, and after passing on the engine's last LogReport.
func (n *Node) RecordCleanStop() error {
	if n.phase != phaseRunning || n.view.State == nil || !n.check.isLogComplete() {
		return nil
	}
	n.phase = phaseStopped
	// A write may have ended without its callback.
	contents, err := loadDisk(n.config.Disk, n.config.Release)
	if contents == nil {
		return err
	}
	last := n.stamps.buildRecord(contents.raft.sequence)
	last.stamps[n.self] = metadata.Stamp{Run: n.run, Counter: contents.stamp.stamps[n.self].Counter + 1}
	last.recorder = n.recorders.selectRecorder(contents.replicated.State.GetVoters())
	last.crashRecoveryEpoch = n.check.getCrashRecoveryEpoch()
	return n.config.Disk.Save(RecordStamp, n.encodeFormat(last.encode()))
}

// getCrashRecoveryEpoch returns the next process's metadata.View.CrashRecoveryEpoch. Catching up restores the history,
// but no orphan log, so a clean stop must not erase a crash.
func (c *diskCheck) getCrashRecoveryEpoch() uint64 {
	if c.cleanStop.recorder != 0 {
		return c.cleanStop.crashRecoveryEpoch
	}
	return c.logReport.CompleteEpoch
}

// isLogComplete reports whether the data log holds every entry of the history that an earlier process confirmed.
func (c *diskCheck) isLogComplete() bool {
	self := c.membership.GetMember(c.self)
	return c.logReport.CompleteEpoch != 0 || c.isIntact || (self != nil && !self.Role.HasData())
}

// confirmsCleanStop reports whether peers, which have not refuted the stamp, include one that would know of any
// process that started from it.
func (c *diskCheck) confirmsCleanStop(peers api.NodeSet) bool {
	stop, voterSets := &c.cleanStop, c.voterSets
	isUnchanged := stop.membershipVersion == c.membership.Version && len(voterSets) == 1 && voterSets[0] == stop.voters
	if stop.recorder == 0 || !isUnchanged {
		return false
	}
	peers &^= c.answers.selectNodes((*checkAnswer).isEmpty)
	if c.isDecisive(peers) {
		return true
	}
	if c.getRollbackLimit() > 1 {
		peers &^= c.selectSuspects()
	}
	return metadata.ContainsMajority(peers.With(c.self), stop.voters) && peers&stop.recorder != 0
}
