package engine

import (
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/replication"
	"github.com/tervola/quorate/internal/host"
)

const (
	// After ageRetryDelay plus two round trips without an answer, all of Engine.getPeers are asked.
	ageRetryDelay = 5 * time.Millisecond
	// After ageTimeout, the read goes to the leader.
	ageTimeout = 250 * time.Millisecond
	// All peers are asked once in peerReviewInterval, so that a near one that has failed is found again.
	peerReviewInterval = time.Second
)

// staleReads holds the STALE reads that are within their bound by this node's clock, until a second clock agrees.
//
// A node whose clocks stopped during a pause cannot tell by itself that it is out of date. So it asks one other data
// node how old its applied index is by that node's clock. One of the two clocks is correct. Any node will do, with or
// without a leader; the last one that answered first is asked alone.
//
// Such a node would also overstate the remaining TTLs. So the answer has the peer's cluster time, and the result of an
// AFTER read waits for one too if it has a row with a TTL.
type staleReads struct {
	// waiting is in order of arrival.
	waiting []staleRead
	rounds  roundPacer
	// answeredAt is the start of the latest round that served a read. peer answered it, after roundTrip.
	answeredAt host.Time
	peer       api.NodeSet
	roundTrip  time.Duration
	// reviewedAt is the start of the latest round that asked all peers.
	reviewedAt host.Time
}

type staleRead struct {
	localRead
	arrivedAt host.Time
	// response is set if the rows have been read, and only their time is unconfirmed.
	response *api.Response
}

// getPeers returns the nodes that are asked for the age of this node's state. A read replica asks its group, so its reads
// cost the voters nothing and cross no long link, and its source, which is never behind it.
func (e *Engine) getPeers() api.NodeSet {
	peers := selectNeighbors(&e.view)
	if e.follower != nil && e.view.IsReadReplica() {
		peers = peers.With(e.follower.GetSource())
	}
	return peers
}

// queueStaleRead reports false if read needs no second clock, or will be declined anyway.
func (e *Engine) queueStaleRead(now host.Time, read localRead) bool {
	request := read.request
	isRecent := request.Consistency == api.Stale && e.freshness.IsWithin(now, request.MaxStaleness)
	if !isRecent {
		return false
	}
	e.awaitSecondClock(staleRead{localRead: read, arrivedAt: now})
	return true
}

func (e *Engine) awaitSecondClock(read staleRead) {
	// The leader's own gateway passes a declined read to it at once, and any member's answer then confirms the time.
	if e.getPeers() == 0 || (e.leader != nil && read.response != nil) {
		read.done(api.Response{}, false)
		return
	}
	e.staleReads.waiting = append(e.staleReads.waiting, read)
	e.staleReads.rounds.requireRound(read.arrivedAt)
}

// finishLocalRead serves response, unless it has a TTL and no peer has told its time since the read arrived.
func (e *Engine) finishLocalRead(read localRead, response api.Response) {
	hasTTL := response.ExpiresAt != 0 || slices.ContainsFunc(response.Rows, func(row api.Row) bool { return row.ExpiresAt != 0 })
	if hasTTL && read.peerMillis == 0 && e.view.State.GetClusterVersion() >= api.ClusterVersion6 {
		e.awaitSecondClock(staleRead{read, e.host.Now(), new(response)})
		return
	}
	if hasTTL {
		response.UnixMillis = max(response.UnixMillis, read.peerMillis)
	}
	read.done(response, true)
}

func (e *Engine) advanceStaleReads(now host.Time) (deadline host.Time) {
	s := &e.staleReads
	for len(s.waiting) > 0 && now-s.waiting[0].arrivedAt >= ageTimeout {
		e.endUnansweredRead(now, s.waiting[0])
		s.waiting[0] = staleRead{}
		s.waiting = s.waiting[1:]
	}
	if len(s.waiting) == 0 {
		return math.MaxInt64
	}
	retryDelay := ageRetryDelay + 2*s.roundTrip
	peers := s.peer & e.getPeers()
	asksAll := now-s.waiting[0].arrivedAt >= retryDelay || peers == 0 || now-s.reviewedAt >= peerReviewInterval
	if asksAll {
		peers = e.getPeers()
	}
	if now-s.rounds.startedAt >= retryDelay {
		s.rounds.requireRound(s.rounds.startedAt)
	}
	isDue, deadline := s.rounds.takeRound(now, s.answeredAt, false)
	if isDue && asksAll {
		s.reviewedAt = now
	}
	if isDue {
		query := replication.AgeQuery{SentAt: now, Applied: e.log.Applied.Index}
		payload := query.Encode(e.view.Run)
		for node := range peers.All() {
			e.host.Send(node, host.ChannelReplication, payload)
		}
	}
	return min(deadline, now+ageRetryDelay)
}

// endUnansweredRead leaves read to the leader. If that is silent too, the rows of an AFTER read are served with the only
// certain lower bound of a TTL, which is 0.
func (e *Engine) endUnansweredRead(now host.Time, read staleRead) {
	if read.response == nil || now-e.view.Time.MeasuredAt < ageTimeout {
		read.done(api.Response{}, false)
		return
	}
	response := *read.response
	response.ExpiresAt = min(response.ExpiresAt, response.UnixMillis)
	for i := range response.Rows {
		response.Rows[i].ExpiresAt = min(response.Rows[i].ExpiresAt, response.UnixMillis)
	}
	read.done(response, true)
}

func (e *Engine) answerAgeQuery(from api.NodeID, run uint64, query *replication.AgeQuery) {
	reply := replication.AgeReply{SentAt: query.SentAt, Age: e.freshness.FindAge(e.host.Now(), query.Applied)}
	if e.view.Time.MeasuredAt != 0 && e.view.State.GetClusterVersion() >= api.ClusterVersion6 {
		reply.UnixMillis = e.readClusterTime(e.host.Now())
	}
	e.host.Send(from, host.ChannelReplication, reply.Encode(run))
}

// receiveAge serves the reads that preceded the query and allow its age. No node has later marks than the leader,
// so the other reads wait for more answers only if this one is from a replica.
func (e *Engine) receiveAge(from api.NodeID, run uint64, reply *replication.AgeReply) {
	s := &e.staleReads
	if run != e.view.Run {
		return
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(read staleRead) bool {
		read.peerMillis = reply.UnixMillis
		switch {
		case read.arrivedAt >= reply.SentAt:
			return false
		case read.response != nil && reply.UnixMillis != 0:
			s.recordAnswer(from, reply.SentAt, e.host.Now())
			e.finishLocalRead(read.localRead, *read.response)
			return true
		case read.response == nil && replication.IsAgeWithin(reply.Age, read.request.MaxStaleness):
			s.recordAnswer(from, reply.SentAt, e.host.Now())
			return e.startLocalRead(read.arrivedAt, read.localRead)
		case from == e.view.State.Leader:
			e.host.CountEvent("stale_read_refuted")
			read.done(api.Response{}, false)
			return true
		default:
			s.peer = s.peer.Without(from)
			return false
		}
	})
}

func (s *staleReads) recordAnswer(from api.NodeID, sentAt, now host.Time) {
	s.answeredAt = max(s.answeredAt, sentAt)
	s.peer = api.NodeSet(0).With(from)
	s.roundTrip = now - sentAt
}
