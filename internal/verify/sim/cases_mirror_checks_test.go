package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The tests of loss checks that need a receipt which no second process knows run at cluster version 4. This one states
// what a crash of the leader leaves once a mirror knows the receipt. The write survives in every case.
func TestLossCheckAfterACrashOfTheLeaderAwaitsTheMirror(t *testing.T) {
	for _, mirrorFault := range []string{"none", "partition", "clean stop"} {
		t.Run(mirrorFault, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.confineLog("a1")
			s.commitUnsafeWrite("a1", "k", "1")
			require.Equal(t, []string{"b1"}, s.listRecordedNodes())
			s.killNodes("a1")
			s.network.removeAllFaults()
			switch mirrorFault {
			case "partition":
				s.isolateNodes("b1")
			case "clean stop":
				s.findNode("b1").stopCleanly()
				s.startNodes("b1")
			}
			s.waitForLeader(2)
			s.startNodes("a1")
			s.requireLift()
			require.Equal(t, mirrorFault != "none", len(s.state.LossChecks) == 1)
			s.network.removeAllFaults()
			if mirrorFault == "clean stop" {
				s.runFor(10 * time.Minute)
			}
			s.requireCondition(func() bool { return len(s.state.LossChecks) == 0 })
			s.requireValue("events", "k", "1")
			if mirrorFault == "clean stop" {
				// No process can still prove that a1 has not rolled back.
				require.Len(t, s.state.Losses, 1)
				require.True(t, s.state.Losses[0].IsPossible)
			} else {
				require.Empty(t, s.state.Losses)
			}
		})
	}
}
