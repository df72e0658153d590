package control

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// sealer is a member's part in a failover. It reports the end of its log to the controller, but only once the epoch is
// on its disk, and its last promise has ended or the leader has resigned.
type sealer struct {
	*localNode
	network    *network
	check      *diskCheck
	controller *controller
	detector   *failureDetector

	sealProgress
}

// sealProgress starts anew whenever the epoch or its leader changes.
type sealProgress struct {
	startedAt         host.Time
	probeAt, reportAt host.Time
	// lastReport omits Backlog. A report that differs from it is sent at once.
	lastReport metadata.SealReport
}

func (s *sealer) resetProgress() { s.sealProgress = sealProgress{startedAt: s.now} }

func (s *sealer) advance() {
	state := s.latest.State
	if state.Leader != api.NoNode || s.detector.promisedEpoch >= state.Epoch {
		return
	}
	report := metadata.SealReport{Run: s.run}
	if state.GetMember(s.self).Role.IsVotingReplica() {
		// The probes run while the seal is being written. Their replies show whether this node could lead.
		if s.takeTick(&s.probeAt, s.options.getRaftTick()) {
			s.network.sendToPeers(s.quorum, message{kind: kindVersionQuery})
		}
		log := &s.logReport
		report.Position = log.SealedPosition
		report.Unfit = log.Unfit
		report.Uncertain = !s.check.isLogComplete()
		report.FollowsCleanStop = report.Uncertain && s.check.cleanStop.recorder != 0
		report.Torn = (log.HasTornAppend || s.check.mayLackOrphans(state)) && log.CompleteEpoch == 0
		report.Isolated = !metadata.ContainsMajority(s.network.getTwoWayPeers().With(s.self), s.quorum)
		if log.SealEpoch != state.Epoch || (report.Isolated && !s.isDue(s.startedAt+s.options.Grace)) {
			return
		}
	}
	if s.durable.State.Epoch != state.Epoch || (!state.Resigned && !s.isDue(s.detector.promisedUntil)) {
		return
	}
	if report != s.lastReport {
		s.lastReport = report
		s.reportAt = 0
	}
	if s.takeTick(&s.reportAt, s.options.HeartbeatInterval) {
		report.Backlog = report.Position.Index - min(s.logReport.AppliedIndex, report.Position.Index)
		s.controller.sendMemberStatus(message{
			kind: kindSealReport, epoch: state.Epoch, report: report, body: encodeSealReport(&report),
			flag: report.FollowsCleanStop,
		})
	}
}
