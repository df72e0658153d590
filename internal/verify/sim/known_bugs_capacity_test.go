package sim

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// These expected failures concern links and disks whose capacity nothing budgets.

// a3 is down, so every write under "all" is refused. The cancellations would need ten times the link to a2.
// Correct: every write under "majority" commits, as it does without that flood.
func TestKnownBugF405StartOfAFloodOfRefusalsFailsOtherWrites(t *testing.T) {
	for _, writesPerInterval := range []int{0, 30} {
		t.Run(fmt.Sprint("flood=", writesPerInterval), func(t *testing.T) {
			s := newScenario(t, threeNodes)
			majorityWrites := s.runRefusalFlood(10_000, writesPerInterval, 3*time.Second)
			for _, write := range majorityWrites {
				s.requireCondition(write.isCompleted)
			}
			failedCount := len(slices.DeleteFunc(majorityWrites, (*call).hasSucceeded))
			require.Equal(t, writesPerInterval > 0, failedCount > 0, failedCount)
		})
	}
}

// The peers retain 9 s of log. Correct: their disks have room, so a3 catches up from the log after either absence.
func TestKnownBugF962LogIsNotKeptForAnAbsentMember(t *testing.T) {
	for absence, expectedRebuildCount := range map[time.Duration]int{6 * time.Second: 0, 13 * time.Second: 1} {
		t.Run(absence.String(), func(t *testing.T) {
			s := newCatchUpScenario(t, threeNodes, "a3", 10)
			for _, n := range s.nodes {
				p := n.process
				p.engineHost.Post(func() { p.engine.SetDiskSpace(false, math.MaxInt64) })
			}
			s.killNodes("a3")
			s.runFor(absence)
			s.startNodes("a3")
			require.Less(t, s.measureCatchUp(10*time.Second), 10*time.Second)
			require.Equal(t, expectedRebuildCount, s.eventCounts["rebuild_finished"])
		})
	}
}
