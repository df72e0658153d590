package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// This file scripts the executions in which an attempt is delayed for longer than request IDs are kept.

const (
	shortRetention = 4 * time.Second
	// beyondRetention includes the margins by which records outlast shortRetention.
	beyondRetention = 3 * shortRetention
)

// newShortRetentionScenario returns a cluster of three nodes, with the name of its leader and of another node.
func newShortRetentionScenario(t *testing.T) (s *scenario, leader, replica string) {
	return newRetentionScenario(t, shortRetention, 0)
}

func newRetentionScenario(
	t *testing.T, retention time.Duration, budgetBytes int64,
) (s *scenario, leader, replica string) {
	s = newScenario(t, threeNodes)
	s.config.requestIDMemoryBytes = budgetBytes
	s.config.requestIDRetention = retention
	for _, n := range s.nodes {
		n.kill()
		n.disk.store.RequestIDRetention = retention
		n.disk.store.RequestIDMemoryBytes = budgetBytes
		n.start()
	}
	leader = s.waitForLeader(2)
	s.runFor(time.Second)
	return s, leader, s.listMembers(func(n *node) bool { return n.name != leader })[0].name
}

// Each delay holds the next attempt that is sent to n until it is released.
var attemptDelays = map[string]func(s *scenario, n *node) (release func()){
	"paused node": func(_ *scenario, n *node) func() {
		n.process.setAllPaused(true)
		return func() { n.process.setAllPaused(false) }
	},
	"partitioned node and client": func(s *scenario, n *node) func() {
		side := newNodeSet(n)
		n.process.sockets.partition = &linkFault{matches: matchBothWays(side, ^side), lossProbability: 1}
		heal := s.network.addFault(n.process.sockets.partition)
		return func() {
			// The client retransmits only after the node has renewed its contact.
			n.process.sockets.partition = &linkFault{matches: func(*message) bool { return false }}
			retransmit := s.network.addFault(n.process.sockets.partition)
			heal()
			s.schedule(time.Second, retransmit)
		}
	},
	"link to the leader": func(s *scenario, n *node) func() {
		side := newNodeSet(n)
		isRequest := matchChannels(matchOneWay(side, ^side), host.ChannelRequest)
		isAttempt := matchPayload(host.ChannelRequest, "confirmed")
		isDelayed := func(m *message) bool { return isRequest(m) && isAttempt(m) }
		deliver := s.network.addFault(&linkFault{matches: isDelayed, isBuffering: true})
		// A later batch would replace the attempt's stream.
		heal := s.dropMessages(func(m *message) bool { return isRequest(m) && !isAttempt(m) })
		return func() {
			deliver()
			s.schedule(time.Second, heal)
		}
	},
	"node before its first contact": func(s *scenario, n *node) func() {
		n.kill()
		n.start()
		n.process.setAllPaused(true)
		return func() {
			n.process.sockets.partition = &linkFault{matches: func(*message) bool { return false }}
			s.schedule(2*time.Second, s.network.addFault(n.process.sockets.partition))
			n.process.setAllPaused(false)
		}
	},
}

func TestAttemptWithoutSinceCannotOutlastItsID(t *testing.T) {
	for name, delay := range attemptDelays {
		t.Run(name, func(t *testing.T) {
			s, leader, replica := newShortRetentionScenario(t)
			booking := newIDWrite("", "x", "majority",
				newIncrement("sailings", "s"), newPut("bookings", "b", "confirmed"))
			release := delay(s, s.findNode(replica))
			delayed := s.startCall(replica, booking)
			s.requireSuccess(s.startCall(leader, booking))
			s.commitWrite("majority", newPut("bookings", "b", "cancelled"))
			s.runFor(beyondRetention)
			s.requireOutcome(api.OutcomeNotFound, api.KindOutcome, booking)
			release()
			s.runFor(3 * time.Second)
			require.False(t, delayed.hasSucceeded())
			s.requireValue("sailings", "s", "1")
			s.requireValue("bookings", "b", "cancelled")
			s.requireSuccess(s.startCall(replica, newWrite("majority", newPut("bookings", "new", "1"))))
		})
	}
}

// The gateway renews its contact without a gap, while the attempt waits for its user's window.
func TestAttemptThatWaitsForCreditCannotOutlastItsID(t *testing.T) {
	s, leader, replica := newRetentionScenario(t, time.Second, 0)
	p := s.findNode(replica).process
	booking := newIDWrite("", "x", "majority", newIncrement("sailings", "s"))
	const windowFillBytes = 32 << 20
	now := p.gatewayHost.Now()
	ticket := p.admission.controller.GetShare("").Admit(now, &api.Request{Kind: api.KindGet}, windowFillBytes, false)
	require.True(t, ticket.TrySubmit(now))
	delayed := s.startCall(replica, booking)
	s.requireSuccess(s.startCall(leader, booking))
	gapCount := s.eventCounts["gateway_contact_gap"]
	s.runFor(4 * time.Second)
	s.requireOutcome(api.OutcomeNotFound, api.KindOutcome, booking)
	require.False(t, delayed.isSubmitted)
	p.gatewayHost.Post(ticket.Retire)
	s.requireError(api.CodeRefused, delayed)
	require.Contains(t, delayed.Response.Error.Message, "may have waited on its node")
	require.Equal(t, gapCount, s.eventCounts["gateway_contact_gap"])
	s.requireValue("sailings", "s", "1")
}

