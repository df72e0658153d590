package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const slowMajority = "MAJORITY CLUSTER ABORT ON (timeout=10s)"

// requireNotAppliedAfterRestart restarts the leader a1, and checks that the last logged write stays without effect
// under successor.
func (s *scenario) requireNotAppliedAfterRestart(successor string) {
	s.t.Helper()
	write := s.oracle.writeList[len(s.oracle.writeList)-1]
	s.killNodes("a1")
	s.startNodes("a1")
	require.Equal(s.t, successor, s.waitForElection(2))
	s.runFor(4 * time.Second)
	require.False(s.t, write.isEffective())
}

func TestRemovalDoesNotCommitMajorityWriteOnHalfOfTheNodes(t *testing.T) {
	for name, test := range map[string]struct {
		members          topology
		holders, removed string
		delay            time.Duration
	}{
		"three nodes":              {topology{1, 3, true}, "a1", "a2", 20 * time.Millisecond},
		"three nodes, late crash":  {topology{1, 3, true}, "a1", "a2", 2 * time.Second},
		"nine nodes":               {threeByThree, "a1,a2,a3,b1", "c3", 20 * time.Millisecond},
		"nine nodes, late restart": {threeByThree, "a1,a2,a3,b1", "c3", 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, test.members)
			s.confineLog(test.holders)
			s.startCall("a1", newWrite(slowMajority, newPut("bookings", "k", "1")))
			s.runFor(10 * time.Millisecond)
			s.findNode(test.removed).isRemovalRequested = true
			s.proposeOn(s.findNode("a1"), metadata.Command{RemoveMember: test.removed}, nil)
			s.runFor(test.delay)
			// The first sufficient set of seal reports decides the election, and must include that of a1.
			others := ^newNodeSet(s.findNode("a1"))
			s.network.addFault(&linkFault{matches: matchOneWay(others, others), delay: 10 * time.Millisecond})
			s.requireNotAppliedAfterRestart("a1")
		})
	}
}

// a1 and the added a4 are half of four nodes, and no majority of three.
func TestAdditionDoesNotCommitMajorityWriteOnHalfOfTheNodes(t *testing.T) {
	// The first sufficient set of seal reports decides the election, so the delayed nodes determine the successor.
	for successor, delays := range map[string]map[string]time.Duration{
		"a1": {"a2,a3": 10 * time.Millisecond},
		"a2": {"a1,a4": 10 * time.Millisecond},
		"a4": {"a2,a3": 5 * time.Millisecond, "a1": 20 * time.Millisecond},
	} {
		t.Run(successor, func(t *testing.T) {
			forEachSeed(t, func(t *testing.T) { addNodeBesideUnreplicatedWrite(t, successor, delays) })
		})
	}
}

func addNodeBesideUnreplicatedWrite(t *testing.T, successor string, delays map[string]time.Duration) {
	s := newScenario(t, topology{1, 3, true})
	s.blockDelivery("a2", host.ChannelReplication)
	s.blockDelivery("a3", host.ChannelReplication)
	s.startCall("a1", newWrite(slowMajority, newPut("bookings", "k", "1")))
	s.proposeOn(s.findNode("a1"), metadata.Command{AddMember: &metadata.Member{Name: "a4", Group: "a"}}, nil)
	s.requireCondition(func() bool { return s.state.GetTopology().GetNodes().Count() == 4 })
	s.runFor(2 * time.Second)
	for names, delay := range delays {
		senders := newNodeSet(s.getNodes(names)...)
		s.network.addFault(&linkFault{matches: matchOneWay(senders, ^senders), delay: delay})
	}
	s.requireNotAppliedAfterRestart(successor)
	var result error
	s.proposeOn(s.findNode("a1"), metadata.Command{RemoveMember: "a3"}, func(err error) { result = err })
	s.runFor(4 * time.Second)
	require.ErrorContains(t, result, "the last change of the data nodes is not complete")
}

// The leaving a2 completes the earlier majority, so a1 can then serve alone.
func TestRemovalBesideAnAbsentNodeKeepsServing(t *testing.T) {
	s := newScenario(t, topology{1, 3, true})
	s.blockDelivery("a3", host.ChannelReplication)
	s.runFor(time.Second)
	s.removeNode("a2")
	s.commitWrite("async", newPut("bookings", "k", "1"))
	s.requireValue("bookings", "k", "1")
}

// Only a1 and the leaving a3 can be a majority of the earlier data nodes, so a3 has to join first.
func TestRemovalBeforeTheFirstJoinEndsBesideAnAbsentNode(t *testing.T) {
	forEachSeed(t, removeBeforeFirstJoin)
}

