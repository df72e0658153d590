package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// startPipeline submits requests on one connection, so that they are sequenced in their order.
func (s *scenario) startPipeline(name string, requests ...api.Request) (calls []*call) {
	session := new(gateway.Session)
	for _, request := range requests {
		calls = append(calls, s.submit(s.findNode(name), session, request, nil))
	}
	return calls
}

func (s *scenario) openTableGrant(scope string) {
	s.commitWrite(scope, newPut("events", "granted", "1"))
	s.requireCondition(func() bool { return s.hasGrant(func(grant metadata.Grant) bool { return !grant.IsLogGrant() }) })
	s.runFor(20 * time.Millisecond)
}

// requireNoLateWrite sends writes to the deposed leader a1, which must still believe in its lease.
func (s *scenario) requireNoLateWrite(scope string) {
	s.t.Helper()
	require.True(s.t, s.findNode("a1").process.holdsLease())
	insert := newPut("events", "seat", "alice")
	insert.Condition = api.IfAbsent
	writeCount := len(s.oracle.writeList)
	s.requireNoAnswer(
		s.startCall("a1", newIDWrite("", "insert", scope, insert)),
		s.startCall("a1", newIDWrite("", "add", scope, newIncrement("events", "count"))),
		s.startCall("a1", newIDWrite("", "put", scope, newPut("events", "state", "later"))),
	)
	require.Len(s.t, s.oracle.writeList, writeCount, "a merge would take a logged write, even without a receipt")
}

func TestDeposedLeaderWithStoppedClocksLogsNoWriteUnderATableGrant(t *testing.T) {
	// a2 is cut off with the leader, and still answers it.
	for scope, isolated := range map[string]string{"async": "a1", "any_two": "a1,a2", "group_strict": originNodes} {
		t.Run(scope, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.openTableGrant(scope)
			resume := s.freezeNode("a1")
			s.isolateNodes(isolated)
			s.waitForLeader(2)
			if scope == "async" {
				s.commitWrite("majority", newPut("events", "seat", "bob"), newPut("events", "state", "earlier"))
			}
			resume()
			s.requireNoLateWrite(scope)
		})
	}
}

// The leader's own clock is right, but the promises end early.
func TestLeaderThatAClockJumpHasDeposedLogsNoWriteUnderATableGrant(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.openTableGrant("any_two")
	s.requireCondition(func() bool { return s.findNode("a1").process.control.GetController() == s.findNode("w1").slot })
	s.isolateNodes("a1,a2")
	s.runFor(time.Millisecond)
	s.oracle.clockFaults.jumpEpoch = s.state.Epoch
	for s.getElectedEpoch() == 1 {
		for _, n := range slices.Clone(s.nodes[2:]) {
			n.clock.offset += 20 * time.Millisecond
			n.process.controlHost.Post(func() {})
		}
		s.runFor(2 * time.Millisecond)
	}
	s.requireNoLateWrite("any_two")
}

func TestDeposedLeaderWithStoppedClocksRepeatsNoUnsafeReceipt(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.openTableGrant("async")
	s.confineLog("a1")
	write := newIDWrite("", "orphan", "async", newPut("events", "k", "1"))
	position := s.requireSuccess(s.startCall("a1", write)).Receipt.Position
	resume := s.freezeNode("a1")
	s.isolateNodes("a1")
	s.waitForLeader(2)
	resume()
	await := api.Request{Kind: api.KindAwait, Position: position, Scope: []byte("async")}
	s.requireNoAnswer(s.startCall("a1", write), s.startCall("a1", await))
}

func TestOnlyTheSessionOfAWriteUnderATableGrantWaitsForItsRound(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.openTableGrant("async")
	s.blockChannel("a1", host.ChannelControl)
	held := s.startPipeline("a1",
		newWrite("async", newPut("events", "k", "5")), newWrite("majority", newIncrement("events", "k")))
	s.runFor(10 * time.Millisecond)
	require.False(t, held[0].isCompleted() || held[1].isCompleted())
	strong := s.startCall("a1", newWrite("majority", newPut("events", "other", "1")))
	withoutGrant := s.startCall("a1", newWrite("async", newPut("bookings", "k", "1")))
	s.runFor(10 * time.Millisecond)
	require.True(t, strong.hasSucceeded() && withoutGrant.hasSucceeded())
	// Their frame is the first confirmation of the epoch, so they have not waited for one.
	heldIndex := s.requireSuccess(held[0]).Receipt.Position.Index
	require.Less(t, s.requireSuccess(strong).Receipt.Position.Index, heldIndex)
	require.Less(t, s.requireSuccess(withoutGrant).Receipt.Position.Index, heldIndex)
	require.Equal(t, []int64{6}, s.requireSuccess(held[1]).Receipt.Results)
	require.EqualValues(t, 1, s.state.Epoch)
}

// A session's writes arrive more often than a round takes. Each waits for one round, not for those of the earlier ones.
// Those of the leader's own clients then wait for the mirror's answers to the outstanding batch, and to their own.
func TestPipelinedWritesUnderATableGrantWaitForOneRound(t *testing.T) {
	for name, maxLatency := range map[string]time.Duration{"a2": distantRoundTrip * 5 / 4, "a1": distantRoundTrip * 13 / 4} {
		t.Run(name, func(t *testing.T) {
			config := newScenarioConfig(threeByThree)
			config.groupDelay = distantRoundTrip / 2
			s := startScenario(t, config)
			s.openTableGrant("async")
			heal := s.confineLog("a1")
			s.commitUnsafeWrite(name, "recorded", "1") // The control state then names that gateway, or its mirror.
			heal()
			s.runFor(200 * time.Millisecond)
			session := new(gateway.Session)
			var calls []*call
			for range 50 {
				calls = append(calls, s.submit(s.findNode(name), session, newWrite("async", newIncrement("events", "k")), nil))
				s.runFor(distantRoundTrip / 5)
			}
			for _, write := range calls {
				s.requireSuccess(write)
				require.Less(t, write.completedAt-write.invokedAt, maxLatency)
			}
		})
	}
}
