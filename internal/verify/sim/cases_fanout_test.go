package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/engine/replication"
	"github.com/tervola/quorate/internal/host"
)

// These cases model 28 MB/s of log with a twentieth of the bytes.
const (
	streamScale         = 20
	streamWriteInterval = 2 * time.Millisecond
	streamValueBytes    = 2800
	streamRate          = streamValueBytes * float64(time.Second/streamWriteInterval)
	// Groups are half of these round trips apart.
	nearRoundTrip    = 2 * time.Millisecond
	distantRoundTrip = 30 * time.Millisecond
)

var relayedFanOuts = []replication.FanOut{replication.FanOutRotate, replication.FanOutStripe}

// streamScenario writes at streamRate through the leader's gateway.
type streamScenario struct {
	*scenario
	scope string
	// interval is the time between two writes; 0 stops them.
	interval    time.Duration
	faultyNames []string
	streamSample
}

// streamSample describes the time since the last call of measure.
type streamSample struct {
	calls []*call
	// leaderBytes and crossingBytes count the replication channel: from a1, and between two nodes of other groups.
	leaderBytes, crossingBytes, messageCount int
	// maxLag is the highest of any replica without a fault.
	maxLag time.Duration
}

func newStreamScenario(
	t *testing.T, members topology, mode replication.FanOut, roundTrip time.Duration,
	configure ...func(*clusterConfig),
) *streamScenario {
	s := &streamScenario{scope: "strict", interval: streamWriteInterval}
	config := newScenarioConfig(members, func(options *engine.Options) {
		options.Replication.FanOut = mode
		options.Replication.TailBytes /= streamScale
		options.Replication.WindowBytes /= streamScale
	})
	config.groupDelay = roundTrip / 2
	for _, change := range configure {
		change(&config)
	}
	s.scenario = startScenario(t, config)
	s.output = nil // The values would take most of the time and memory.
	s.network.addFault(&linkFault{matches: s.countMessage})
	t.Cleanup(func() { s.interval = 0 })
	s.writeNext()
	s.runFor(300 * time.Millisecond)
	return s
}

func (s *streamScenario) countMessage(m *message) (isFaulty bool) {
	if m.channel != host.ChannelReplication {
		return false
	}
	s.messageCount++
	if sender := m.sender.node; sender.name == "a1" {
		s.leaderBytes += len(m.payload)
	} else if sender.group != m.receiver.group && m.receiver.name != "a1" {
		s.crossingBytes += len(m.payload)
	}
	return false
}

// countReplicationBytes returns a counter of what senders send to receivers from now on.
func (s *streamScenario) countReplicationBytes(senders, receivers api.NodeSet) *int {
	byteCount, matches := new(int), matchChannels(matchOneWay(senders, receivers), host.ChannelReplication)
	s.network.addFault(&linkFault{matches: func(m *message) bool {
		if matches(m) {
			*byteCount += len(m.payload)
		}
		return false
	}})
	return byteCount
}

func (s *streamScenario) writeNext() {
	if s.interval == 0 {
		return
	}
	put := newPut("bookings", fmt.Sprint(len(s.calls)%100), strings.Repeat("v", streamValueBytes))
	s.calls = append(s.calls, s.startCall("a1", newWrite(s.scope, put)))
	s.schedule(s.interval, s.writeNext)
	for _, status := range s.findNode("a1").process.engine.GetLeaderStatus().Replicas {
		if !slices.Contains(s.faultyNames, status.Name) {
			s.maxLag = max(s.maxLag, time.Duration(status.LagMillis*float64(time.Millisecond)))
		}
	}
}

// measure runs for duration, and returns what was sent in that time, once the writes have had time to complete.
func (s *streamScenario) measure(duration time.Duration) streamSample {
	s.streamSample = streamSample{}
	s.runFor(duration)
	sample := s.streamSample
	s.waitUntil(2*time.Second, func() bool { return sample.calls[len(sample.calls)-1].isCompleted() })
	return sample
}

// getLatency returns a quantile of the writes' latency, in which a failed write counts as an hour.
func (s streamSample) getLatency(quantile float64) time.Duration {
	var latencies []time.Duration
	for _, c := range s.calls {
		latency := time.Hour
		if c.hasSucceeded() {
			latency = c.completedAt - c.invokedAt
		}
		latencies = append(latencies, latency)
	}
	slices.Sort(latencies)
	return latencies[int(math.Ceil(quantile*float64(len(latencies))))-1]
}

