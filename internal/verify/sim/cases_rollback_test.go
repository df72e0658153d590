package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// commitAndRollBack commits a put of 1 to table/k, which the named node then loses before any stamp records it.
func (s *scenario) commitAndRollBack(name, scope, table string, isImage bool) {
	faulty := s.findNode(name)
	faulty.setStalled(true, host.QueueControl)
	s.runFor(5 * time.Millisecond)
	image, err := faulty.disk.clone()
	require.NoError(s.t, err)
	s.commitWrite(scope, newPut(table, "k", "1"))
	if isImage {
		faulty.rollBackDisk(image)
	} else {
		faulty.dropLastFrames(len(faulty.disk.log.frames) - len(image.log.frames))
	}
	faulty.setStalled(false, host.QueueControl)
}

func (s *scenario) requireAwaited(waiter, expected string) {
	s.t.Helper()
	s.runFor(3 * time.Second)
	require.Nil(s.t, s.failure)
	require.Equal(s.t, expected, s.state.FormatNodes(s.findNode(waiter).process.control.GetAwaited()))
}

// b2 is the only node that the write's majority shares with the failover's.
func TestFailoverDoesNotRestOnOneRestartedNode(t *testing.T) {
	for name, isImage := range map[string]bool{"damaged tail": false, "recent image": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			heal := s.isolateNodes("b3,c1,c2,c3")
			s.commitAndRollBack("b2", "strict", "bookings", isImage)
			s.isolateNodes("a1,a2,a3,b1")
			heal()
			s.startNodes("b2")
			s.requireAwaited("c1", "a1,a2,a3,b1")
			require.Nil(t, s.findLeader())
			s.network.removeAllFaults()
			s.waitForLeader(2)
			s.requireValue("bookings", "k", "1")
			require.Zero(t, s.eventCounts["disk_rejected"])
		})
	}
}

// The image and four nodes that missed two removals are a majority of the earlier nine members.
func TestOldImageGivesNoSecondLeaderAcrossRemovals(t *testing.T) {
	const stale = "b2,b3,c2,c3"
	s := newScenario(t, threeByThree)
	s.removeNode("c1")
	s.killNodes(stale)
	faulty := s.findNode("b1")
	image, err := faulty.disk.clone()
	require.NoError(t, err)
	s.removeNode("c2")
	s.removeNode("c3")
	faulty.rollBackDisk(image)
	s.isolateNodes("b1," + stale)
	s.startNodes("b1," + stale)
	s.requireAwaited("b2", "a1,a2,a3,w1")
	s.requireError(api.CodeRefused, s.startCall("b2", newWrite("majority", newPut("bookings", "seat", "1"))))
	require.EqualValues(t, 1, s.state.Epoch)
}

func (s *scenario) removeNode(name string) {
	s.t.Helper()
	removed := s.findNode(name)
	removed.isRemovalRequested = true
	s.proposeOn(s.findLeader(), metadata.Command{RemoveMember: name}, nil)
	s.requireCondition(func() bool { return removed.getMember() == nil && s.state.Departing == "" })
	s.runFor(500 * time.Millisecond)
}

// a2 has lost a write that it confirmed, so its empty report must neither avoid the fence nor lift it.
func TestFenceDoesNotRestOnOneRestartedNode(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.confineLog("a1,a2")
	s.runFor(time.Second)
	s.commitWrite("any_two", newPut("events", "k", "0"))
	s.commitAndRollBack("a2", "any_two", "events", false)
	s.killNodes("a1")
	s.network.removeAllFaults()
	s.startNodes("a2")
	s.waitForLeader(2)
	s.runFor(2 * time.Second)
	require.Len(t, s.state.Fences, 1)
	s.restartUntilLifted("a1")
	s.requireValue("events", "k", "1")
}

// Two absent data nodes and three images could have been a majority.
func TestClusterResumesAfterPowerLossWithoutOneDataNode(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
	s.killNodes("a1,a2,a3,b1,b2,b3,c1,c2,c3,w1")
	s.startNodes("a2,a3,b1,b2,b3,c1,c2,w1")
	s.requireAwaited("b1", "a1,c3")
	s.startNodes("c3")
	s.waitForLeader(2)
	s.requireValue("bookings", "k", "1")
}

