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
			s.killNodes(test.holders + ",b1") // The mirror would prove what is lost.
			s.startNodes("b1")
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

// largestMinority has more nodes than may roll back, but cannot have acknowledged a majority write.
const largestMinority = "a1,a2,a3,b1"

// tearLogs stops all members of threeByThree as a power loss does that interrupts an append to the logs of names.
func (s *scenario) tearLogs(names string) {
	s.killNodes(allMembers)
	for _, n := range s.getNodes(names) {
		n.disk.log.markTorn()
	}
}

func TestPowerLossRecordsAPossibleLossOfMajorityWritesOnlyIfItTearsAMajority(t *testing.T) {
	for torn, expectedCount := range map[string]int{
		largestMinority: 0, largestMinority + ",b2": 1, largestMinority + ",b2,b3,c1,c2,c3": 1,
	} {
		t.Run(torn, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			position := s.commitWrite("majority", newPut("bookings", "k", "1")).Position
			s.tearLogs(torn)
			s.startNodes(allMembers)
			s.waitForLeader(2)
			s.requireValue("bookings", "k", "1")
			require.Len(t, s.state.Losses, expectedCount)
			for _, loss := range s.state.Losses {
				require.True(t, loss.IsPossible)
			}
			require.False(t, s.state.IsLost(position))
			require.Zero(t, s.eventCounts["fence_created"])
		})
	}
}

// The two executions leave the same disks: the holders' invalid records are torn appends, or an acknowledged write.
func TestPowerLossThatTearsManyLogsRecordsAPossibleLossOfWeakWrites(t *testing.T) {
	for name, isDamaged := range map[string]bool{"torn": false, "damaged": true} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, func(t *testing.T) {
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
				s.tearLogs(largestMinority)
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
	for _, n := range s.getNodes(largestMinority) {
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

// a1 and b1 acknowledge a write, and then each loses the last record of its log, which no disk stamp covers.
func TestDamagedLastRecordsOfAMajorityLeaveALossRecord(t *testing.T) {
	for name, test := range map[string]struct {
		scope        string
		waitDuration time.Duration
		isBelowFork  bool
	}{
		"write":    {"majority", 10 * time.Millisecond, false},
		"decision": {longAllScope, 10 * time.Millisecond, true},
		"copy":     {longAllScope, 400 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeNodesAndWitness)
			lagging := s.findNode("c1")
			s.commitWrite("all", newPut("bookings", "earlier", "1"))
			s.runFor(5 * time.Millisecond)
			var write *call
			if test.isBelowFork {
				lagging.setStalled(true, host.QueueLog)
				write = s.startCall("a1", newWrite(test.scope, newPut("bookings", "k", "1")))
				s.runFor(test.waitDuration)
			}
			s.stallControlDisks(true)
			s.runFor(5 * time.Millisecond)
			s.blockCatchUp("c1")
			lagging.setStalled(false, host.QueueLog)
			if !test.isBelowFork {
				write = s.startCall("a1", newWrite(test.scope, newPut("bookings", "k", "1")))
			}
			position := s.requireSuccess(write).Receipt.Position
			s.killNodes("a1,b1,c1,w1")
			for _, holder := range s.getNodes("a1,b1") {
				holder.tearLastFrames(1)
			}
			s.stallControlDisks(false)
			s.network.removeAllFaults()
			s.startNodes("a1,b1,c1,w1")
			s.requireReportedLoss(position)
			require.Zero(t, s.eventCounts["disk_rejected"])
			require.Equal(t, test.isBelowFork, s.state.History.Contains(position))
			s.requireError(api.CodeLost, s.startCall("b1", api.Request{Kind: api.KindAwait, Position: position}))
		})
	}
}

// This is a limit of the fault model in docs/guide/guarantees.md. The disks of both holders equal those after a power
// loss that precedes the write. See journal/bugs/f262-erased-last-records.md.
func TestFaultModelErasedLastRecordsOfAMajorityLeaveNoRecord(t *testing.T) {
	s := newScenario(t, threeNodesAndWitness)
	s.commitWrite("all", newPut("bookings", "earlier", "1"))
	s.runFor(15 * time.Millisecond)
	s.stallControlDisks(true)
	s.runFor(5 * time.Millisecond)
	s.blockCatchUp("c1")
	s.commitWrite("majority", newPut("bookings", "k", "1"))
	s.killNodes("a1,b1,c1,w1")
	for _, holder := range s.getNodes("a1,b1") {
		holder.dropLastFrames(1)
	}
	s.stallControlDisks(false)
	s.network.removeAllFaults()
	s.startNodes("a1,b1,c1,w1")
	s.requireCondition(func() bool { return s.state.Epoch > 1 && s.isRecovered() })
	s.requireValue("bookings", "k", "")
	require.Empty(s.t, s.state.Losses)
	s.expectedChecker = CheckerDurability
}

// The torn logs and one node that has not reported yet are a majority. The order of the reports depends on the seed.
func TestFailoverAwaitsTheReportThatRulesOutAPossibleLoss(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		s := newScenario(t, threeByThree)
		s.commitWrite("majority", newPut("bookings", "k", "1"))
		s.tearLogs(largestMinority)
		s.startNodes(allMembers)
		s.waitForLeader(2)
		s.requireValue("bookings", "k", "1")
		require.Empty(t, s.state.Losses)
	}, 4, 5, 6, 7, 8, 9, 10, 11, 12)
}
