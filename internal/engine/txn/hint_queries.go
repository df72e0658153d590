package txn

import (
	"cmp"
	"math"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/engine/storeread"
	"github.com/tervola/quorate/internal/flow/pacing"
	"github.com/tervola/quorate/internal/host"
)

// A key that the leader lacks in memory is read by the replica that its hash selects. So the cold reads have the disks
// of all replicas, and each replica caches other keys. See journal/replica-reads.md.

const (
	// The leader makes a read itself after minHintTimeout plus hintDelayFactor times the replicas' mean delay. A delay
	// that all have, as behind a busy leader, must not return their reads to it.
	minHintTimeout, maxHintTimeout = 20 * time.Millisecond, 500 * time.Millisecond
	hintDelayFactor                = 3
	// hintDelayWindow is about the number of replies in that mean.
	hintDelayWindow = 32
	// hintProbeInterval is the period at which an overdue replica gets a read for which no request waits.
	hintProbeInterval = 50 * time.Millisecond
	// The leader reads the last unhintedCount of every unhintedPeriod requests itself, which shows it whether it still
	// needs hints. They are consecutive, so that they form jobs as they would without hints: a single row costs
	// several times as much.
	unhintedCount, unhintedPeriod = storeread.RowsPerJob, 64 * storeread.RowsPerJob
)

// hintQueries tracks the reads that replicas make. The zero value asks none.
type hintQueries struct {
	// overdue replicas have missed the timeout since they last met it. They get only probes.
	replicas, overdue api.NodeSet
	// waits holds the reads that have not timed out. The first has the HintID.Request firstID, and the others follow.
	waits   deque.Deque[*hintWait]
	firstID uint64
	// unsent has reads for the replicas in unsentReplicas.
	unsent          [api.MaxMembers][]forward.HintRead
	unsentReplicas  api.NodeSet
	sendAt, probeAt host.Time
	requestCount    int
	meanDelay       time.Duration
}

type hintWait struct {
	// request is nil for a probe.
	request    *prefetchedRequest
	replica    api.NodeID
	startedAt  host.Time
	isAnswered bool
}

// SetReplicas makes replicas read the keys that memory does not serve. With none, the leader reads them.
func (s *HintSource) SetReplicas(replicas api.NodeSet) {
	s.queries.replicas = replicas
	if replicas != 0 {
		s.enableFilter()
	}
}

// CountReadingNodes includes the leader.
func (s *HintSource) CountReadingNodes() int {
	return 1 + (s.queries.replicas &^ s.queries.overdue).Count()
}

func (q *hintQueries) getTimeout() time.Duration {
	return min(minHintTimeout+hintDelayFactor*q.meanDelay, maxHintTimeout)
}

// observeReply also takes replies whose requests no longer wait.
func (q *hintQueries) observeReply(replica api.NodeID, delay time.Duration) {
	if delay < q.getTimeout() {
		q.overdue = q.overdue.Without(replica)
	} else if q.replicas&^q.overdue != 0 {
		return // Other replicas are faster.
	}
	q.meanDelay += (min(delay, maxHintTimeout) - q.meanDelay) / hintDelayWindow
}

// selectReplica is rendezvous hashing: a change of candidates moves only the keys of the changed ones.
func selectReplica(candidates api.NodeSet, keyHash uint64) api.NodeID {
	selected, maxWeight := api.NoNode, uint64(0)
	for candidate := range candidates.All() {
		if weight := hashSeed(keyHash).hashKey(api.TableID(candidate), nil); weight >= maxWeight {
			selected = candidate
			maxWeight = weight
		}
	}
	return selected
}

// requestHints reports whether r now waits for a replica.
func (s *HintSource) requestHints(r *prefetchedRequest) bool {
	q := &s.queries
	if q.replicas == 0 || r.batch.isExpiry || len(r.Operations) > forward.MaxHintedOperations {
		return false
	}
	s.applyRecentHints(r)
	key := r.findUnreadKey()
	if key == nil {
		return false
	}
	now := s.host.Now()
	if probed := q.replicas & q.overdue; probed != 0 && now >= q.probeAt {
		q.probeAt = now + hintProbeInterval
		for replica := range probed.All() {
			q.addReads(r, hintWait{replica: replica, startedAt: now})
		}
	}
	isSample := q.requestCount%unhintedPeriod >= unhintedPeriod-unhintedCount
	q.requestCount++
	replica := selectReplica(q.replicas&^q.overdue, key.Hash)
	if replica == api.NoNode || isSample {
		return false
	}
	q.addReads(r, hintWait{request: r, replica: replica, startedAt: now})
	r.state = stateAwaitingHints
	r.batch.hintWaitCount++
	return true
}

