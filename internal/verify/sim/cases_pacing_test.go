package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacedRepliesDoNotOutlastTheLease(t *testing.T) {
	config := newScenarioConfig(threeByThree)
	config.engine.MinBatchInterval = 20 * time.Millisecond
	s := startScenario(t, config)
	s.runWrites("b1", "majority", 100*time.Millisecond)
	s.runFor(100 * time.Millisecond)
	// The receipt of the first write starts an interval, in which the second commits.
	first := s.startCall("b1", newWrite("majority", newPut("bookings", "first", "1")))
	delayed := s.startCall("b1", newWrite("ALL CLUSTER ON visible", newPut("bookings", "delayed", "1")))
	s.requireSuccess(first)
	s.runFor(10 * time.Millisecond)
	leader := s.findLeader()
	require.False(t, delayed.isCompleted())
	heal := s.isolateNodes(leader.name)
	leader.process.setAllPaused(true)
	s.waitForLeader(2)
	leader.process.setAllPaused(false)
	s.runFor(100 * time.Millisecond)
	heal()
	s.requireSuccess(delayed)
}
