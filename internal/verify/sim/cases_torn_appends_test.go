package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
)

// Every holder of an acknowledged write loses its last record, which holds the write or its decision.
func TestDamagedLastRecordsOfAllHolders(t *testing.T) {
	for name, test := range map[string]struct{ scope, holders, expected string }{
		"write":    {"any_two", "a1,a2", "1"},
		"decision": {"ALL ORIGIN_GROUP", "a1,a2,a3", "2"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.confineLog(test.holders)
			s.runFor(time.Second)
			s.commitWrite(test.scope, newPut("events", "k", "1"))
			s.runFor(5 * time.Millisecond)
			holders := s.getNodes(test.holders)
			for _, holder := range holders {
				holder.setStalled(true, host.QueueControl)
			}
			s.runFor(5 * time.Millisecond)
			position := s.commitWrite(test.scope, newPut("events", "k", "2")).Position
			s.killNodes(test.holders)
			for _, holder := range holders {
				holder.tearLastFrames(1)
				holder.setStalled(false, host.QueueControl)
			}
			s.network.removeAllFaults()
			s.waitForLeader(2)
			s.restartUntilLifted(test.holders)
			s.requireValue("events", "k", test.expected)
			require.Len(t, s.state.Losses, 1)
			require.True(t, s.state.Losses[0].IsPossible)
			require.Equal(t, test.expected == "1", s.state.IsLost(position))
		})
	}
}
