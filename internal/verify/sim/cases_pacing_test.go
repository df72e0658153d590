package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func startPacedScenario(t *testing.T) *scenario {
	config := newScenarioConfig(threeByThree)
	config.engine.MinBatchInterval = 20 * time.Millisecond
	s := startScenario(t, config)
	s.runWrites("b1", "majority", 100*time.Millisecond)
	s.runFor(100 * time.Millisecond)
	return s
}

func (s *scenario) pauseLeaderPastFailover() {
	leader := s.findLeader()
	heal := s.isolateNodes(leader.name)
	leader.process.setAllPaused(true)
	s.waitForLeader(2)
	leader.process.setAllPaused(false)
	s.runFor(100 * time.Millisecond)
	heal()
}

func TestPacedRepliesDoNotOutlastTheLease(t *testing.T) {
	s := startPacedScenario(t)
	// The receipt of the first write starts an interval, in which the second commits.
	first := s.startCall("b1", newWrite("majority", newPut("bookings", "first", "1")))
	delayed := s.startCall("b1", newWrite("ALL CLUSTER ON visible", newPut("bookings", "delayed", "1")))
	s.requireSuccess(first)
	s.runFor(10 * time.Millisecond)
	require.False(t, delayed.isCompleted())
	s.pauseLeaderPastFailover()
	s.requireSuccess(delayed)
}

func TestPacedReadThatAwaitsAConfirmationDoesNotOutlastTheLease(t *testing.T) {
	s := startPacedScenario(t)
	// A position needs no confirmation. The reply to the second starts an interval, in which the read gets one.
	s.requireSuccess(s.startCall("b1", api.Request{Kind: api.KindPosition}))
	position := s.startCall("b1", api.Request{Kind: api.KindPosition})
	read := s.startCall("b1", newGet("bookings", "first"))
	s.requireSuccess(position)
	s.runFor(10 * time.Millisecond)
	require.False(t, read.isCompleted())
	s.pauseLeaderPastFailover()
	s.requireSuccess(read)
}
