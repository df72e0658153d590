package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Only a1 stores the write. It and a2's missing disk could have met the floor, and a1's restart may have lost the decision.
func TestUndecidedWriteAwaitsAReplacedDisk(t *testing.T) {
	for name, isDiskLost := range map[string]bool{"failed mount": false, "wipe": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.confineLog("a1,a2,a3")
			s.commitWrite("MAJORITY ORIGIN_GROUP", newPut("events", "k", "1"))
			s.confineLog("a1")
			s.startCall("a1", newWrite("MAJORITY ORIGIN_GROUP", newPut("events", "k", "2")))
			s.runFor(5 * time.Millisecond)
			undecided, replaced := s.oracle.writeList[1], s.findNode("a2")
			s.killNodes("a1,a2")
			s.network.removeAllFaults()
			s.waitForLeader(2)
			if isDiskLost {
				replaced.wipeDisk()
			} else {
				replaced.unmountDisk()
			}
			s.startNodes("a1,a2")
			s.runFor(5 * time.Second)
			require.False(t, undecided.isEffective())
			require.Empty(t, s.state.Losses)
			require.Equal(t, "a2", s.state.FormatNodes(s.getLeaderStatus().Awaited[1]))
			if isDiskLost {
				s.declareLost(replaced)
				s.restartUntilLifted("a2")
				s.requireValue("events", "k", "2")
				require.Len(t, s.state.Losses, 1)
				require.True(t, s.state.Losses[0].IsPossible)
				return
			}
			replaced.mountDisk()
			s.restartUntilLifted("a2")
			// Both have restarted, so they may have acknowledged the write. It commits once a2 has stored it.
			s.requireValue("events", "k", "2")
			require.True(t, undecided.floorHolders.Contains(replaced.index))
			require.Empty(t, s.state.Losses)
		})
	}
}
