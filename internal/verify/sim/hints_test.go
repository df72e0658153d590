package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// enableHints makes the leader always ask for hints.
func enableHints(options *engine.Options) { options.MaxReadLoad = 0 }

// blockDelivery drops what the named node receives on channel.
func (s *scenario) blockDelivery(name string, channel host.Channel) {
	receiver := newNodeSet(s.findNode(name))
	s.dropMessages(matchChannels(matchOneWay(^receiver, receiver), channel))
}

// selectHintReplica makes every replica but c3 overdue, so that c3 gets the leader's queries.
func (s *scenario) selectHintReplica() {
	for _, n := range s.nodes {
		if n.name != "c3" && n != s.findLeader() {
			s.blockDelivery(n.name, host.ChannelHint)
		}
	}
	for i := range 64 {
		s.submit(s.findNode("c3"), new(gateway.Session), newGet("bookings", fmt.Sprint(i)), nil)
	}
	s.runFor(100 * time.Millisecond)
	clear(s.eventCounts)
}

// freezeHintedStore stops the store that supplies the hints from following the log.
func (s *scenario) freezeHintedStore() {
	s.selectHintReplica()
	s.findNode("c3").setStalled(true, host.QueueApply)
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

// The leader has applied a put that a hint lacks, and evicted it from the overlay.
func TestHintForChangedKeyIsIgnored(t *testing.T) {
	s := newScenario(t, threeByThree, enableHints)
	s.freezeHintedStore()
	s.commitWrite("MAJORITY CLUSTER ON visible", newPut("bookings", "k", "5"))
	increment, resume := s.startDelayedCall(newWrite("majority", newIncrement("bookings", "k")))
	s.runFor(300 * time.Millisecond)
	resume()
	require.Equal(t, []int64{6}, s.requireSuccess(increment).Receipt.Results)
	require.Equal(t, 1, s.eventCounts["read_hints_outdated"])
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

// An increment arrives after the fence has lifted, with a hint from before the merge.
func TestHintFromBeforeMergeIsIgnored(t *testing.T) {
	s := newScenario(t, threeByThree, enableHints)
	_, merge := s.prepareMerge()
	s.freezeHintedStore()
	merge()
	s.runFor(300 * time.Millisecond)
	increment := s.startCall("c3", newWrite("majority", newIncrement("events", "k")))
	require.Equal(t, []int64{6}, s.requireSuccess(increment).Receipt.Results)
	require.Equal(t, 1, s.eventCounts["read_hints_outdated"])
}

// AFTER names an orphan that the leader has merged while its fence stands, and the hint is from before the merge.
func TestAfterReadIgnoresHintFromBeforeMerge(t *testing.T) {
	s := newScenario(t, threeByThree, enableHints)
	position, merge := s.prepareMerge()
	s.dropMessages(matchPayload(host.ChannelControl, "LiftFence"))
	s.freezeHintedStore()
	merge()
	read := newGet("events", "k")
	read.Consistency = api.After
	read.Position = position
	require.True(t, s.requireSuccess(s.startCall("c3", read)).Found)
	require.Equal(t, 1, s.eventCounts["read_hints_outdated"])
}

// A table is dropped and created again, and the replica still resolves its name to the first ID.
func TestHintForDroppedTableIsIgnored(t *testing.T) {
	s := newScenario(t, threeByThree, enableHints)
	s.selectHintReplica()
	s.blockDelivery("c3", host.ChannelControl)
	for _, command := range []metadata.Command{{DropTable: "events"}, {CreateTable: &metadata.Table{Name: "events"}}} {
		command.DropSequence = s.state.GetDropSequence()
		s.proposeOn(s.findLeader(), command, nil)
		s.runFor(500 * time.Millisecond)
	}
	s.commitWrite("majority", newPut("events", "k", "1"))
	s.runFor(50 * time.Millisecond)
	require.True(t, s.requireSuccess(s.startCall("c3", newGet("events", "k"))).Found)
	require.Positive(t, s.eventCounts["read_hints_used"])
}

// c3's disk stalls, so its hints never arrive.
func TestOnlyAColdReadWaitsForHints(t *testing.T) {
	s := newScenario(t, threeByThree, enableHints)
	s.selectHintReplica()
	c3 := s.findNode("c3")
	c3.setStalled(true, host.QueueRead)
	increment := s.submit(c3, new(gateway.Session), newWrite("majority", newIncrement("bookings", "k")), nil)
	put := s.submit(c3, new(gateway.Session), newWrite("majority", newPut("bookings", "other", "1")), nil)
	s.requireSuccess(put)
	require.Zero(t, s.eventCounts["read_hints_overdue"])
	require.False(t, increment.isCompleted())
	require.Equal(t, []int64{1}, s.requireSuccess(increment).Receipt.Results)
	require.Positive(t, s.eventCounts["read_hints_overdue"])
}

func TestRequestWhoseReadsAreInMemoryNeedsNoWorker(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.config.inMemoryProbability = 1
	s.findLeader().setStalled(true, host.QueueRead)
	increment := s.startCall("c3", newWrite("majority", newIncrement("bookings", "k")))
	require.Equal(t, []int64{1}, s.requireSuccess(increment).Receipt.Results)
}
