package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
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

const allMembers = "a1,a2,a3,b1,b2,b3,c1,c2,c3,w1"

// tearEveryLog stops all members of threeByThree as a power loss does that interrupts an append to each log.
func (s *scenario) tearEveryLog() {
	s.killNodes(allMembers)
	for _, n := range s.listMembers((*node).isDataNode) {
		n.disk.log.markTorn()
	}
}

func TestPowerLossThatTearsEveryLogRecordsNoLossOfMajorityWrites(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
	s.tearEveryLog()
	s.startNodes(allMembers)
	s.waitForLeader(2)
	s.requireValue("bookings", "k", "1")
	require.Empty(t, s.state.Losses)
	require.Zero(t, s.eventCounts["fence_created"])
}

// The two executions leave the same disks: the holders' invalid records are torn appends, or an acknowledged write.
func TestPowerLossThatTearsEveryLogRecordsAPossibleLossOfWeakWrites(t *testing.T) {
	for name, isDamaged := range map[string]bool{"torn": false, "damaged": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.commitWrite("majority", newPut("bookings", "k", "1"))
			s.confineLog("a1,a2")
			s.runFor(time.Second)
			surviving := s.commitWrite("any_two", newPut("events", "k", "1")).Position
			s.runFor(5 * time.Millisecond)
			s.stallControlDisks(true)
			s.runFor(5 * time.Millisecond)
			if isDamaged {
				s.commitWrite("any_two", newPut("events", "k", "2"))
				for _, holder := range s.getNodes("a1,a2") {
					holder.tearLastFrames(1)
				}
			}
			s.tearEveryLog()
			s.stallControlDisks(false)
			s.network.removeAllFaults()
			s.startNodes(allMembers)
			s.waitForLeader(2)
			s.requireLift()
			s.requireValue("bookings", "k", "1")
			s.requireValue("events", "k", "1")
			s.requireLossBefore(api.Position{Epoch: 1, Index: surviving.Index + 1}, true)
			require.Equal(t, []string{"events"}, s.state.GetTableNames(s.state.Losses[0].Tables))
		})
	}
}

// c1 keeps running, and its gateway reports no write beyond the logs.
func TestSurvivingGatewayRulesOutALossAfterManyTornAppends(t *testing.T) {
	const crashed = "a1,a2,a3,b1,b2,b3"
	s := newScenario(t, threeByThree)
	s.confineLog("a1,a2")
	s.requireSuccess(s.startCall("c1", newWrite("any_two", newPut("events", "k", "1"))))
	s.killNodes(crashed)
	for _, n := range s.getNodes(crashed) {
		n.disk.log.markTorn()
	}
	s.network.removeAllFaults()
	s.startNodes(crashed)
	s.waitForLeader(2)
	s.requireLift()
	s.requireValue("events", "k", "1")
	require.Empty(t, s.state.Losses)
	require.Positive(t, s.eventCounts["fence_created"])
}