func (s streamSample) getLeaderCopies() float64 {
	return float64(s.leaderBytes) / float64(len(s.calls)*streamValueBytes)
}

// listNamedReplicas returns the replicas that the scopes' degrades have named after the first offset events.
func (s *streamScenario) listNamedReplicas(offset int) (names []string) {
	for _, event := range s.getScopeEvents()[offset:] {
		if event.Degraded {
			names = append(names, event.Replica)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (s *streamScenario) getScopeEvents() []api.ScopeEvent {
	return s.getLeaderStatus().Events
}

func (s *streamScenario) delayNode(target *node) (heal func()) {
	side := newNodeSet(target)
	return s.network.addFault(&linkFault{matches: matchBothWays(side, ^side), delay: 50 * time.Millisecond})
}

// replicaFaults start a fault of one node, and return the function that ends it.
var replicaFaults = map[string]func(s *streamScenario, target *node) (heal func()){
	"kill": func(_ *streamScenario, target *node) func() {
		target.kill()
		return target.start
	},
	"pause": func(_ *streamScenario, target *node) func() {
		target.process.setAllPaused(true)
		return func() { target.process.setAllPaused(false) }
	},
	"slow_link": (*streamScenario).delayNode,
	"stalled_disk": func(_ *streamScenario, target *node) func() {
		target.setStalled(true, host.QueueLog)
		return func() { target.setStalled(false, host.QueueLog) }
	},
	"capped_inbound": func(s *streamScenario, target *node) func() {
		return s.network.limitBandwidth(target, streamRate/3)
	},
	"capped_outbound": func(s *streamScenario, target *node) func() {
		return s.network.limitUplink(target, streamRate/3)
	},
	"cut_from_peers": func(s *streamScenario, target *node) func() {
		return s.dropMessages(matchOneWay(newNodeSet(target), ^newNodeSet(s.findLeader(), s.findNode("w1"))))
	},
	"flapping": func(s *streamScenario, target *node) func() {
		for i := range 3 {
			s.schedule(time.Duration(i)*400*time.Millisecond, func() {
				s.schedule(150*time.Millisecond, s.delayNode(target))
			})
		}
		return func() {}
	},
}

// waitForShard runs until a write is on its way to the named node, the worst time for that to fail.
func (s *streamScenario) waitForShard(name string) {
	isDue := false
	stop := s.network.addFault(&linkFault{matches: func(m *message) bool {
		isDue = isDue || (m.sender.node.name == "a1" && m.receiver.name == name && len(m.payload) > streamValueBytes/3)
		return false
	}})
	s.requireCondition(func() bool { return isDue })
	stop()
}

// measureFault returns a period without the fault, its first second, and the second after its end.
func (s *streamScenario) measureFault(fault, name string) (healthy, faulty, recovering streamSample) {
	healthy = s.measure(200 * time.Millisecond)
	s.faultyNames = []string{name}
	s.waitForShard(name)
	heal := replicaFaults[fault](s, s.findNode(name))
	faulty = s.measure(time.Second)
	heal()
	return healthy, faulty, s.measure(time.Second)
}

func forEachRelayedFanOut(t *testing.T, test func(t *testing.T, mode replication.FanOut)) {
	for _, mode := range relayedFanOuts {
		t.Run(mode.String(), func(t *testing.T) { test(t, mode) })
	}
}

func TestLeaderBytesDoNotGrowWithTheReplicas(t *testing.T) {
	forEachRelayedFanOut(t, func(t *testing.T, mode replication.FanOut) {
		for _, members := range []topology{threeByThree, {3, 10, true}} {
			t.Run(members.String(), func(t *testing.T) {
				s := newStreamScenario(t, members, mode, nearRoundTrip)
				require.Less(t, s.measure(200*time.Millisecond).getLeaderCopies(), getMaxCopies(mode))
			})
		}
	})
}

// getMaxCopies allows for headers and heartbeats, which streamScale does not divide.
func getMaxCopies(mode replication.FanOut) float64 {
	if mode == replication.FanOutRotate {
		return 1.4
	}
	return 1.9
}

func TestFaultyRelayCostsTheOtherReplicasLittle(t *testing.T) {
	forEachRelayedFanOut(t, func(t *testing.T, mode replication.FanOut) {
		maxDelay := 12 * time.Millisecond
		if mode == replication.FanOutStripe {
			maxDelay = streamWriteInterval * 3 / 2 // Lags are sampled at each write, and a repair would take three.
		}
		for fault := range replicaFaults {
			t.Run(fault, func(t *testing.T) {
				s := newStreamScenario(t, threeByThree, mode, nearRoundTrip)
				healthy, faulty, recovering := s.measureFault(fault, "c3")
				for _, sample := range []streamSample{faulty, recovering} {
					require.Less(t, sample.maxLag, healthy.maxLag+maxDelay)
					// Until a peer takes over, the leader fills the link of a capped replica.
					require.Less(t, sample.getLeaderCopies(), getMaxCopies(mode)+1.0/3)
				}
				require.Zero(t, s.eventCounts["relays_bypassed"])
				require.Subset(t, s.faultyNames, s.listNamedReplicas(0))
				if fault != "capped_inbound" { // Its frames are late by every route.
					require.LessOrEqual(t, s.eventCounts["relay_repaired"], 20)
				}
			})
		}
	})
}

func TestRepairOutlastsSixRelaysThatFailAtOnce(t *testing.T) {
	forEachRelayedFanOut(t, func(t *testing.T, mode replication.FanOut) {
		forEachSeed(t, func(t *testing.T) {
			s := newStreamScenario(t, topology{3, 5, true}, mode, nearRoundTrip)
			s.faultyNames = []string{"b1", "b2", "b3", "c1", "c2", "c3"}
			s.waitForShard("b1")
			s.killNodes(strings.Join(s.faultyNames, ","))
			require.Less(t, s.measure(300*time.Millisecond).maxLag, 40*time.Millisecond)
			require.Zero(t, s.eventCounts["replication_gap"])
		}, 19, 34)
	})
}

func TestRepairCostsTheLeaderOneCopy(t *testing.T) {
	s := newStreamScenario(t, topology{3, 5, true}, replication.FanOutRotate, nearRoundTrip)
	s.waitForShard("b1")
	s.killNodes("b1")
	require.Less(t, s.measure(40*time.Millisecond).getLeaderCopies(), getMaxCopies(replication.FanOutRotate))
	require.Positive(t, s.eventCounts["relay_repaired"])
}

func TestSlowReplicaIsNotTriedAsARelayAgain(t *testing.T) {
	s := newStreamScenario(t, threeByThree, replication.FanOutRotate, nearRoundTrip)
	s.delayNode(s.findNode("c3"))
	s.runFor(300 * time.Millisecond)
	repairCount := s.eventCounts["relay_repaired"]
	s.runFor(1500 * time.Millisecond)
	require.Equal(t, repairCount, s.eventCounts["relay_repaired"])
}

// It confirms within the timeout, so the monitor does not hold it.
func TestSlightlySlowReplicaIsNoRelay(t *testing.T) {
	s := newStreamScenario(t, threeByThree, replication.FanOutRotate, nearRoundTrip)
	slow, leader := newNodeSet(s.findNode("c3")), newNodeSet(s.findLeader())
	s.network.addFault(&linkFault{matches: matchBothWays(slow, ^slow), delay: 6 * time.Millisecond})
	s.runFor(300 * time.Millisecond)
	forwardedBytes := s.countReplicationBytes(slow, ^leader)
	s.runFor(1500 * time.Millisecond)
	require.Zero(t, *forwardedBytes)
}

func TestShardOfAnEndedEpochIsIgnored(t *testing.T) {
	s := newScenario(t, threeByThree, func(options *engine.Options) {
		options.Replication.FanOut = replication.FanOutRotate
	})
	isLate := matchPayload(host.ChannelReplication, "late value")
	release := s.network.addFault(&linkFault{matches: isLate, isBuffering: true})
	s.startCall("a1", newWrite("strict", newPut("bookings", "k", "late value")))
	s.runFor(2 * time.Millisecond)
	replica, isCut := s.findNode("c3"), matchBothWays(newNodeSet(s.findNode("a1")), ^api.NodeSet(0))
	s.dropMessages(func(m *message) bool { return !isLate(m) && isCut(m) })
	releaseNextEpoch := s.network.addFault(&linkFault{isBuffering: true, matches: func(m *message) bool {
		return !isLate(m) && m.receiver == replica && m.channel == host.ChannelReplication
	}})
	s.waitForLeader(2)
	s.commitWrite("majority", newPut("bookings", "k", "new value"))

	// The replica reads the shard and the frames that follow its index in one pass. The oracle compares the logs.
	replica.process.engineHost.setPaused(true)
	release()
	s.runFor(5 * time.Millisecond)
	releaseNextEpoch()
	s.runFor(5 * time.Millisecond)
	replica.process.engineHost.setPaused(false)
	s.runFor(20 * time.Millisecond)
	require.EqualValues(t, 2, replica.disk.log.getLast().Epoch)
}

// No later frame reveals the loss.
func TestLastFrameOutlastsItsRelays(t *testing.T) {
	forEachRelayedFanOut(t, func(t *testing.T, mode replication.FanOut) {
		s := newStreamScenario(t, threeByThree, mode, nearRoundTrip)
		s.interval = 0
		leader := newNodeSet(s.findLeader())
		// The pauses give each write another phase of the heartbeats.
		for range 4 {
			s.runFor(70 * time.Millisecond)
			heal := s.dropMessages(matchChannels(matchOneWay(^leader, ^leader), host.ChannelReplication))
			s.schedule(3*time.Millisecond, heal)
			write := s.startCall("a1", newWrite("ALL CLUSTER", newPut("bookings", "k", "v")))
			s.requireSuccess(write)
			require.Less(t, write.completedAt-write.invokedAt, 20*time.Millisecond)
		}
	})
}

func TestReplicasThatReachOnlyTheLeaderGetEveryFrame(t *testing.T) {
	forEachRelayedFanOut(t, func(t *testing.T, mode replication.FanOut) {
		s := newStreamScenario(t, threeByThree, mode, nearRoundTrip)
		leader := newNodeSet(s.findLeader())
		s.dropMessages(matchChannels(matchOneWay(^leader, ^leader), host.ChannelReplication))
		s.runFor(time.Second)
		require.Less(t, s.measure(300*time.Millisecond).getLatency(1), 20*time.Millisecond)
	})
}

// The relay receives and confirms promptly, so only its recipients can tell.
func TestSlowForwardingSetsNoReplicaBack(t *testing.T) {
	forEachRelayedFanOut(t, func(t *testing.T, mode replication.FanOut) {
		s := newStreamScenario(t, threeByThree, mode, nearRoundTrip)
		matches := matchOneWay(newNodeSet(s.getNodes("b1,c1,a2")...), newNodeSet(s.getNodes("b2,b3,c2")...))
		matches = matchChannels(matches, host.ChannelReplication)
		s.network.addFault(&linkFault{matches: matches, delay: 80 * time.Millisecond})
		s.runFor(500 * time.Millisecond)
		require.Less(t, s.measure(2*time.Second).getLatency(0.9), 10*time.Millisecond)
		require.Zero(t, s.eventCounts["source_changed"])
	})
}

func TestNoFrameIsForwardedBetweenDistantGroups(t *testing.T) {
	forEachRelayedFanOut(t, func(t *testing.T, mode replication.FanOut) {
		// Without the distant round that confirms the epoch, the latency shows the route of the frames.
		trustClocks := func(config *clusterConfig) { config.control.TrustClocks = true }
		s := newStreamScenario(t, threeByThree, mode, distantRoundTrip, trustClocks)
		s.scope = "group_strict"
		s.runFor(500 * time.Millisecond)
		sample := s.measure(300 * time.Millisecond)
		require.Zero(t, sample.crossingBytes)
		require.Less(t, sample.getLatency(1), distantRoundTrip/4)
		require.Less(t, sample.getLeaderCopies(), 3*getMaxCopies(mode))
	})
}

func TestDefaultFanOutFollowsTheLeadersLink(t *testing.T) {
	s := newStreamScenario(t, threeByThree, replication.FanOutAuto, nearRoundTrip)
	healthy := s.measure(300 * time.Millisecond)
	require.Greater(t, healthy.getLeaderCopies(), 8.0)

	s.network.limitUplink(s.findLeader(), 5*streamRate)
	require.Less(t, s.measure(500*time.Millisecond).getLatency(1), 100*time.Millisecond)
	require.Less(t, s.measure(300*time.Millisecond).getLeaderCopies(), getMaxCopies(replication.FanOutStripe))

	s.interval = 20 * streamWriteInterval
	s.runFor(time.Second)
	require.Greater(t, s.measure(300*time.Millisecond).getLeaderCopies(), 8.0)
	s.interval = streamWriteInterval
	require.Less(t, s.measure(500*time.Millisecond).getLatency(1), 100*time.Millisecond)
	require.Equal(t, 3, s.eventCounts["fan_out_changed"])
}

func TestDefaultFanOutRotatesIfStripesDoNotFit(t *testing.T) {
	s := newStreamScenario(t, threeByThree, replication.FanOutAuto, distantRoundTrip)
	s.network.limitUplink(s.findLeader(), 4.5*streamRate)
	s.runFor(2 * time.Second)
	sample := s.measure(300 * time.Millisecond)
	require.Less(t, sample.getLatency(1), distantRoundTrip+10*time.Millisecond)
	require.Equal(t, 2, s.eventCounts["fan_out_changed"])
}

func TestNewLeaderKeepsUsingRelays(t *testing.T) {
	s := newStreamScenario(t, threeByThree, replication.FanOutAuto, nearRoundTrip)
	s.network.limitUplink(s.findLeader(), 5*streamRate)
	s.runFor(500 * time.Millisecond)
	s.interval = 0
	s.killNodes("a1")
	leader := s.findNode(s.waitForLeader(2))
	sentBytes := s.countReplicationBytes(newNodeSet(leader), ^api.NodeSet(0))
	s.runFor(100 * time.Millisecond)
	s.commitWrite("majority", newPut("bookings", "k", strings.Repeat("v", 10*streamValueBytes)))
	require.Less(t, *sentBytes, 2*10*streamValueBytes)
}

func TestOneSlowReplicaDoesNotChangeTheDefaultFanOut(t *testing.T) {
	for _, fault := range []string{"slow_link", "capped_inbound", "pause"} {
		t.Run(fault, func(t *testing.T) {
			s := newStreamScenario(t, threeByThree, replication.FanOutAuto, nearRoundTrip)
			s.measureFault(fault, "a2")
			require.Zero(t, s.eventCounts["fan_out_changed"])
		})
	}
}

// The backlog exceeds the leader's memory, and no replica is ahead of another.
func TestBacklogOfAllReplicasIsRelayed(t *testing.T) {
	forEachRelayedFanOut(t, func(t *testing.T, mode replication.FanOut) {
		s := newStreamScenario(t, threeByThree, mode, nearRoundTrip)
		s.scope = "majority"
		leader := newNodeSet(s.findLeader())
		s.network.limitUplink(s.findLeader(), 4*streamRate)
		isReplication := matchChannels(matchOneWay(^leader, leader), host.ChannelReplication)
		heal := s.network.addFault(&linkFault{matches: isReplication, isBuffering: true})
		s.runFor(1200 * time.Millisecond)
		heal()
		// Over 42 seeds, recovery has taken up to 2.3 s.
		for end := s.now + 4*time.Second; s.now < end && s.measure(100*time.Millisecond).maxLag > 10*time.Millisecond; {
			s.runFor(100 * time.Millisecond)
		}
		require.Positive(t, s.eventCounts["catch_up_from_disk"])
		require.Less(t, s.measure(100*time.Millisecond).maxLag, 20*time.Millisecond)
	})
}

func TestLeaderSendsNoBacklogToAReplicaThatItRedirects(t *testing.T) {
	s := newStreamScenario(t, threeByThree, replication.FanOutAuto, nearRoundTrip)
	heal := replicaFaults["pause"](s, s.findNode("c3"))
	s.runFor(time.Second)
	heal()
	sentBytes := s.countReplicationBytes(newNodeSet(s.findLeader()), newNodeSet(s.findNode("c3")))
	s.requireCondition(func() bool { return s.eventCounts["source_changed"] > 0 })
	require.Less(t, *sentBytes, streamValueBytes)
}

func TestLeaderStopsSendingIntoALinkThatLosesEverything(t *testing.T) {
	s := newStreamScenario(t, twoNodes, replication.FanOutAuto, nearRoundTrip)
	s.scope = "async"
	s.interval = 20 * time.Millisecond
	s.confineLog("a1")
	s.runFor(500 * time.Millisecond)
	require.Less(t, s.measure(time.Second).getLeaderCopies(), 0.2)
}

// The replicas' links have no room to feed all three.
func TestReturningGroupCatchesUpWithoutTheLeader(t *testing.T) {
	s := newStreamScenario(t, threeByThree, replication.FanOutStripe, nearRoundTrip)
	for _, n := range s.nodes {
		s.network.limitUplink(n, 4*streamRate)
	}
	heal := s.isolateNodes("c1,c2,c3")
	s.runFor(time.Second)
	heal()
	require.Less(t, s.measure(time.Second).getLeaderCopies(), getMaxCopies(replication.FanOutStripe))
	require.Less(t, s.measure(100*time.Millisecond).maxLag, 10*time.Millisecond)
}
