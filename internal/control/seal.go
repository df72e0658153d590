package control

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// failureDetector is a member's side of the lease protocol. Nothing in it waits for the disk.
type failureDetector struct {
	// promisedEpoch is the latest epoch whose leader has a promise, which ends at promisedUntil.
	promisedEpoch          uint64
	heardAt, promisedUntil host.Time
	// suspectAt is one lease after the last heartbeat from a leader that a majority was answering.
	suspectAt host.Time
	// isSuspecting is what the controller was last told; reportAt is when that is repeated.
	isSuspecting bool
	reportAt     host.Time
	// slowNodes is the LogReport.SlowNodes of the last heartbeat.
	slowNodes api.NodeSet
}

// sealing is a member's part in one failover.
type sealing struct {
	startedAt         host.Time
	probeAt, reportAt host.Time
	lastReport        metadata.SealReport
}

func (n *Node) receiveHeartbeat(from api.NodeID, heartbeat *message) {
	if n.isParticipating() && n.makePromise(heartbeat) {
		n.adoptClusterTime(heartbeat)
		n.detector.slowNodes = heartbeat.slowNodes
		body := appendUints(n.encodeWallTime(), uint64(n.limitLease(heartbeat)))
		report := n.followSurvey(heartbeat.isSurvey)
		if report.delay != 0 {
			body = appendUints(body, uint64(report.delay), report.cpuWaitPercent, report.coreCount)
		}
		n.sendDirect(from, message{
			kind: kindPromise, epoch: heartbeat.epoch, value: heartbeat.value, body: body,
			stampNodes: api.NodeSet(0).With(n.self).With(from),
		})
	}
}

// makePromise promises not to report a seal for the lease that heartbeat asks for, unless a later epoch has begun.
// The heartbeat may be ahead of this node's State: only the committed leader of an epoch sends one.
func (n *Node) makePromise(heartbeat *message) bool {
	d := &n.detector
	if !n.isLatestEpoch(heartbeat.epoch) {
		return false
	}
	d.promisedEpoch, d.heardAt = heartbeat.epoch, n.now
	d.promisedUntil = max(d.promisedUntil, n.now+n.limitLease(heartbeat))
	if heartbeat.flag {
		d.suspectAt = d.promisedUntil
		n.writer.knownEvidence.closeEpochs(heartbeat.epoch)
	}
	return true
}

// limitLease keeps every promise within the time that the next process of this node waits out.
func (n *Node) limitLease(heartbeat *message) time.Duration {
	return min(heartbeat.leaseLength, n.options.Lease)
}

func (n *Node) advanceDetector() {
	state, d := n.latest.State, &n.detector
	if state.Leader == api.NoNode {
		d.isSuspecting = false
		return
	}
	isSuspecting := n.isDue(d.suspectAt)
	if isSuspecting != d.isSuspecting {
		d.isSuspecting, d.reportAt = isSuspecting, 0
	} else if !isSuspecting {
		return
	}
	if n.takeTick(&d.reportAt, n.options.HeartbeatInterval) {
		n.sendMemberStatus(message{kind: kindSuspicion, epoch: state.Epoch, flag: isSuspecting})
	}
}

func (n *Node) advanceSealing() {
	state, s := n.latest.State, &n.sealing
	if state.Leader != api.NoNode || n.detector.promisedEpoch >= state.Epoch {
		return
	}
	report := metadata.SealReport{Run: n.run}
	if !state.GetMember(n.self).Witness {
		// The probes run while the seal is being written. Their replies show whether this node could lead.
		if n.takeTick(&s.probeAt, n.options.getRaftTick()) {
			n.sendToPeers(n.quorum, message{kind: kindVersionQuery})
		}
		log := &n.logReport
		report.Position, report.Unfit = log.SealedPosition, log.Unfit
		report.Uncertain = !n.isLogComplete()
		report.Torn = (log.HasTornAppend || n.mayLackOrphans(state)) && !log.IsComplete
		report.Isolated = !metadata.ContainsMajority(n.getTwoWayPeers().With(n.self), n.quorum)
		if log.SealEpoch != state.Epoch || report.Isolated && !n.isDue(s.startedAt+n.options.Grace) {
			return
		}
	}
	if n.durable.State.Epoch != state.Epoch || !state.Resigned && !n.isDue(n.detector.promisedUntil) {
		return
	}
	if report != s.lastReport {
		s.lastReport, s.reportAt = report, 0
	}
	if n.takeTick(&s.reportAt, n.options.HeartbeatInterval) {
		report.Backlog = report.Position.Index - min(n.logReport.AppliedIndex, report.Position.Index)
		n.sendMemberStatus(message{kind: kindSealReport, epoch: state.Epoch, report: report, body: encodeSealReport(&report)})
	}
}

func (n *Node) sendMemberStatus(status message) {
	if n.isController() {
		status.incarnation = n.incarnation
		n.receiveMemberStatus(n.self, &status)
	} else if n.group.controller != api.NoNode {
		n.sendRouted(n.group.controller, status)
	}
}
