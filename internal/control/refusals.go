package control

import (
	"maps"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// A refusal is in no log, but every later leader must know of it; see txn/delayed_attempts.go. So it leaves only after
// a majority has answered an epoch query with message.flag, which lists the request. Each promise lists the recent
// refusals of earlier epochs, and bounds the time of all others. A member that has made a promise answers no earlier
// epoch's query, so the promises of any majority cover the refusals of all earlier epochs. Each time is given both as an
// age and on the clock of the refusing leader; see metadata.EventTime.

const (
	// noRefusalTime exceeds every reading of a clock, and the age of every refusal.
	noRefusalTime host.Time = 1 << 60
	// refusalListTimeout exceeds the time for which a gateway holds a write in a failover.
	refusalListTimeout = 10 * time.Second
)

// listedRefusal is a refusal that was recorded at recordedAt. In a message, that is relative to the time of sending.
type listedRefusal struct {
	requestHash uint64
	recordedAt  host.Time
	refusedAt   api.LeaderTime
}

// refusalList is what a member knows of the leaders' refusals.
type refusalList struct {
	// entries is in the order of their times. unlistedAt and unlistedLeaderTime follow every other refusal, and the start
	// of the process.
	entries            []listedRefusal
	unlistedAt         host.Time
	unlistedLeaderTime api.LeaderTime
	// supportedCount counts the first heartbeats whose leader a majority was answering.
	supportedCount int
}

// observeHeartbeat bounds the refusals that an earlier process has recorded. The first heartbeats do not: their sender
// may have been deposed, which it notices after maxUnansweredHeartbeats.
func (r *refusalList) observeHeartbeat(heartbeat *message) {
	if r.supportedCount > maxUnansweredHeartbeats {
		return
	}
	if heartbeat.epoch > r.unlistedLeaderTime.Epoch {
		r.supportedCount = 0
	}
	if heartbeat.flag {
		r.supportedCount++
	}
	r.unlistedLeaderTime = r.unlistedLeaderTime.FindLater(heartbeat.getLeaderTime())
}

// getLeaderTime is for a kindHeartbeat or a kindEpochQuery.
func (m *message) getLeaderTime() api.LeaderTime {
	return api.LeaderTime{Epoch: m.epoch, Time: host.Time(m.value)}
}

// addRefusals takes no requestHashes for more than can be listed.
func (r *refusalList) addRefusals(now host.Time, refusedAt api.LeaderTime, requestHashes []uint64) {
	if len(requestHashes) == 0 {
		r.entries = append(r.entries, listedRefusal{recordedAt: now, refusedAt: refusedAt})
		for len(r.entries) > 0 {
			r.dropOldestEntry()
		}
	}
	for _, requestHash := range requestHashes {
		r.entries = slices.DeleteFunc(r.entries, func(entry listedRefusal) bool {
			return entry.requestHash == requestHash && entry.refusedAt.Epoch == refusedAt.Epoch &&
				entry.refusedAt.Time <= refusedAt.Time
		})
		r.entries = append(r.entries, listedRefusal{requestHash, now, refusedAt})
	}
	r.trimEntries(now)
}

func (r *refusalList) trimEntries(now host.Time) {
	for len(r.entries) > metadata.MaxListedRefusals ||
		(len(r.entries) > 0 && now-r.entries[0].recordedAt > refusalListTimeout) {
		r.dropOldestEntry()
	}
}

func (r *refusalList) dropOldestEntry() {
	oldest := r.entries[0]
	r.entries, r.unlistedAt = r.entries[1:], oldest.recordedAt
	r.unlistedLeaderTime = r.unlistedLeaderTime.FindLater(oldest.refusedAt)
}

// appendEarlier ends the body of a promise to the leader of epoch.
func (r *refusalList) appendEarlier(body []byte, now host.Time, epoch uint64) []byte {
	r.trimEntries(now)
	appendTimes := func(body []byte, recordedAt host.Time, leaderTime api.LeaderTime) []byte {
		return appendUints(body, uint64(now-recordedAt), leaderTime.Epoch, uint64(leaderTime.Time))
	}
	body = appendTimes(body, r.unlistedAt, r.unlistedLeaderTime)
	for _, entry := range r.entries {
		if entry.refusedAt.Epoch < epoch {
			body = appendTimes(wire.AppendFixed64(body, entry.requestHash), entry.recordedAt, entry.refusedAt)
		}
	}
	return body
}

// readRefusalList is the inverse of appendEarlier. Before cluster version 4, nothing remains in reader.
func readRefusalList(reader *wire.Reader) (list refusalList) {
	readTimes := func() (host.Time, api.LeaderTime) {
		age := host.Time(min(reader.Uint(), uint64(noRefusalTime)))
		return -age, api.LeaderTime{Epoch: reader.Uint(), Time: host.Time(reader.Uint())}
	}
	if reader.Len() == 0 {
		return refusalList{unlistedAt: -noRefusalTime}
	}
	list.unlistedAt, list.unlistedLeaderTime = readTimes()
	for reader.Len() > 0 && len(list.entries) < metadata.MaxListedRefusals {
		entry := listedRefusal{requestHash: reader.Fixed64()}
		entry.recordedAt, entry.refusedAt = readTimes()
		list.entries = append(list.entries, entry)
	}
	return list
}

// refusalRecord is a leader's side of the protocol.
type refusalRecord struct {
	// answers holds, for each member, the latest requestedAt whose query it has answered.
	answers [api.MaxMembers]host.Time
	// requestedAt is that of the last RecordRefusals, and confirmedAt the latest that a majority has answered.
	requestedAt, confirmedAt host.Time
	isRequested              bool
	// pending holds the refusals above confirmedAt, except those up to overflowAt.
	pending    []listedRefusal
	overflowAt host.Time
	// negatedBounds holds, for each member that has made a promise, noRefusalTime less the lowest upper bound on its
	// refusalList.unlistedAt. So the highest value that a majority has reached is that of the lowest bound.
	negatedBounds [api.MaxMembers]host.Time
	// leaderTimeBounds holds the first refusalList.unlistedLeaderTime of those members, which is their lowest.
	leaderTimeBounds map[api.NodeID]api.LeaderTime
	// earlier is metadata.View.EarlierRefusals.
	earlier *metadata.EarlierRefusals
}

func (r *refusalRecord) addRequest(requestedAt host.Time, requestHashes []uint64) {
	r.isRequested, r.requestedAt = true, requestedAt
	for _, requestHash := range requestHashes {
		r.pending = append(r.pending, listedRefusal{requestHash: requestHash, recordedAt: requestedAt})
	}
	if len(r.pending) > metadata.MaxListedRefusals {
		r.pending, r.overflowAt = nil, requestedAt
	}
}

// advanceRefusalRecord sends a requested query. isRepeatDue replaces one that has no majority's answer yet.
func (l *leaseHolder) advanceRefusalRecord(isRepeatDue bool) {
	r := &l.refusals
	if !r.isRequested && (!isRepeatDue || r.confirmedAt >= r.requestedAt) {
		return
	}
	r.isRequested = false
	query := message{kind: kindEpochQuery, epoch: l.epoch, value: uint64(r.requestedAt), flag: true}
	for i := 0; i < len(r.pending) && r.overflowAt <= r.confirmedAt; i++ {
		query.body = wire.AppendFixed64(query.body, r.pending[i].requestHash)
	}
	l.network.sendToPeers(l.quorum, query)
	if l.detector.isLatestEpoch(l.epoch) {
		l.detector.recordRefusals(&query)
		l.countRefusalAnswer(l.self, r.requestedAt)
	}
}

func (d *failureDetector) recordRefusals(query *message) {
	var requestHashes []uint64
	for reader := wire.NewReader(query.body); reader.Len() >= 8 && len(requestHashes) <= metadata.MaxListedRefusals; {
		requestHashes = append(requestHashes, reader.Fixed64())
	}
	d.refusals.addRefusals(d.now, query.getLeaderTime(), requestHashes)
}

func (l *leaseHolder) countRefusalAnswer(from api.NodeID, requestedAt host.Time) {
	r := &l.refusals
	l.countAnswer(from, requestedAt)
	r.answers[from] = max(r.answers[from], requestedAt)
	r.confirmedAt = max(r.confirmedAt, l.findMajorityTime(&r.answers))
	r.pending = slices.DeleteFunc(r.pending, func(entry listedRefusal) bool { return entry.recordedAt <= r.confirmedAt })
}

// countEarlierRefusals takes the list of a member's promise. Adding offset to its times gives local upper bounds.
func (l *leaseHolder) countEarlierRefusals(from api.NodeID, list *refusalList, offset time.Duration) {
	r, negatedBound := &l.refusals, noRefusalTime-(list.unlistedAt+offset)
	if negatedBound <= r.negatedBounds[from] {
		return
	}
	earlier := metadata.EarlierRefusals{ListedAt: map[uint64]metadata.EventTime{}}
	if r.earlier != nil {
		maps.Copy(earlier.ListedAt, r.earlier.ListedAt)
	}
	for _, entry := range list.entries {
		listedAt := metadata.EventTime{Local: entry.recordedAt + offset, Leader: entry.refusedAt}
		if known, isKnown := earlier.ListedAt[entry.requestHash]; isKnown {
			listedAt = listedAt.FindLater(known)
		}
		if entry.refusedAt.Epoch < l.epoch {
			earlier.ListedAt[entry.requestHash] = listedAt
		}
	}
	if r.leaderTimeBounds == nil {
		r.leaderTimeBounds = map[api.NodeID]api.LeaderTime{}
	}
	if r.negatedBounds[from] == 0 {
		r.leaderTimeBounds[from] = list.unlistedLeaderTime
	}
	r.negatedBounds[from] = negatedBound
	earlier.UnlistedAt = metadata.EventTime{
		Local: noRefusalTime - l.findMajorityTime(&r.negatedBounds), Leader: l.findMajorityLeaderTime(),
	}
	hasChanged := r.earlier == nil || r.earlier.UnlistedAt != earlier.UnlistedAt ||
		!maps.Equal(r.earlier.ListedAt, earlier.ListedAt)
	if hasChanged && (earlier.UnlistedAt.Local != noRefusalTime || len(earlier.ListedAt) > 0) {
		r.earlier = &earlier // Each change is a new View.
	}
}

// findMajorityLeaderTime returns the lowest time that none of a majority's leaderTimeBounds exceeds. It is zero without
// a majority, when the local bound excludes every write.
func (l *leaseHolder) findMajorityLeaderTime() api.LeaderTime {
	bounds := l.refusals.leaderTimeBounds
	descending := slices.SortedFunc(maps.Values(bounds), func(a, b api.LeaderTime) int { return b.Compare(a) })
	var ranks [api.MaxMembers]host.Time
	for node, bound := range bounds {
		ranks[node] = host.Time(slices.Index(descending, bound) + 1)
	}
	if rank := l.findMajorityTime(&ranks); rank != 0 {
		return descending[rank-1]
	}
	return api.LeaderTime{}
}
