package sim

import (
	"fmt"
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
