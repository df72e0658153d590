package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/engine"
)

// After each retransmission the lag exceeds the round trip, whichever node is the source and whatever is refused.
func TestDistantReplicaWithPacketLossKeepsItsSource(t *testing.T) {
	for _, members := range []topology{threeNodes, threeByThree} {
		for delay, minSuccessPercent := range map[time.Duration]int{400 * time.Millisecond: 35, 600 * time.Millisecond: 12} {
			t.Run(fmt.Sprint(members, delay), func(t *testing.T) {
				forEachSeed(t, func(t *testing.T) {
					s := startLoadScenario(t, newScenarioConfig(members, func(*engine.Options) {}), "a1", "all", "majority")
					s.value = "v"
					s.runFor(time.Second)
					replica := newNodeSet(s.findNode("a3"))
					s.network.addFault(&linkFault{
						matches: matchOneWay(replica, ^replica), delay: delay,
						retransmissionProbability: 0.02, retransmissionDelay: 2 * delay,
					})
					s.network.addFault(&linkFault{
						matches:                   matchOneWay(^replica, replica),
						retransmissionProbability: 0.02, retransmissionDelay: 200 * time.Millisecond,
					})
					s.runFor(45 * time.Second)
					require.LessOrEqual(t, s.eventCounts["source_changed"], 3)
					// Half of the writes are under "majority", and none of those fails.
					failedCount := len(slices.DeleteFunc(slices.Clone(s.calls), (*call).hasSucceeded))
					require.Less(t, 200*failedCount/len(s.calls), 100-minSuccessPercent)
				})
			})
		}
	}
}

// No source helps a replica whose own link is too slow.
func TestChangeOfSourceThatDoesNotHelpBecomesRare(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		s := startLoadScenario(t, newLoadConfig(threeByThree), "a1", "majority")
		s.limitLinks(s.getNodes("c3"), 0.9)
		s.runFor(45 * time.Second)
		require.LessOrEqual(t, s.eventCounts["source_changed"], 7)
	})
}

func TestReplicaCatchesUpAlthoughMostSourcesAreSlow(t *testing.T) {
	for _, slowPeers := range []string{"c1,c2", "a2,a3,b1,b2,b3,c1,c2"} {
		t.Run(slowPeers, func(t *testing.T) {
			forEachSeed(t, func(t *testing.T) {
				s := startLoadScenario(t, newLoadConfig(threeByThree), "a1", "majority")
				for _, peer := range s.getNodes(slowPeers) {
					s.network.limitUplink(peer, 0.7*writeRate)
				}
				s.pauseNodes("c3", 2*time.Second)
				s.runFor(2 * time.Second)
				s.requireConvergence()
			})
		})
	}
}
