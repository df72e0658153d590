package control

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// twoClockLease confirms the epoch with the answer of one other member, provided that at most one node has a wrong
// clock. Only Options.TrustClocks uses it. journal/two-clock-lease.md has the alternatives.
//
// Member M's answer to the query Q confirms the epoch if there is a heartbeat H for which these hold, where L is the
// length of the shortest promise in the first condition, reduced to leasePercent:
//
//  1. One member more than a majority has promised for H, or for a later heartbeat.
//  2. By the leader's clock, Q was sent less than L after H.
//  3. By M's clock, M answered Q less than L after a reading that the leader had received before it sent H.
//
// That reading precedes H, and the answer follows Q. So both intervals contain the time from H to Q. One of the two
// clocks is correct, and so a promise that followed H was still in force at Q on every member with a correct clock.
// Those members are a majority by the first condition, and none of them had reported a seal. The rest is the argument
// of confirmation: a successor needs the seal of one of them, even if its quorum differs from the leader's by one member.
//
// Each condition answers one fault. The first covers a promise that a fast clock ends early, the second a clock that
// stops or lags on M, and the third one that does so on the leader. Neither an answer nor a heartbeat has to be recent:
// a delay only lengthens an interval. If a condition fails, the answers of a majority confirm the epoch as usual.
//
// A resignation ends the promises early, but only the leader resigns: this process, or a later one of its node.
type twoClockLease struct {
	// readings holds the last reading that has arrived from each member.
	readings [api.MaxMembers]clockReading
	// heartbeats holds those of the last Options.Lease, oldest first.
	heartbeats deque.Deque[sentHeartbeat]
}

// clockReading is a member's monotonic time. Only readings of one run, that is of one process, can be compared. A
// message without a reading has run 0.
type clockReading struct {
	run  uint64
	time host.Time
}

// sentHeartbeat has the readings that preceded a heartbeat.
type sentHeartbeat struct {
	sentAt   host.Time
	readings [api.MaxMembers]clockReading
}

// appendClockReading ends the body of a kindPromise or a kindEpochReply. A member does so whatever its own
// Options.TrustClocks is, because only the leader's counts.
func (n *localNode) appendClockReading(body []byte) []byte {
	if n.latest.State.GetClusterVersion() < api.ClusterVersion5 {
		return body
	}
	return appendUints(body, n.run, uint64(n.now))
}

// recordHeartbeat precedes the sending of a heartbeat. It omits the members on the leader's machine, whose clocks would
// stop together with the leader's.
func (l *leaseHolder) recordHeartbeat() {
	t, heartbeat := &l.twoClocks, sentHeartbeat{sentAt: l.now}
	for t.heartbeats.Len() > 0 && l.now-t.heartbeats.Front().sentAt > l.options.Lease {
		t.heartbeats.PopFront()
	}
	for node := range l.latest.State.SelectOnOtherMachines(l.quorum, l.self).All() {
		heartbeat.readings[node] = t.readings[node]
	}
	t.heartbeats.PushBack(heartbeat)
}

// countSecondClock takes the reading with which member from has answered the query or the heartbeat sent at sentAt.
func (l *leaseHolder) countSecondClock(from api.NodeID, sentAt host.Time, reading clockReading) {
	t := &l.twoClocks
	t.readings[from] = reading
	if sentAt <= l.confirmation.confirmedAt || reading.run == 0 {
		return
	}
	const wrongClockCount = 1
	promisedAt := l.findQuorumTime(&l.promises, wrongClockCount)
	// If the leader's clock has stopped, heartbeats share a time. The readings of the first one precede them all.
	index := t.heartbeats.Index(func(heartbeat sentHeartbeat) bool { return heartbeat.sentAt == promisedAt })
	if index < 0 {
		return
	}
	start, length := t.heartbeats.At(index).readings[from], l.findShortestPromise(promisedAt)*leasePercent/100
	if start.run == reading.run && sentAt-promisedAt < length && reading.time-start.time < length {
		l.confirmation.confirmedAt, l.confirmation.isByTwoClocks = sentAt, true
		l.host.CountEvent("epoch_confirmed_by_two_clocks")
	}
}

// findShortestPromise returns the least length of the promises for the heartbeats since sentAt.
func (l *leaseHolder) findShortestPromise(sentAt host.Time) time.Duration {
	length := l.options.Lease
	for node, promisedAt := range l.promises {
		if promisedAt >= sentAt {
			length = min(length, l.promiseLengths[node])
		}
	}
	return length
}
