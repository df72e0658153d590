package control

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// failureDetector is a member's side of the lease protocol. Nothing in it waits for the disk.
type failureDetector struct {
	*localNode
	stamps     *stampStore
	network    *network
	controller *controller

	// promisedEpoch is the latest epoch whose leader has a promise, which was made at heardAt and ends at
	// promisedUntil. None of the three decreases, and promisedUntil is at most Options.Lease ahead.
	promisedEpoch          uint64
	heardAt, promisedUntil host.Time
	// suspectAt is one lease after the last heartbeat from a leader that a majority was answering, or its silenceTimeout if
	// that is longer. The lease ends regardless, so that only delays a failover.
	suspectAt host.Time
	// isSuspecting is what the controller was last told; reportAt is when that is repeated.
	isSuspecting bool
	reportAt     host.Time
	// slowNodes and hold are those of the LogReport of the last heartbeat.
	slowNodes api.NodeSet
	hold      metadata.Hold
}

// assumeEarlierPromise runs once, at the start: an earlier process may have made a promise just before it.
func (d *failureDetector) assumeEarlierPromise() {
	d.promisedUntil = d.now + d.options.Lease
}

// restartTimer gives the leader one lease to be heard.
func (d *failureDetector) restartTimer() { d.suspectAt = d.now + d.options.Lease }

// makePromise promises not to report a seal for the lease that heartbeat asks for, unless a later epoch has begun.
// The heartbeat may be ahead of this node's State: only the committed leader of an epoch sends one.
func (d *failureDetector) makePromise(heartbeat *message) bool {
	if !d.isLatestEpoch(heartbeat.epoch) {
		return false
	}
	d.promisedEpoch = heartbeat.epoch
	d.heardAt = d.now
	d.promisedUntil = max(d.promisedUntil, d.now+d.limitLease(heartbeat))
	if heartbeat.flag {
		d.suspectAt = max(d.promisedUntil, d.now+heartbeat.silenceTimeout)
		d.stamps.knownEvidence.closeEpochs(heartbeat.epoch)
	}
	return true
}

// limitLease keeps every promise within the time that the next process of this node waits out.
func (d *failureDetector) limitLease(heartbeat *message) time.Duration {
	return min(heartbeat.leaseLength, d.options.Lease)
}

func (d *failureDetector) advance() {
	state := d.latest.State
	if state.Leader == api.NoNode {
		d.isSuspecting = false
		return
	}
	isSuspecting := d.isDue(d.suspectAt)
	if isSuspecting != d.isSuspecting {
		d.isSuspecting = isSuspecting
		d.reportAt = 0
	} else if !isSuspecting {
		return
	}
	if d.takeTick(&d.reportAt, d.options.HeartbeatInterval) {
		d.controller.sendMemberStatus(message{kind: kindSuspicion, epoch: state.Epoch, flag: isSuspecting})
	}
}

func (d *failureDetector) isLatestEpoch(epoch uint64) bool {
	return epoch >= max(d.latest.State.Epoch, d.promisedEpoch)
}

// receiveEpochQuery promises nothing, so reads never delay a failover.
func (d *failureDetector) receiveEpochQuery(from api.NodeID, query *message) {
	if d.isLatestEpoch(query.epoch) {
		d.network.sendDirect(from, message{
			kind: kindEpochReply, epoch: query.epoch, value: query.value, flag: query.flag,
			body: d.appendClockReading(d.encodeWallTime()),
		})
	}
}