func removeBeforeFirstJoin(t *testing.T) {
	config := newScenarioConfig(topology{1, 3, true})
	config.startsRestored = true
	s := createScenario(t, config)
	s.requireCondition(func() bool { return s.state.FindMember("a3").JoinToken != 0 })
	healJoining := s.isolateNodes("a3")
	s.runFor(2 * time.Second)
	healLog := s.confineLog("a1")
	s.startCall("a1", newWrite("majority", newPut("bookings", "unreplicated", "1")))
	s.runFor(10 * time.Millisecond)
	s.findNode("a3").isRemovalRequested = true
	s.proposeOn(s.findNode("a1"), metadata.Command{RemoveMember: "a3"}, nil)
	s.runFor(100 * time.Millisecond)
	healAbsent := s.isolateNodes("a2")
	healLog()
	healJoining()
	s.requireCondition(func() bool { return s.state.FindMember("a3") == nil })
	s.runFor(2 * time.Second)
	s.commitWrite("async", newPut("bookings", "k", "1"))
	s.requireValue("bookings", "k", "1")
	healAbsent()
	s.runFor(5 * time.Second)
	s.commitWrite("majority", newPut("bookings", "k", "2"))
}

// restoreWithoutNodes returns a restored cluster of nine data nodes. The absent ones fail after they have answered the
// disk check of a1, and before they join.
func restoreWithoutNodes(t *testing.T, absent string) *scenario {
	config := newScenarioConfig(threeByThree)
	config.startsRestored = true
	s := createScenario(t, config)
	s.requireCondition(func() bool { return s.state.Version > s.firstState.Version })
	s.isolateNodes(absent)
	s.runFor(5 * time.Second)
	for _, n := range s.getNodes(absent) {
		require.True(t, n.getMember().Joining, n.name)
	}
	return s
}

// Every majority of nine or of eight data nodes meets the scope, so the write has no commit decision. Four of seven do not.
func TestRemovalsBeforeTheFirstJoinDoNotCommitAWriteBelowItsFloor(t *testing.T) {
	forEachSeed(t, removeTwoNodesBeforeFirstJoin)
}

func removeTwoNodesBeforeFirstJoin(t *testing.T) {
	s := restoreWithoutNodes(t, "c2,c3")
	s.commitWrite("majority", newPut("bookings", "k", "0"))
	healLog := s.confineLog("a1,a2,a3,b1")
	s.startCall("a1", newWrite("ANY 5 CLUSTER ABORT ON (timeout=10s)", newPut("bookings", "k", "1")))
	s.runFor(10 * time.Millisecond)
	write := s.oracle.writeList[len(s.oracle.writeList)-1]
	for _, name := range []string{"c3", "c2"} {
		s.findNode(name).isRemovalRequested = true
		s.proposeOn(s.findNode("a1"), metadata.Command{RemoveMember: name}, nil)
		s.runFor(100 * time.Millisecond)
	}
	s.killNodes("a1")
	s.startNodes("a1")
	s.waitForElection(2)
	s.runFor(4 * time.Second)
	require.False(t, write.isEffective())
	require.False(t, s.state.FindMember("c2").Leaving)

	healLog()
	s.requireCondition(func() bool { return s.state.FindMember("c3") == nil && s.state.Departing == "" })
	s.removeNode("c2")
}

// Fewer than half of the data nodes have accepted no write, and could never complete a single removal.
func TestRestoredClusterServesOnceItsAbsentMajorityIsRemoved(t *testing.T) {
	for present, absent := range map[string]string{
		"one node":   "a2,a3,b1,b2,b3,c1,c2,c3",
		"four nodes": "b2,b3,c1,c2,c3",
		"five nodes": "b3,c1,c2,c3",
	} {
		t.Run(present, func(t *testing.T) {
			s := restoreWithoutNodes(t, absent)
			for _, removed := range s.getNodes(absent) {
				removed.isRemovalRequested = true
				s.proposeOn(s.findNode("a1"), metadata.Command{RemoveMember: removed.name}, func(err error) {
					assert.NoError(t, err)
				})
				s.runFor(500 * time.Millisecond)
			}
			s.runFor(2 * time.Second)
			s.commitWrite("all", newPut("bookings", "k", "1"))
		})
	}
}

func TestAddedNodeEntersNoRuleWhileItLags(t *testing.T) {
	for name, members := range map[string]topology{"second": oneNode, "fourth": threeNodes} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, func(t *testing.T) {
				s := newScenario(t, members)
				isForAddedNode := func(m *message) bool { return m.receiver.name == "b1" }
				heal := s.network.addFault(&linkFault{
					matches: matchChannels(isForAddedNode, host.ChannelReplication), delay: 1500 * time.Millisecond,
				})
				s.proposeOn(s.findLeader(), metadata.Command{AddMember: &metadata.Member{Name: "b1", Group: "b"}}, nil)
				writes := s.runWrites("a1", "all", 15*time.Second)
				require.NotZero(t, s.getReplicaStatus("b1").DurableIndex)
				assert.True(t, s.state.FindMember("b1").Adding)

				heal()
				writes = append(writes, s.runWrites("a1", "all", 5*time.Second)...)
				assert.False(t, s.state.FindMember("b1").Adding)
				for _, write := range writes {
					s.requireSuccess(write)
				}
			})
		})
	}
}