// The base grant no longer names a3, so the report of a2 covers it.
func TestLeaderRestartsBesideLongAbsentNode(t *testing.T) {
	s := newScenario(t, topology{1, 3, true})
	s.killNodes("a3")
	s.runFor(2 * time.Second)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
	s.killNodes("a1")
	s.startNodes("a1")
	s.waitForLeader(2)
	s.requireValue("bookings", "k", "1")
}

// A replica that has caught up since its restart is as good as any other.
func TestRestartedReplicaCoversTheLogOnceCaughtUp(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.killNodes("a2")
	s.startNodes("a2")
	s.runFor(time.Second)
	s.killNodes("a1")
	s.waitForLeader(2)
}

// a2 rolls back, and hears the leader but stores no frame from it. The leader then fails.
func TestRestartedReplicaIsUncertainUntilCaughtUp(t *testing.T) {
	s := newScenario(t, threeNodes)
	s.blockDelivery("a3", host.ChannelReplication)
	s.commitAndRollBack("a2", "majority", "bookings", false)
	s.findNode("a2").setStalled(true, host.QueueLog)
	s.startNodes("a2")
	s.runFor(300 * time.Millisecond)
	s.killNodes("a1")
	s.requireAwaited("a3", "a1")
}

func TestCleanRestartsNeedNoAbsentNode(t *testing.T) {
	for _, members := range []topology{threeNodes, twoNodes} {
		t.Run(members.String(), func(t *testing.T) {
			s := newScenario(t, members)
			s.nodes[1].kill()
			for _, restarted := range []*node{s.nodes[0], s.nodes[2], s.nodes[0]} {
				s.runFor(2 * time.Second)
				s.commitWrite("async", newPut("bookings", "k", restarted.name))
				restarted.stopCleanly()
				restarted.start()
				s.runFor(2 * time.Second)
				s.requireValue("bookings", "k", restarted.name)
			}
			require.Zero(t, s.eventCounts["absent_member_awaited"])
		})
	}
}

// The image of a2 is from a clean stop. Its next process has confirmed a write with a1, unknown to a3.
func TestImageOfCleanStopNeedsItsRecorder(t *testing.T) {
	s := newScenario(t, threeNodes)
	heal := s.isolateNodes("a3")
	s.runFor(2 * time.Second)
	faulty := s.findNode("a2")
	faulty.stopCleanly()
	image, err := faulty.disk.clone()
	require.NoError(t, err)
	faulty.start()
	s.runFor(2 * time.Second)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
	faulty.rollBackDisk(image)
	s.isolateNodes("a1")
	heal()
	s.startNodes("a2")
	s.requireAwaited("a3", "a1")
	require.Nil(t, faulty.process.view.State)
}

// a3 has returned, but no grant counts it yet. Its copy must not make a weak receipt look like a majority's.
func TestReceiptOmitsNodeThatIsNotYetEligible(t *testing.T) {
	s := newScenario(t, topology{1, 3, true})
	heal := s.isolateNodes("a3")
	s.runFor(2 * time.Second)
	s.blockDelivery("a2", host.ChannelReplication)
	s.commitWrite("async", newPut("events", "k", "1"))
	s.stallControlDisks(true)
	heal()
	s.runFor(time.Second)
	s.findLeader().extraDiskDelay = 5 * time.Millisecond // a3 confirms first.
	receipt := s.commitWrite("MAJORITY CLUSTER DEGRADE ON (timeout=20ms) TO ASYNC", newPut("events", "k", "2"))
	require.True(t, s.oracle.writes[receipt.Position].holders.Contains(s.findNode("a3").index))
	require.True(t, receipt.AtRisk)
	require.Equal(t, "a1", s.state.FormatNodes(receipt.ConfirmedBy))
}

// Only the leaving a1 has the whole log, and the others need longer than a handover to store it.
func TestLeavingLeaderStaysUntilItsEpochHasStarted(t *testing.T) {
	s := newScenario(t, topology{1, 3, true})
	allowLog := s.confineLog("a1")
	s.commitWrite("async", newPut("events", "k", "1"))
	leaving := s.findNode("a1")
	leaving.isRemovalRequested = true
	s.proposeOn(leaving, metadata.Command{RemoveMember: "a1"}, nil)
	require.Equal(t, "a1", s.waitForElection(2))
	s.runFor(2 * time.Second)
	require.EqualValues(t, 2, s.state.Epoch)
	allowLog()
	s.requireCondition(func() bool { return leaving.getMember() == nil })
	s.requireValue("events", "k", "1")
}
