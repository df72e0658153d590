package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
)

// blockDelivery drops what the named node receives on channel.
func (s *scenario) blockDelivery(name string, channel host.Channel) {
	receiver := newNodeSet(s.findNode(name))
	s.dropMessages(matchChannels(matchOneWay(^receiver, receiver), channel))
}

// startDelayedCall sends request through c3. The leader prefetches it at once, but sequences it only after resume.
func (s *scenario) startDelayedCall(request api.Request) (delayed *call, resume func()) {
	leader := s.findLeader()
	leader.setStalled(true, host.QueueRead)
	session := new(gateway.Session) // Another session's request would overtake the stalled one.
	s.submit(s.findNode("c3"), session, api.Request{Kind: api.KindOutcome, ID: api.RequestID{1}}, nil)
	s.runFor(5 * time.Millisecond)
	leader.stalledQueues[host.QueueRead] = false // Only the read that has already begun stays stalled.
	delayed = s.submit(s.findNode("c3"), session, request, nil)
	s.runFor(5 * time.Millisecond)
	return delayed, func() { leader.setStalled(false, host.QueueRead) }
}

// prepareMerge orphans a put of 5 to events/k. The returned function merges it, and waits for the leader's apply.
func (s *scenario) prepareMerge() (position api.Position, merge func()) {
	orphan, leader := s.createOrphan(newPut("events", "k", "5"))
	position = orphan.Response.Receipt.Position
	holder := s.findNode("a1")
	holder.setStalled(true, host.QueueBulk) // It reports its orphan log, but cannot read it.
	holder.start()
	s.runFor(2 * time.Second)
	return position, func() {
		holder.setStalled(false, host.QueueBulk)
		s.requireCondition(func() bool { return s.oracle.writes[position].appliers.Contains(s.findNode(leader).index) })
		s.runFor(5 * time.Millisecond)
	}
}

// An increment is prefetched before a merge. The overlay holds no merged write, so the fence must outlast it.
func TestLiftAwaitsEarlierPrefetch(t *testing.T) {
	s := newScenario(t, threeByThree)
	_, merge := s.prepareMerge()
	increment, resume := s.startDelayedCall(newWrite("majority", newIncrement("events", "k")))
	merge()
	s.runFor(200 * time.Millisecond)
	require.False(t, increment.isCompleted())
	resume()
	s.requireError(api.CodeRefused, increment)
}

func TestRequestWhoseReadsAreInMemoryNeedsNoWorker(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.config.inMemoryProbability = 1
	s.findLeader().setStalled(true, host.QueueRead)
	increment := s.startCall("c3", newWrite("majority", newIncrement("bookings", "k")))
	require.Equal(t, []int64{1}, s.requireSuccess(increment).Receipt.Results)
}
