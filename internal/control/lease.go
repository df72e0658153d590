package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// leasePercent is the part of a promise that the leader uses. It tolerates clocks that are 10% slow
	// on the leader and 10% fast on the members.
	leasePercent = 80
	// maxUnansweredHeartbeats in a row make a leader stop claiming the support of a majority, so that one
	// that can send but not receive is replaced.
	maxUnansweredHeartbeats = 2
	// stalledWriteTimeout is how long a leader keeps its lease while one control write is outstanding.
	stalledWriteTimeout = 3 * time.Second
)

// lease is the write leader's side of the lease protocol.
type lease struct {
	// epoch is the epoch that this process leads, or 0. until is the end of its lease.
	epoch uint64
	until host.Time
	// promisedAt is the send time of the heartbeat on which until rests.
	promisedAt host.Time
	// promises holds, for each member, the send time of the latest heartbeat that it has answered.
	promises [api.MaxMembers]host.Time
	// promiseLengths holds the length of each of promises.
	promiseLengths [api.MaxMembers]time.Duration
	// answeredAt is the latest of promises that a majority has reached, even if too late for a lease.
	answeredAt      host.Time
	survey          survey
	succession      succession
	length          leaseLength
	unansweredCount int
	confirmation    confirmation
	spread          stampSpread
	clocks          clockSamples
	heartbeatAt     host.Time
	// resignation is the BeginEpoch that the last call of Resign requested.
	resignation metadata.BeginEpoch
	// quorumVersion is the State.PendingQuorumVersion that this leader can confirm from confirmAt on.
	quorumVersion        uint64
	confirmAt, proposeAt host.Time
}

// Resign implements Link.
func (n *Node) Resign(epoch uint64, successor api.NodeID) {
	if successor != api.NoNode {
		n.recordHandover(n.host.Now())
	}
	if epoch >= n.lease.resignation.Epoch {
		n.lease.resignation, n.lease.proposeAt = metadata.BeginEpoch{Epoch: epoch + 1, Resigned: true, Successor: successor}, 0
	}
}

func (n *Node) advanceLease() {
	state, l := n.latest.State, &n.lease
	if state.Leader == n.self && state.LeaderRun != n.run {
		n.Resign(state.Epoch, api.NoNode) // An epoch belongs to one process.
	}
	if hasResigned := l.resignation.Epoch > state.Epoch; state.Leader != n.self || hasResigned {
		l.epoch, l.until = 0, 0
		if state.Leader == n.self && n.takeTick(&l.proposeAt, n.options.HeartbeatInterval) {
			n.submitProposal(&metadata.Proposal{BeginEpoch: &l.resignation})
		}
		return
	}
	if l.epoch != state.Epoch {
		*l = lease{epoch: state.Epoch, length: newLeaseLength(n.now), survey: n.newSurvey()}
		l.succession = newSuccession(n.now)
	}
	// The engine sees no new State while the disk is stalled. Only it can resign, so let the lease expire.
	isStalled := n.writer.busySince != 0 && n.now-n.writer.busySince > stalledWriteTimeout
	if !isStalled && n.takeTick(&l.heartbeatAt, n.options.HeartbeatInterval) {
		n.sendHeartbeat()
	}
	n.advanceConfirmation()
	if version := state.PendingQuorumVersion; version != 0 {
		if version != l.quorumVersion {
			// By then every lease that a majority of the previous members granted has ended.
			l.quorumVersion, l.confirmAt = version, l.until
		}
		if n.isDue(l.confirmAt) && n.takeTick(&l.proposeAt, n.options.getRaftTick()) {
			n.submitProposal(&metadata.Proposal{ConfirmQuorum: &metadata.ConfirmQuorum{Epoch: state.Epoch, Version: version}})
		}
	}
}

func (n *Node) sendHeartbeat() {
	l := &n.lease
	length := l.length.chooseLength(n.now, &n.options)
	heartbeat := message{
		kind: kindHeartbeat, epoch: l.epoch, value: uint64(n.now), flag: l.unansweredCount < maxUnansweredHeartbeats, stampNodes: n.members,
		leaseLength: length, body: appendUints(n.encodeClusterTime(), uint64(length), uint64(n.logReport.SlowNodes)),
	}
	n.advanceSuccession()
	if l.survey.startedAt != 0 {
		heartbeat.body = wire.AppendBool(heartbeat.body, true)
	}
	l.unansweredCount++
	n.sendToPeers(n.members, heartbeat)
	if n.makePromise(&heartbeat) {
		n.countPromise(n.self, n.now, length)
	}
}

func (n *Node) countPromise(from api.NodeID, sentAt host.Time, length time.Duration) {
	l := &n.lease
	n.countAnswer(from, sentAt)
	if sentAt > l.promises[from] {
		l.promises[from], l.promiseLengths[from] = sentAt, length
	}
	if sentAt <= l.answeredAt {
		return
	}
	promisedAt := n.findMajorityTime(&l.promises)
	if promisedAt <= l.answeredAt {
		return
	}
	n.measureRenewal(promisedAt)
	until := promisedAt + l.promiseLengths[slices.Index(l.promises[:], promisedAt)]*leasePercent/100
	if until > n.now {
		if l.unansweredCount > maxUnansweredHeartbeats {
			l.heartbeatAt = 0 // Members that are about to suspect this leader learn at once that it is back.
		}
		l.promisedAt, l.until, l.unansweredCount = promisedAt, until, 0
	}
}

func (n *Node) measureRenewal(answeredAt host.Time) {
	l := &n.lease
	duration := n.now - cmp.Or(l.answeredAt, answeredAt)
	l.answeredAt = answeredAt
	l.survey.meter.addRenewal(duration, n.options.HeartbeatInterval, n.logReport.AppendDuration)
	isSlowest := l.length.addRenewal(duration)
	if isSlowest && duration+renewalMargin > n.options.MinLease && n.options.MinLease < n.options.Lease {
		n.host.CountEvent("lease_lengthened")
		n.host.Logger().Info("a slow renewal has lengthened the lease", "renewal", duration,
			"lease", min(duration+renewalMargin, n.options.Lease))
	}
}
