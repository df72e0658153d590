package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// addDataNodes adds each of names to the group of its first letter, and waits until the rules count it.
func (s *scenario) addDataNodes(names string) {
	s.t.Helper()
	for name := range strings.SplitSeq(names, ",") {
		s.proposeOn(s.findLeader(), metadata.Command{AddMember: &metadata.Member{Name: name, Group: name[:1]}}, nil)
		s.requireCondition(func() bool {
			member := s.state.FindMember(name)
			return member != nil && !member.Adding
		})
		s.runFor(500 * time.Millisecond)
	}
}

// createOrphanBeforeAdditions leaves a write on a1 alone, and adds four nodes while its table is fenced and awaits b1. Any
// five of the first nine nodes include one outside group a, so the write needs no decision. But group a alone is a majority
// of the thirteen.
func (s *scenario) createOrphanBeforeAdditions() *loggedWrite {
	s.t.Helper()
	const scope = "ANY 1 NOT ORIGIN_GROUP"
	s.commitWrite(scope, newPut("events", "other", "0"))
	s.requireCondition(func() bool { return s.hasGrant(func(grant metadata.Grant) bool { return !grant.IsLogGrant() }) })
	heal := s.confineLog("a1")
	s.startCall("a1", newWrite(scope, newPut("events", "k", "1")))
	s.runFor(20 * time.Millisecond)
	write := s.oracle.writeList[len(s.oracle.writeList)-1]
	require.False(s.t, write.entry.NeedsDecision)
	s.killNodes("a1,b1")
	heal()
	s.waitForLeader(2)
	s.addDataNodes("a4,a5,a6,a7")
	s.startNodes("a1")
	s.runFor(2 * time.Second)
	require.Len(s.t, s.state.Fences, 1)
	return write
}

const enlargedGroup = "a1,a2,a3,a4,a5,a6,a7"

func TestOrphanMeetsItsFloorAfterAdditions(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.createOrphanBeforeAdditions()
	s.confineLog(enlargedGroup)
	s.startNodes("b1")
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
	s.runFor(20 * time.Millisecond)
	s.requireValue("events", "k", "1")
	require.Empty(t, s.state.Losses)
}

func TestMergeAwaitsFormerNodesAfterAdditions(t *testing.T) {
	s := newScenario(t, threeByThree)
	write := s.createOrphanBeforeAdditions()
	s.confineLog(enlargedGroup)
	heal := s.blockChannel(enlargedGroup, host.ChannelMerge)
	s.startNodes("b1")
	s.runFor(5 * time.Second)
	require.False(t, write.isEffective())
	heal()
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
	require.True(t, write.isEffective())
	require.Empty(t, s.state.Losses)
}

// The fence of a cluster that has not finalized the upgrade to api.ClusterVersion6 has no Topologies.
func TestKnownBugF1340FenceFromBeforeTheUpgradeMergesBelowTheFloor(t *testing.T) {
	config := newScenarioConfig(threeByThree)
	config.earlierVersion = api.ClusterVersion5
	s := startScenario(t, config)
	s.createOrphanBeforeAdditions()
	require.Empty(t, s.state.Fences[0].Topologies)
	s.confineLog(enlargedGroup)
	s.startNodes("b1")
	s.requireLift()
	s.requireValue("events", "k", "1")
	require.Empty(t, s.state.Losses)
	s.expectedChecker = CheckerFloor
}

// F1360: the fence awaits nodes only to store the orphan, and the leader has their reports. Its grant names neither b1 nor
// b2, nor the present incarnation of a replaced a2.
func TestDeclarationsEndTheWaitForFormerNodesThatHaveReported(t *testing.T) {
	for name, isReplaced := range map[string]bool{"ineligible": false, "replaced": true} {
		t.Run(name, func(t *testing.T) {
			const scope = "ALL (a) DEGRADE ON (timeout=10s) TO ANY 2 CLUSTER"
			s := newScenario(t, topology{2, 2, true})
			heal := s.confineLog("a1,a2")
			s.commitWrite(scope, newPut("events", "other", "0"))
			heal()
			s.runFor(20 * time.Millisecond)
			heal = s.confineLog("a1")
			s.startCall("a1", newWrite(scope, newPut("events", "k", "1")))
			s.runFor(20 * time.Millisecond)
			write := s.oracle.writeList[len(s.oracle.writeList)-1]
			s.killNodes("a1,a2")
			heal()
			s.waitForLeader(2)
			healReports := s.blockChannel("a1", host.ChannelMerge)
			if isReplaced {
				s.findNode("a2").wipeDisk()
			}
			s.startNodes("a1,a2")
			s.addDataNodes("c1,c2,c3")
			s.switchLeader("c1")
			s.runFor(time.Second)
			s.killNodes("a2,b1,b2")
			healReports()
			for range 4 {
				s.runFor(3 * time.Second)
				if awaited := s.getLeaderStatus().Awaited[1]; awaited != 0 {
					s.declareHolderLost(s.state.ListNodeNames(awaited)[0])
				}
			}
			s.requireLift()
			s.requireValue("events", "k", "1")
			require.Len(t, s.state.Losses, 1)
			require.Contains(t, s.state.Losses[0].Undecided.Indexes, write.version.Index)
		})
	}
}
