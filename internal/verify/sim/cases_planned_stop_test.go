package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

// a2 and a3 stop first, and could have met ANY 2 by themselves.
func TestPlannedStopOfAGroupFencesOnlyWritesThatAreNotSafe(t *testing.T) {
	for name, isSafe := range map[string]bool{"safe": true, "only in the group": false} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			heal := s.confineLog("a1,a2,a3")
			s.commitWrite("any_two", newPut("bookings", "k", "1"))
			if isSafe {
				heal()
			}
			s.runFor(50 * time.Millisecond)
			require.True(t, s.hasGrant(func(grant metadata.Grant) bool { return !grant.IsLogGrant() }))
			s.killNodes("a2,a3")
			s.beginShutdown("a1")
			s.requireCondition(func() bool { return s.state.Epoch == 2 })
			if !isSafe {
				s.killNodes("a1")
				heal()
			}
			s.waitForLeader(2)
			require.Equal(t, isSafe, len(s.state.Fences) == 0)
			if !isSafe {
				s.restartUntilLifted("a1,a2,a3")
			}
			s.requireValue("bookings", "k", "1")
		})
	}
}