func (q *hintQueries) addReads(r *prefetchedRequest, wait hintWait) {
	for i := range r.keys {
		if !r.keys[i].NeedsValue {
			continue
		}
		name, options := r.describeRead(i)
		if r.Kind == api.KindGet {
			options.MaxValueBytes = min(cmp.Or(options.MaxValueBytes, maxPreparedValueBytes), maxPreparedValueBytes)
		}
		id := forward.HintID{Request: q.firstID + uint64(q.waits.Len()), Operation: i}
		q.unsent[wait.replica] = append(q.unsent[wait.replica], forward.HintRead{
			HintID: id, Table: r.keys[i].Table, Key: name, Options: options,
		})
	}
	q.unsentReplicas = q.unsentReplicas.With(wait.replica)
	q.waits.PushBack(&wait)
}

// findWait returns nil unless id names an unanswered query to replica.
func (q *hintQueries) findWait(replica api.NodeID, id forward.HintID) *hintWait {
	if offset := id.Request - q.firstID; offset < uint64(q.waits.Len()) {
		if wait := q.waits.At(int(offset)); wait.replica == replica && !wait.isAnswered {
			return wait
		}
	}
	return nil
}

// Advance sends the queries, and starts the reads of the requests whose hints are overdue.
func (s *HintSource) Advance(now host.Time) (deadline host.Time) {
	q := &s.queries
	if q.unsentReplicas != 0 && now >= q.sendAt {
		for replica := range q.unsentReplicas.All() {
			query := forward.HintQuery{Epoch: s.epoch, SentAt: now, Reads: q.unsent[replica]}
			s.host.Send(replica, host.ChannelHint, forward.EncodeHintQuery(&query))
			clear(q.unsent[replica])
			q.unsent[replica] = q.unsent[replica][:0]
		}
		// The interval bounds the leader's system calls.
		q.unsentReplicas = 0
		q.sendAt = now + pacing.MaxInterval
	}
	for q.waits.Len() > 0 && (q.waits.Front().isAnswered || now >= q.waits.Front().startedAt+q.getTimeout()) {
		q.firstID++
		if wait := q.waits.PopFront(); !wait.isAnswered {
			s.host.CountEvent("read_hints_overdue")
			q.overdue = q.overdue.With(wait.replica)
			s.endHintWait(wait.request)
		}
	}
	switch {
	case q.unsentReplicas != 0:
		return q.sendAt
	case q.waits.Len() > 0:
		return q.waits.Front().startedAt + q.getTimeout()
	}
	return math.MaxInt64
}

// AddHints ends the wait of the requests that hints answer, and starts the reads that those still need.
func (s *HintSource) AddHints(replica api.NodeID, hints *forward.Hints) {
	q := &s.queries
	if hints.Epoch != s.epoch {
		return
	}
	q.observeReply(replica, s.host.Now()-hints.SentAt)
	for i := range hints.Reads {
		hint := &hints.Reads[i]
		wait := q.findWait(replica, hint.HintID)
		if wait == nil {
			continue
		}
		if wait.request != nil && wait.request.state == stateAwaitingHints {
			s.applyNewHint(wait.request, hint, hints.Applied)
		}
		if i+1 == len(hints.Reads) || hints.Reads[i+1].Request != hint.Request {
			wait.isAnswered = true
			s.endHintWait(wait.request)
		}
	}
}

// endHintWait ignores a probe, and a request whose batch was abandoned.
func (s *HintSource) endHintWait(r *prefetchedRequest) {
	if r == nil || r.state != stateAwaitingHints {
		return
	}
	r.state = stateReading
	r.batch.hintWaitCount--
	s.readLocally(r)
}
