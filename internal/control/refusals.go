package control

import (
	"cmp"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// refusalRecord lets every later leader bound the time of this one's last refusal, which is in no log.
//
// A refusal under a client's ID leaves only after a majority has answered an epoch query with message.flag. Each
// promise states how long ago its sender last answered such a query, or started. A member that has made a promise
// answers no earlier epoch's query, so the promises of any majority bound the refusals of all earlier epochs. See
// txn/delayed_attempts.go for the use.
type refusalRecord struct {
	// answers holds, for each member, the send time of the latest flagged query that it has answered.
	answers [api.MaxMembers]host.Time
	// queriedAt is the send time of the last flagged query, and confirmedAt the latest that a majority has answered.
	queriedAt, confirmedAt host.Time
	isRequested            bool
	// negatedBounds holds, for each member that has made a promise, noRefusalTime less the lowest upper bound on its
	// failureDetector.refusalAt. So the highest value that a majority has reached is that of the lowest bound.
	negatedBounds [api.MaxMembers]host.Time
	// earlierRefusalAt is metadata.View.EarlierRefusalAt.
	earlierRefusalAt host.Time
}

// noRefusalTime exceeds every reading of a clock, and the age of every refusal.
const noRefusalTime host.Time = 1 << 60

// advanceRefusalRecord sends a requested query. isRepeatDue replaces one that has no majority's answer yet.
func (l *leaseHolder) advanceRefusalRecord(isRepeatDue bool) {
	r := &l.refusals
	if !r.isRequested && (!isRepeatDue || r.confirmedAt == r.queriedAt) {
		return
	}
	r.isRequested, r.queriedAt = false, l.now
	l.network.sendToPeers(l.quorum, message{kind: kindEpochQuery, epoch: l.epoch, value: uint64(l.now), flag: true})
	if l.detector.isLatestEpoch(l.epoch) {
		l.detector.refusalAt = l.now
		l.countAnswer(l.self, l.now)
		l.countRefusalAnswer(l.self, l.now)
	}
}

func (l *leaseHolder) countRefusalAnswer(from api.NodeID, sentAt host.Time) {
	r := &l.refusals
	r.answers[from] = max(r.answers[from], sentAt)
	r.confirmedAt = max(r.confirmedAt, l.findMajorityTime(&r.answers))
}

// countRefusalBound takes a time, which may be negative, after which the member has answered no flagged query of an
// earlier epoch.
func (l *leaseHolder) countRefusalBound(from api.NodeID, bound host.Time) {
	r := &l.refusals
	if noRefusalTime-bound <= r.negatedBounds[from] {
		return
	}
	r.negatedBounds[from] = noRefusalTime - bound
	if negated := l.findMajorityTime(&r.negatedBounds); negated != 0 {
		// View.EarlierRefusalAt is 0 only while it is unknown.
		r.earlierRefusalAt = cmp.Or(noRefusalTime-negated, 1)
	}
}
