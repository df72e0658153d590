package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

func TestLossRecordNamesTheWritesThatCommitWithoutADecision(t *testing.T) {
	s := newScenario(t, threeByThree)
	heal := s.confineLog("a1,a2,a3")
	s.commitWrite("ALL (a)", newPut("events", "decided", "1"))
	heal()
	s.runFor(200 * time.Millisecond)
	s.killNodes("a3")
	s.startCall("a1", newWrite("ALL (a)", newPut("events", "undecided", "1")))
	s.runFor(5 * time.Millisecond)
	s.killNodes("a1,a2")
	s.waitForLeader(2)
	for _, n := range s.getNodes("a1,a2,a3") {
		s.declareLost(n)
		s.runFor(100 * time.Millisecond)
	}
	s.requireLift()
	s.requireValue("events", "undecided", "1")
	expected := metadata.UndecidedWrites{Indexes: []uint64{s.oracle.writeList[1].version.Index}, Count: 1}
	require.Equal(t, expected, s.state.Losses[0].Undecided)
}
