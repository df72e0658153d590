package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// awaitInFailover makes the controller's failover await a1, a2, a3 and b1.
func (s *scenario) awaitInFailover() (heal func()) {
	s.t.Helper()
	heal = s.isolateNodes("a1,a2,a3,b1")
	s.killNodes("b2")
	s.startNodes("b2")
	s.requireAwaited("c1", "a1,a2,a3,b1")
	return heal
}

// requireNoWaiter checks that no member names an awaited node during the next 400 ms.
func (s *scenario) requireNoWaiter() {
	s.t.Helper()
	isWaiter := func(n *node) bool { return n.isRunning() && n.process.control.GetAwaited() != 0 }
	require.False(s.t, s.waitUntil(400*time.Millisecond, func() bool { return len(s.listMembers(isWaiter)) > 0 }))
}

func TestEndOfAWaitReachesEveryMemberAtOnce(t *testing.T) {
	for name, isReordered := range map[string]bool{"in order": false, "reordered": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.awaitInFailover()
			controller := s.findNode("w1")
			toObserver := matchOneWay(newNodeSet(controller), newNodeSet(s.findNode("c1")))
			if isReordered {
				s.network.addFault(&linkFault{matches: toObserver, reorderProbability: 1, delay: 300 * time.Millisecond})
			}
			s.runFor(500 * time.Millisecond)
			s.network.removeAllFaults()
			s.requireCondition(func() bool { return controller.process.control.GetAwaited() == 0 })
			s.runFor(5 * time.Millisecond)
			s.requireNoWaiter()
		})
	}
}

// The process that reported the wait cannot withdraw it.
func TestWaitEndsWithTheRestartOfItsReporter(t *testing.T) {
	s := newScenario(t, threeByThree)
	heal := s.awaitInFailover()
	s.killNodes("w1")
	heal()
	s.startNodes("w1")
	s.runFor(20 * time.Millisecond)
	s.requireNoWaiter()
}
