package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Before `upgrade finalize`, a merge relays no orphans. See journal/bugs/f176-dependent-orphan-dropped.md.

func newScenarioBeforeFinalize(t *testing.T, members topology) *scenario {
	config := newScenarioConfig(members)
	config.startsOnPreviousRelease = true
	return startScenario(t, config)
}

func TestWriteWhoseOnlyDecisionIsRolledBackIsReportedBeforeFinalize(t *testing.T) {
	s := newScenarioBeforeFinalize(t, topology{7, 1, true})
	position := s.rollBackOnlyDecision("a1")
	s.requireValue("events", "k", "1")
	s.requireLossBefore(position, false)
}

func TestReceiptDecidesTheWritesThatItHasReadBeforeFinalize(t *testing.T) {
	const scope = "ALL ORIGIN_GROUP"
	s := newScenarioBeforeFinalize(t, threeByThree)
	s.rollBackDecisions("a1,b1", func() (writes []*call) {
		for _, gateway := range []string{"a1", "a1", "b1"} {
			writes = append(writes, s.startCall(gateway, newWrite(scope, newIncrement("events", "k"))))
			s.runFor(time.Millisecond)
		}
		return writes
	})
	s.waitForLeader(2)
	s.restartUntilLifted(originNodes)
	s.requireValue("events", "k", "4")
	require.Empty(t, s.state.Losses)
	require.Positive(t, s.eventCounts["receipt_replaces_decision"])
}

// An expected failure. Three disks roll back, where one is tolerated, and the gateway has ended with a1.
// Correct: the write survives, or a loss record names it.
func TestKnownBugF176ImagesOfAGroupDropAnOrphanSilentlyBeforeFinalize(t *testing.T) {
	s := newScenarioBeforeFinalize(t, threeByThree)
	s.rollBackDecision("a1")
	s.waitForLeader(2)
	s.restartUntilLifted(originNodes)
	s.requireValue("events", "k", "1")
	require.Empty(t, s.state.Losses)
	s.expectedChecker = CheckerDurability
}
