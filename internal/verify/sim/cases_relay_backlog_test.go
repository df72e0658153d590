package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/engine/replication"
)

// maxNeedlessRepairCount bounds the repairs of a backlog during which no relay fails.
const maxNeedlessRepairCount = 22

// countRepairsOfBurst adds writeCount writes to the load of a healthy cluster, one in each interval.
// With an interval of 0, they replace that load.
func countRepairsOfBurst(t *testing.T, writeCount int, interval time.Duration) int {
	config := newLoadConfig(threeByThree)
	config.engine.Replication.FanOut = replication.FanOutRotate
	s := startLoadScenario(t, config, "a1", "async")
	s.limitLinks(s.listMembers((*node).isDataNode), 2.5)
	s.requireConvergence()
	s.isStopped = interval == 0
	earlierCount := s.eventCounts["relay_repaired"]
	for i := range writeCount {
		s.startCall("a1", newWrite("async", newPut("bookings", fmt.Sprint(i), s.value)))
		if interval > 0 {
			s.runFor(interval)
		}
	}
	s.runFor(time.Second)
	return s.eventCounts["relay_repaired"] - earlierCount
}

// For a second, the writes take the whole of each link.
func TestBacklogAtRunningRelaysCausesFewRepairs(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		require.LessOrEqual(t, countRepairsOfBurst(t, 150, loadInterval*2/3), maxNeedlessRepairCount)
	})
}

// This expected failure asserts the wrong behaviour in journal/bug-f211-repairs-of-shards-in-transit.md.
// Correct: the burst, which is about 13 frames, causes hardly any repair.
func TestKnownBugF211SuddenBurstIsRepairedAlthoughNoRelayFails(t *testing.T) {
	require.Greater(t, countRepairsOfBurst(t, 80, 0), 5)
}
