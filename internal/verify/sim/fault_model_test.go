package sim

import (
	"testing"
	"time"
)

// These tests assert limits of the fault model in docs/guide/guarantees.md, which no implementation can remove.

// a3, which the write's floor needs, was dead before it was sent. But the survivors have the same files as after an
// acknowledged write. See journal/bugs/f92-undecided-writes-unnamed.md.
func TestFaultModelDeclareLostCommitsAWriteBelowItsFloor(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("ALL (a)", newPut("events", "k", "1"))
	s.killNodes("a3")
	s.startCall("a1", newWrite("ALL (a)", newPut("events", "k", "2")))
	s.runFor(5 * time.Millisecond)
	s.killNodes("a1,a2")
	s.waitForLeader(2)
	for _, n := range s.getNodes("a1,a2,a3") {
		s.declareLost(n)
		s.runFor(100 * time.Millisecond)
	}
	s.requireLift()
	s.requireValue("events", "k", "2")
}

// Only an unreachable node knows the ID, so its reuse looks like a new ID. See journal/bugs/f93-late-attempt.md.
func TestFaultModelIDOfAFencedWriteIsReused(t *testing.T) {
	s := newScenario(t, threeByThree)
	heal := s.confineLog("a1")
	s.requireSuccess(s.startCall("a1", newIDWrite("", "x", "async", newIncrement("events", "k"))))
	s.killNodes("a1")
	heal()
	s.waitForLeader(2)
	s.requireSuccess(s.startCall("b1", newIDWrite("", "x", "majority", newIncrement("bookings", "k"))))
	s.restartUntilLifted("a1")
	s.requireValue("events", "k", "1")
	s.requireValue("bookings", "k", "1")
}
