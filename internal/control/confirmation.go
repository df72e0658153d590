package control

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// confirmation proves that no later epoch had a leader at some moment, without trusting any clock.
//
// A lease fails if the leader's clock stops. So the leader sends a query, and a member answers unless it knows of
// a later epoch. A successor needs the durable seals of a majority, and any majority of the leader's quorum
// intersects that one: the quorum changes by one member at a time, and the next change waits for the leader.
// Once a majority has answered, no successor existed when the query was sent. A promise is such an answer too.
//
// Queries are named by the leader's clock, which serves only as a counter: it may stop or jump, but never goes
// back. An event with a strictly lower reading on this node came before the query.
type confirmation struct {
	// answers holds, for each member, the send time of the latest query or heartbeat that it has answered.
	answers [api.MaxMembers]host.Time
	// confirmedAt is the latest such time that a majority has reached.
	confirmedAt host.Time
	isRequested bool
}

// ConfirmEpoch implements Link.
func (n *Node) ConfirmEpoch() { n.lease.confirmation.isRequested = true }

// advanceConfirmation sends a requested query. The next heartbeat replaces one that is lost.
func (n *Node) advanceConfirmation() {
	l := &n.lease
	if l.confirmation.isRequested {
		l.confirmation.isRequested = false
		n.sendToPeers(n.quorum, message{kind: kindEpochQuery, epoch: l.epoch, value: uint64(n.now)})
		if n.isLatestEpoch(l.epoch) {
			n.countAnswer(n.self, n.now)
		}
	}
	n.updateClusterTime()
}

func (n *Node) isLatestEpoch(epoch uint64) bool {
	return epoch >= max(n.latest.State.Epoch, n.detector.promisedEpoch)
}

// receiveEpochQuery promises nothing, so reads never delay a failover.
func (n *Node) receiveEpochQuery(from api.NodeID, query *message) {
	if n.isParticipating() && n.isLatestEpoch(query.epoch) {
		reply := message{kind: kindEpochReply, epoch: query.epoch, value: query.value, body: n.encodeWallTime()}
		n.sendDirect(from, reply)
	}
}

// receiveAnswer handles a kindEpochReply or a kindPromise.
func (n *Node) receiveAnswer(from api.NodeID, answer *message) {
	sentAt := host.Time(answer.value)
	if n.lease.epoch == 0 || answer.epoch != n.lease.epoch || sentAt > n.now ||
		n.latest.State.FindIncarnation(metadata.MemberIncarnation{Node: from, Incarnation: answer.incarnation}) == nil {
		return
	}
	n.lease.clocks.addSample(from, clockSample{sentAt: sentAt, receivedAt: n.now, unixMicros: answer.unixMicros})
	if answer.kind == kindPromise {
		n.lease.survey.reports[from] = answer.survey
		n.countStoredStamp(from, answer.findStamp(n.self))
		n.countPromise(from, sentAt, answer.leaseLength)
	} else {
		n.countAnswer(from, sentAt)
	}
}

func (n *Node) countAnswer(from api.NodeID, sentAt host.Time) {
	c := &n.lease.confirmation
	c.answers[from] = max(c.answers[from], sentAt)
	if sentAt > c.confirmedAt {
		c.confirmedAt = max(c.confirmedAt, n.findMajorityTime(&c.answers))
	}
}

// findMajorityTime returns the latest time that a majority of the quorum has reached in times, or 0.
func (n *Node) findMajorityTime(times *[api.MaxMembers]host.Time) (latest host.Time) {
	quorum := metadata.SelectMembers(n.latest.State.Members, func(m *metadata.Member) bool { return !m.Joining })
	for candidate := range quorum.All() {
		if times[candidate] <= latest {
			continue
		}
		var reached api.NodeSet
		for node := range quorum.All() {
			if times[node] >= times[candidate] {
				reached = reached.With(node)
			}
		}
		if metadata.ContainsMajority(reached, quorum) {
			latest = times[candidate]
		}
	}
	return latest
}
