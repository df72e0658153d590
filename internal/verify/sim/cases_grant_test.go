package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

func isHalfGrant(grant metadata.Grant) bool { return grant.IsLogGrant() && grant.Eligible.Count() == 2 }

// Two nodes of the group hold a write, but only the grant for ASYNC is open.
func TestCase01ReceiptNamesOnlyGrantedStep(t *testing.T) {
	s := newScenario(t, threeByThree, func(options *engine.Options) { options.Monitor.Policy = monitor.PolicyTimeoutOnly })
	const scope = "MAJORITY ORIGIN_GROUP DEGRADE ON (timeout=200ms) TO ASYNC"
	heal := s.confineLog("a1")
	s.commitWrite(scope, newPut("bookings", "k", "1"))
	s.stallControlDisks(true)
	heal()
	s.confineLog("a1,a2")
	receipt := s.commitWrite(scope, newPut("bookings", "k", "2"))
	require.Equal(t, "a1,a2", s.state.FormatNodes(receipt.ConfirmedBy))
	require.Equal(t, "ASYNC", receipt.Rule)
	s.findNode("a1").wipeDisk()
}

// Every command about grants is delivered again after a closed grant has been reopened.
func TestCase12DuplicateCloseIsIgnored(t *testing.T) {
	s := newScenario(t, threeByThree)
	var proposals []*message
	stopRecording := s.dropMessages(func(m *message) bool {
		if m.sender.node.name == "a1" && matchPayload(host.ChannelControl, "SetGrants")(m) {
			proposals = append(proposals, m)
		}
		return false
	})
	s.openAsyncGrant()
	s.requireCondition(func() bool { return !s.hasGrant(isAsyncGrant) })
	stopRecording()
	s.openAsyncGrant()
	version := s.state.Version
	require.Len(t, proposals, 2)
	for _, proposal := range proposals {
		s.network.transmit(proposal)
	}
	s.runFor(100 * time.Millisecond)
	require.Equal(t, version, s.state.Version)
}

func (s *scenario) openAsyncGrant() {
	s.commitWrite("async", newPut("events", "k", "1"))
	s.requireCondition(func() bool { return s.hasGrant(isAsyncGrant) })
}

// Entries are applied under the log grant for a1 and a2. Then a2 is cut off, and only ASYNC is met.
func TestCase13TableGrantDoesNotReplaceLogGrant(t *testing.T) {
	s := newScenario(t, twoByTwo)
	s.confineLog("a1,a2")
	s.requireCondition(func() bool { return s.hasGrant(isHalfGrant) })
	s.commitWrite("ALL ORIGIN_GROUP ON visible", newPut("events", "k", "1"))
	s.confineLog("a1")
	for range 20 {
		s.commitWrite("async", newPut("events", "k", "2"))
		s.runFor(100 * time.Millisecond)
		require.True(t, s.hasGrant(isHalfGrant))
	}
}

// An async write in a healthy cluster needs no grant, so a crash of the leader fences nothing.
func TestCase22HealthyAsyncWriteCausesNoFence(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("async", newPut("bookings", "k", "1"))
	s.runFor(50 * time.Millisecond)
	s.killNodes("a1")
	s.waitForLeader(2)
	require.Zero(t, s.eventCounts["fence_created"])
	s.requireValue("bookings", "k", "1")
}

// A new leader that reaches half of the nodes takes its log grant before it may close the earlier ones.
func TestCase28HalfGrantKeepsEarlierGrantsOpen(t *testing.T) {
	s := newScenario(t, twoByTwo)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
	s.killNodes("a1,a2")
	s.requireCondition(func() bool { return s.hasGrant(isHalfGrant) })
	require.True(t, s.hasGrant(func(grant metadata.Grant) bool { return grant.Epoch == 1 }))
	s.waitForLeader(2)
	s.requireValue("bookings", "k", "1")
}

// A write needs a grant just after the leader has proposed to close it, and only the close commits.
func TestCase29ClosingGrantIsNotUsed(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.openAsyncGrant()
	s.requireCondition(func() bool { return s.eventCounts["grant_narrowed"] > 0 })
	s.stallControlDisks(true)
	s.confineLog("a1")
	allowReopening := s.dropMessages(matchPayload(host.ChannelControl, `"Async":true`))
	write := s.startCall("a1", newWrite("async", newPut("events", "k", "2")))
	s.runFor(100 * time.Millisecond)
	s.stallControlDisks(false)
	s.runFor(100 * time.Millisecond)
	require.False(t, s.hasGrant(isAsyncGrant))
	require.False(t, write.isCompleted())
	allowReopening()
	s.requireSuccess(write)
}
