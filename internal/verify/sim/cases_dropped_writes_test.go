package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// ABORTED would say that no attempt has taken effect, although the first one has a receipt.
func TestResendOfADroppedWriteThatALossNamesIsRefused(t *testing.T) {
	for name, waitDuration := range map[string]time.Duration{
		"undecided": 10 * time.Millisecond, "suspended": 400 * time.Millisecond,
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeNodesAndWitness)
			position := s.rollBackDecisionOfAllNodes(waitDuration)
			s.startNodes("a1,b1")
			s.requireReportedLoss(position)
			s.killNodes("a1")
			s.runFor(2 * time.Second)
			resend := newWrite("all", newPut("bookings", "k", "1"))
			resend.ID = api.RequestID{1}
			s.requireErrorText(api.CodeRefused, "is unreachable", s.startCall("b1", resend))
		})
	}
}

// The write lacks its decision, and c1, whose log would prove it. c1 catches up after the new leader has proposed the
// write as dropped, and before that proposal commits.
func TestWriteThatIsProvenAfterItsProposalAsDroppedIsDropped(t *testing.T) {
	s := newScenario(t, threeNodesAndWitness)
	prover := s.findNode("c1")
	s.commitWrite("all", newPut("bookings", "earlier", "1"))
	s.blockCatchUp("c1")
	s.stallControlDisks(true)
	s.startCall("a1", newWrite("ALL (c) ABORT ON (timeout=30s)", newPut("bookings", "k", "1")))
	s.runFor(10 * time.Millisecond)
	write := s.oracle.writeList[len(s.oracle.writeList)-1]
	s.killNodes("a1,b1,c1,w1")
	s.stallControlDisks(false)
	for _, n := range s.getNodes("a1,b1") {
		n.disk.log.markTorn()
	}
	s.startNodes("a1,b1,c1,w1")
	s.requireCondition(func() bool { return s.eventCounts["dropped_writes_proposed"] > 0 })
	s.stallControlDisks(true)
	require.Less(t, prover.disk.log.getLast().Index, write.version.Index)
	s.network.removeAllFaults()
	s.requireCondition(func() bool { return prover.disk.log.getLast().Index >= write.version.Index })
	s.runFor(50 * time.Millisecond)
	require.Zero(t, s.state.FindPendingLoss(1).DroppedWrites)
	s.stallControlDisks(false)

	s.waitForLeader(2)
	require.True(t, s.state.IsLost(write.version))
	s.requireValue("bookings", "k", "")
}
