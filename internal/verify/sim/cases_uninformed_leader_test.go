package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// Members suspect only a leader whose election they know of. Without the two slow ones they are no majority.
func TestFailoverEndsBesideDelayedLinksFromTheController(t *testing.T) {
	failOverBesideDelayedLinks(t, matchOneWay)
}

func TestFailoverEndsBesideDelayedLinksToTheController(t *testing.T) {
	failOverBesideDelayedLinks(t, func(controller, members api.NodeSet) func(*message) bool {
		return matchOneWay(members, controller)
	})
}

func TestFailoverEndsBesideLinksDelayedBothWays(t *testing.T) {
	failOverBesideDelayedLinks(t, matchBothWays)
}

func failOverBesideDelayedLinks(t *testing.T, matchLinks func(controller, members api.NodeSet) func(*message) bool) {
	forEachSeed(t, func(t *testing.T) {
		s := newScenario(t, topology{1, 5, true})
		controller := s.findNode("w1")
		s.requireCondition(func() bool {
			return controller.process.control.GetController() == s.state.FindMember("w1").ID
		})
		fault := &linkFault{matches: matchLinks(newNodeSet(controller), newNodeSet(s.getNodes("a2,a3")...))}
		s.network.addFault(fault)
		// The queue grows, and messages keep arriving, so the links never count as down.
		for range 400 {
			fault.delay += 10 * time.Millisecond
			s.runFor(20 * time.Millisecond)
		}
		s.killNodes("a1")
		killedAt := s.now
		s.requireSuccess(s.startCall("a4", newWrite("majority", newPut("sailings", "k", "1"))))
		require.Less(t, s.now-killedAt, 2*time.Second)
	})
}

func TestLeaderThatNeverLearnsOfItsElectionIsReplaced(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		s := newScenario(t, threeByThree)
		s.killNodes("a1")
		s.requireCondition(func() bool { return s.state.Epoch == 2 && s.state.Leader != api.NoNode })
		elected, electedAt := s.findNode(s.state.GetNodeName(s.state.Leader)), s.now
		s.dropMessages(matchOneWay(^newNodeSet(elected), newNodeSet(elected)))
		require.Equal(t, api.NoNode, elected.process.control.GetLatestState().Leader)
		require.NotEqual(t, elected.name, s.waitForElection(3))
		require.Less(t, s.now-electedAt, time.Second)
	})
}