// A proxy or a library holds the resend, so no gateway can tell its age.
func TestLateResendIsReplayedUntilLaterIDsFillTheBudget(t *testing.T) {
	const budgetCount = 20
	s, leader, replica := newRetentionScenario(t, shortRetention, 5*budgetCount)
	booking := newIDWrite("", "x", "majority", newIncrement("sailings", "s"))
	s.requireSuccess(s.startCall(leader, booking))
	for range budgetCount - 1 {
		s.runFor(time.Second)
		s.commitWrite("majority", newPut("bookings", "k", "1"))
	}
	s.killNodes(leader)
	s.waitForLeader(3)
	s.runFor(beyondRetention)
	require.True(t, s.requireSuccess(s.startCall(replica, booking)).Receipt.Replayed)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
	s.runFor(time.Second)
	s.requireOutcome(api.OutcomeNotFound, api.KindOutcome, booking)
}

// Nothing is logged during the pause, so nothing is forgotten, and no connection needs to be closed.
func TestPauseOfTheWholeClusterAgesNoRequest(t *testing.T) {
	s, leader, replica := newShortRetentionScenario(t)
	booking := newIDWrite("", "x", "majority", newIncrement("sailings", "s"))
	s.requireSuccess(s.startCall(leader, booking))
	for _, n := range s.nodes {
		n.process.setAllPaused(true)
	}
	delayed := s.startCall(replica, booking)
	s.runFor(time.Hour)
	for _, n := range s.nodes {
		n.process.setAllPaused(false)
	}
	require.True(t, s.requireSuccess(delayed).Receipt.Replayed)
	s.runFor(time.Second)
	require.Zero(t, s.eventCounts["gateway_contact_gap"])
}

// The leader applies nothing for longer than the retention, while a write waits. Its store then catches up at once.
func TestStalledApplyHidesNoGapAndCausesNone(t *testing.T) {
	s, leader, replica := newShortRetentionScenario(t)
	paused := s.findNode(replica).process
	paused.setAllPaused(true)
	s.findNode(leader).setStalled(true, host.QueueApply)
	blocker := s.startCall(leader, newWrite(slowAllScope, newPut("bookings", "k", "1")))
	s.runFor(beyondRetention)
	paused.gatewayHost.setPaused(false)
	s.runFor(time.Second)
	require.Equal(t, 1, s.eventCounts["gateway_contact_gap"])
	paused.setAllPaused(false)
	s.findNode(leader).setStalled(false, host.QueueApply)
	s.requireSuccess(blocker)
	s.runFor(time.Second)
	require.Equal(t, 1, s.eventCounts["gateway_contact_gap"])
}

func TestSinceBoundsTheAgeOfEveryAttempt(t *testing.T) {
	s, leader, replica := newShortRetentionScenario(t)
	booking := newIDWrite("", "x", "majority", newIncrement("sailings", "s"))
	booking.Since = s.requireSuccess(s.startCall(replica, api.Request{Kind: api.KindPosition})).Version
	s.requireSuccess(s.startCall(leader, booking))
	s.runFor(shortRetention)
	require.True(t, s.requireSuccess(s.startCall(replica, booking)).Receipt.Replayed)

	s.runFor(beyondRetention)
	for _, n := range s.nodes { // The stores hold no record now, and must still know that they had some.
		require.NoError(t, n.process.store.Flush())
		n.kill()
		n.start()
	}
	s.waitForLeader(3)
	s.runFor(time.Second)
	s.requireErrorReason(api.CodeUnknown, api.ErrorStaleSince, s.startCall(replica, booking))
	s.requireErrorReason(api.CodeUnknown, api.ErrorStaleSince, s.startCall(replica, newIDQuery(api.KindCancel, booking)))
	// A position of an orphan can have any index, and is as old as its epoch's fork.
	booking.Since = api.Position{Epoch: 1, Index: 1 << 40}
	s.requireErrorReason(api.CodeUnknown, api.ErrorStaleSince, s.startCall(replica, booking))
	for _, future := range []api.Position{{Epoch: 3, Index: 1 << 40}, {Epoch: 4, Index: 1}} {
		booking.Since = future
		s.requireErrorReason(api.CodeErr, api.ErrorStaleSince, s.startCall(replica, booking))
	}
	s.requireValue("sailings", "s", "1")
}

// A gateway asks this before it resends a pipeline, and takes "not found" as proof that the write has had no effect.
func TestOutcomeWithSinceDoesNotDenyAForgottenWrite(t *testing.T) {
	s, leader, _ := newShortRetentionScenario(t)
	since := s.commitWrite("majority", newPut("bookings", "a", "1")).Position
	booking := newIDWrite("", "x", "majority", newPut("bookings", "b", "1"))
	s.requireSuccess(s.startCall(leader, booking))
	s.runFor(beyondRetention)
	query := s.startCall(leader, api.Request{Kind: api.KindOutcome, ID: booking.ID, Since: since})
	s.requireCondition(query.isCompleted)
	require.True(t, query.hasError(api.CodeUnknown), query)
}
