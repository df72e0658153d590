package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/engine/replication"
	"github.com/tervola/quorate/internal/host"
)

// maxNeedlessRepairCount bounds the repairs of a backlog during which no relay fails.
const maxNeedlessRepairCount = 22

// countRepairsOfBurst adds writeCount writes to the load of a healthy cluster, one in each interval.
// With an interval of 0, they replace that load.
func countRepairsOfBurst(t *testing.T, writeCount int, interval time.Duration) int {
	config := newLoadConfig(threeByThree)
	config.engine.Replication.FanOut = replication.FanOutRotate
	s := startLoadScenario(t, config, "a1", "async")
	s.limitLinks(s.listMembers((*node).isDataNode), 2.5)
	s.requireConvergence()
	s.isStopped = interval == 0
	earlierCount := s.eventCounts["relay_repaired"]
	for i := range writeCount {
		s.startCall("a1", newWrite("async", newPut("bookings", fmt.Sprint(i), s.value)))
		if interval > 0 {
			s.runFor(interval)
		}
	}
	s.runFor(time.Second)
	return s.eventCounts["relay_repaired"] - earlierCount
}

// For a second, the writes take the whole of each link.
func TestBacklogAtRunningRelaysCausesFewRepairs(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		require.LessOrEqual(t, countRepairsOfBurst(t, 150, loadInterval*2/3), maxNeedlessRepairCount)
	})
}

// The burst is about 13 frames. The first ones are sent before there is a backlog.
func TestSuddenBurstCausesHardlyAnyRepair(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		require.LessOrEqual(t, countRepairsOfBurst(t, 80, 0), 5)
	})
}

// An idle leader returns to direct fan-out, so it frames the burst before it uses relays again.
// See journal/bugs/f252-slow-recovery-from-a-backlog.md.
func TestRelaysForwardABurstInSmallMessages(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		config := newLoadConfig(threeByThree)
		s := startLoadScenario(t, config, "a1", "async")
		s.limitLinks(s.listMembers((*node).isDataNode), 2.5)
		s.requireConvergence()
		s.isStopped = true
		s.runFor(3 * time.Second)
		leader, maxForwardedBytes := s.findLeader(), 0
		s.dropMessages(matchChannels(func(m *message) bool {
			if m.sender.node != leader {
				maxForwardedBytes = max(maxForwardedBytes, len(m.payload))
			}
			return false
		}, host.ChannelReplication))
		for i := range 80 {
			s.startCall("a1", newWrite("async", newPut("bookings", fmt.Sprint(i), s.value)))
		}
		s.runFor(time.Second)
		require.Greater(t, maxForwardedBytes, loadValueBytes/2, "no relay has forwarded a write")
		require.Less(t, maxForwardedBytes, config.engine.MaxBatchBytes/2)
	})
}

// countBytesBySender returns what each node will have sent on host.ChannelReplication, by name.
func (s *loadScenario) countBytesBySender() map[string]int {
	sentBytes := map[string]int{}
	nodes := s.listMembers((*node).isDataNode)
	s.dropMessages(matchChannels(func(m *message) bool {
		for _, n := range nodes {
			if n.process == m.sender {
				sentBytes[n.name] += len(m.payload)
			}
		}
		return false
	}, host.ChannelReplication))
	return sentBytes
}

func TestNodeOfABusyGatewayIsNoRelay(t *testing.T) {
	config := newLoadConfig(threeByThree)
	config.engine.Replication.FanOut = replication.FanOutStripe
	s := startLoadScenario(t, config, "a2", "majority")
	s.runFor(2500 * time.Millisecond)
	sentBytes := s.countBytesBySender()
	s.runFor(time.Second)
	require.Less(t, sentBytes["a2"], sentBytes["b2"]/10)
}

func TestOnlyLivePeerDoesNotFeedAllOtherReplicas(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		s := startLoadScenario(t, newLoadConfig(threeByThree), "a1", "async")
		s.limitLinks(s.listMembers((*node).isDataNode), 2.5)
		s.requireConvergence()
		s.stallLogs("a3,b1,b2,b3,c1,c2,c3", 1500*time.Millisecond)
		s.runFor(1500 * time.Millisecond)
		sentBytes := s.countBytesBySender()
		s.runFor(time.Second)
		require.Greater(t, float64(sentBytes["a1"]), 1.5*writeRate, "the leader sends only the live stream")
		s.requireConvergence()
	})
}

// The links have 1.5 times the write rate to spare, so 3 s of writes drain in little more than 2 s.
// See journal/bugs/f252-slow-recovery-from-a-backlog.md.
func TestBacklogOfAGatewayDoesNotFloodSlowLinks(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		s := startLoadScenario(t, newLoadConfig(threeByThree), "a2", "strict", "group_strict", "async", "all")
		s.limitLinks(s.listMembers((*node).isDataNode), 2.5)
		s.requireConvergence()
		const pauseDuration, recoveryTime = 3 * time.Second, 4 * time.Second
		s.pauseNodes("a2", pauseDuration)
		s.runFor(pauseDuration + recoveryTime)
		require.Empty(t, s.findDivergence(s.calls[len(s.calls)-int(time.Second/loadInterval):]))
	})
}
