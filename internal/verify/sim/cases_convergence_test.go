package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/host"
)

// These cases share one check, requireConvergence: on links with little spare bandwidth, after all faults have ended
// and with the load still running, every replica catches up, every fence lifts and writes succeed.

const (
	// A relay forwards a whole frame before the next, so these cases divide writeRate into smaller ones.
	loadInterval, loadValueBytes = writeInterval / 2, valueBytes / 2

	convergenceTimeout = 30 * time.Second
	// convergedDuration exceeds a cycle of refusals and admissions.
	convergedDuration = 4 * time.Second
	// maxConvergedLatency allows for two frames, each of which takes a relay 30 ms to forward, and their queues.
	maxConvergedLatency = 500 * time.Millisecond
)

// loadScenario writes at writeRate through gateway, under each of scopes in turn.
type loadScenario struct {
	*scenario
	gateway   string
	scopes    []string
	value     string
	isStopped bool
	calls     []*call
}

func newLoadConfig(members topology) clusterConfig {
	return newScenarioConfig(members, func(options *engine.Options) {
		options.Replication.TailBytes /= byteScale
		options.Replication.WindowBytes /= byteScale
		options.Replication.MinRelayedRate /= byteScale
		options.MaxBatchBytes /= byteScale
	})
}

func startLoadScenario(t *testing.T, config clusterConfig, gateway string, scopes ...string) *loadScenario {
	s := &loadScenario{
		scenario: startScenario(t, config), gateway: gateway, scopes: scopes, value: strings.Repeat("v", loadValueBytes),
	}
	s.network.coalescesMessages = true
	s.output = nil // The values would take most of the time and memory.
	t.Cleanup(func() { s.isStopped = true })
	s.writeNext()
	return s
}

func (s *loadScenario) writeNext() {
	if s.isStopped {
		return
	}
	count := len(s.calls)
	if s.findNode(s.gateway).hasGateway() {
		write := newWrite(s.scopes[count%len(s.scopes)], newPut("bookings", fmt.Sprint(count%1000), s.value))
		s.calls = append(s.calls, s.startCall(s.gateway, write))
	}
	s.schedule(loadInterval, s.writeNext)
}

// limitLinks limits each direction of the links of nodes to linkFactor times writeRate.
func (s *loadScenario) limitLinks(nodes []*node, linkFactor float64) {
	for _, n := range nodes {
		s.network.limitUplink(n, linkFactor*writeRate)
		s.network.limitBandwidth(n, linkFactor*writeRate)
	}
}

func (s *loadScenario) listReplicas() []*node {
	return s.listMembers(func(n *node) bool { return n.isDataNode() && n != s.findLeader() })
}

func (s *loadScenario) stallLogs(names string, duration time.Duration) {
	for _, n := range s.getNodes(names) {
		n.setStalled(true, host.QueueLog)
		s.schedule(duration, func() { n.setStalled(false, host.QueueLog) })
	}
}

func (s *loadScenario) pauseNodes(names string, duration time.Duration) {
	for _, n := range s.getNodes(names) {
		n.process.setAllPaused(true)
		s.schedule(duration, func() { n.process.setAllPaused(false) })
	}
}

// findDivergence describes what keeps the cluster from having converged, or returns "". It examines calls.
func (s *loadScenario) findDivergence(calls []*call) string {
	if s.findLeader() == nil || len(s.state.Fences) > 0 {
		return fmt.Sprintf("leader %v, %d fences", s.findLeader(), len(s.state.Fences))
	}
	leaderStatus := s.findLeader().process.engine.GetLeaderStatus()
	if leaderStatus == nil {
		return "the leader has not started its epoch"
	}
	var causes []string
	for _, status := range leaderStatus.Replicas {
		if status.State != "streaming" && status.State != "leader" {
			causes = append(causes, fmt.Sprintf("%s is %s: %s", status.Name, status.State, status.Detail))
		}
	}
	isFailed := func(c *call) bool {
		return !c.hasSucceeded() && (c.isCompleted() || s.now-c.invokedAt > maxConvergedLatency) ||
			c.completedAt-c.invokedAt > maxConvergedLatency
	}
	if index := slices.IndexFunc(calls, isFailed); index >= 0 {
		causes = append(causes, fmt.Sprintf("write %d is late or has failed: %v",
			calls[index].number, calls[index].Response.Error))
	}
	return strings.Join(causes, "\n")
}

// requireConvergence requires a period of convergedDuration without divergence that starts within convergenceTimeout.
func (s *loadScenario) requireConvergence() {
	s.t.Helper()
	startedAt, divergedAt := s.now, s.now
	for s.now-divergedAt < convergedDuration {
		s.runFor(100 * time.Millisecond)
		require.Nil(s.t, s.failure)
		recentCount := min(int(2*maxConvergedLatency/loadInterval), len(s.calls))
		if divergence := s.findDivergence(s.calls[len(s.calls)-recentCount:]); divergence != "" {
			divergedAt = s.now
			require.Less(s.t, s.now-startedAt, convergenceTimeout, divergence)
		}
	}
	s.t.Logf("converged after %v, with %d changes of source", divergedAt-startedAt, s.eventCounts["source_changed"])
}

func TestClusterConvergesAfterDirectedFaults(t *testing.T) {
	for name, test := range map[string]struct {
		members    topology
		scope      string
		linkFactor float64
		// runFaults returns when its last fault has ended.
		runFaults func(s *loadScenario)
	}{
		"disks_of_two_groups_stall": {threeByThree, "group_strict", 2.5, func(s *loadScenario) {
			s.stallLogs("b1,b2,b3,c1,c2,c3", 2*time.Second)
			s.runFor(2 * time.Second)
		}},
		"two_groups_pause": {threeByThree, "group_strict", 1.5, func(s *loadScenario) {
			s.confineAndHeal("b1,b2,b3,c1,c2,c3", 3*time.Second)
		}},
		"group_returns_while_one_peer_is_live": {threeByThree, "majority", 2.5, func(s *loadScenario) {
			s.pauseNodes("c1,c2,c3", 5*time.Second)
			s.runFor(4 * time.Second)
			s.stallLogs("a3,b1,b2,b3", 1700*time.Millisecond)
			s.runFor(1700 * time.Millisecond)
		}},
		"only_peer_has_a_slow_uplink": {threeNodes, "majority", 2, func(s *loadScenario) {
			s.network.limitUplink(s.findNode("a2"), 0.7*writeRate)
			s.pauseNodes("a3", 2*time.Second)
			s.runFor(2 * time.Second)
		}},
		"awaited_replica_pauses": {threeNodes, "all", 1.5, func(s *loadScenario) {
			s.pauseNodes("a3", 500*time.Millisecond)
			s.runFor(500 * time.Millisecond)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			forEachSeed(t, func(t *testing.T) {
				s := startLoadScenario(t, newLoadConfig(test.members), "a1", test.scope)
				s.limitLinks(s.listReplicas(), test.linkFactor)
				s.runFor(time.Second)
				test.runFaults(s)
				s.requireConvergence()
			})
		})
	}
}

// The user's budget for suspended writes ends at a lower lag than the one at which the monitor refuses writes.
func TestClusterConvergesAfterSuspendedWritesFillTheirBudget(t *testing.T) {
	config := newLoadConfig(threeNodes)
	config.engine.MaxOverlayBytes = 6 * int(writeRate)
	s := startLoadScenario(t, config, "a1", "all")
	s.limitLinks(s.listReplicas(), 1.5)
	s.runFor(time.Second)
	s.pauseNodes("a3", 500*time.Millisecond)
	s.requireConvergence()
	require.True(t, slices.ContainsFunc(s.calls, func(c *call) bool {
		return c.hasError(api.CodeRefused) && strings.Contains(c.Response.Error.Message, "memory budget")
	}))
}

// The lag of a distant replica is its round trip, which no source lowers. Each change of source adds to it.
func TestDistantReplicaKeepsItsSource(t *testing.T) {
	for _, members := range []topology{threeNodes, threeByThree} {
		for _, delay := range []time.Duration{550 * time.Millisecond, 700 * time.Millisecond} {
			t.Run(fmt.Sprint(members, delay), func(t *testing.T) {
				forEachSeed(t, func(t *testing.T) {
					s := startLoadScenario(t, newScenarioConfig(members, func(*engine.Options) {}), "a1", "all", "majority")
					s.value = "v"
					s.runFor(time.Second)
					replica := newNodeSet(s.findNode("a3"))
					s.network.addFault(&linkFault{matches: matchOneWay(replica, ^replica), delay: delay})
					s.runFor(10 * time.Second)
					changeCount, callCount := s.eventCounts["source_changed"], len(s.calls)
					s.runFor(15 * time.Second)
					s.isStopped = true
					s.runFor(2 * time.Second)
					require.Equal(t, changeCount, s.eventCounts["source_changed"])
					for _, write := range s.calls[callCount:] {
						require.True(t, write.hasSucceeded(), "write %d: %v", write.number, write.Response.Error)
					}
					require.LessOrEqual(t, changeCount, 2)
				})
			})
		}
	}
}

// The leader's link cannot feed every replica directly, and the backlog of a failover delays the relays' shards.
func TestBurstOnTheLeadersLinkBypassesNoRelay(t *testing.T) {
	s := startLoadScenario(t, newLoadConfig(threeByThree), "a1", "majority")
	s.limitLinks(s.listMembers((*node).isDataNode), 4)
	s.requireConvergence()
	s.startCall("a1", newWrite("majority", newPut("bookings", "large", strings.Repeat("v", int(writeRate)))))
	s.requireConvergence()
	require.Zero(t, s.eventCounts["relays_bypassed"])
}

// confineAndHeal drops the log that is sent to the named nodes for duration.
func (s *loadScenario) confineAndHeal(names string, duration time.Duration) {
	receivers := newNodeSet(s.getNodes(names)...)
	heal := s.dropMessages(matchChannels(matchOneWay(^receivers, receivers), host.ChannelReplication))
	s.runFor(duration)
	heal()
}

// startRandomFault starts a fault that ends after duration.
func (s *loadScenario) startRandomFault(duration time.Duration) {
	targets := s.listMembers(func(n *node) bool { return n.isDataNode() && n.isRunning() && s.random.drawBool(0.3) })
	if leader := s.findLeader(); leader != nil && leader.isRunning() && s.random.drawBool(0.3) {
		targets = []*node{leader}
	}
	kind := drawElement(s.random, "stall", "pause", "isolate", "restart")
	s.t.Logf("%v: %s %v for %v", s.now, kind, targets, duration)
	for _, n := range targets {
		switch kind {
		case "stall":
			n.setStalled(true, host.QueueLog)
		case "pause":
			n.process.setAllPaused(true)
		case "isolate":
			s.schedule(duration, s.isolateNodes(n.name))
		default:
			n.kill()
		}
		s.schedule(duration, n.heal)
	}
}

// All links are equal, so that any node can lead, but only through relays.
func TestClusterConvergesAfterRandomFaults(t *testing.T) {
	for _, test := range []struct {
		members    topology
		linkFactor float64
	}{{threeNodes, 2.5}, {threeByThree, 2.5}} {
		for _, scopes := range [][]string{{"majority"}, {"all"}, {"strict", "group_strict", "async", "all"}} {
			t.Run(fmt.Sprint(test.members, scopes), func(t *testing.T) {
				forEachSeed(t, func(t *testing.T) {
					s := startLoadScenario(t, newLoadConfig(test.members), "a2", scopes...)
					s.limitLinks(s.listMembers((*node).isDataNode), test.linkFactor)
					s.requireConvergence()
					const maxFaultDuration = 3 * time.Second
					for range 3 {
						s.startRandomFault(s.random.drawLogDuration(300*time.Millisecond, maxFaultDuration))
						s.runFor(s.random.drawDuration(0, time.Second))
					}
					s.runFor(maxFaultDuration)
					s.requireConvergence()
				}, 21)
			})
		}
	}
}

// saturateLeader leaves the leader's link too slow for any route, with the queueing delay of a full link.
func (s *loadScenario) saturateLeader() {
	leader := s.findLeader()
	s.network.limitUplink(leader, 0.8*writeRate)
	s.network.addFault(&linkFault{
		matches: matchOneWay(newNodeSet(leader), ^newNodeSet(leader)), delay: 50 * time.Millisecond,
	})
}

// Every idle link looks faster than the leader's, but a successor would stop all requests until it has the backlog.
func TestBurstOnEqualLinksStopsNoRequest(t *testing.T) {
	config := newLoadConfig(threeByThree)
	config.control.HandsOverWhenSlow = true
	s := startLoadScenario(t, config, "a1", "async")
	s.runFor(2 * time.Second)
	for _, n := range s.listMembers((*node).isDataNode) {
		s.network.limitUplink(n, writeRate/2)
	}
	s.saturateLeader()
	s.runFor(6 * time.Second)
	require.EqualValues(t, 1, s.state.Epoch)
	for _, write := range s.calls[:len(s.calls)-int(time.Second/loadInterval)] {
		require.True(t, write.hasSucceeded(), "write %d", write.number)
	}
}

func TestSwitchoverLeavesASaturatedLeader(t *testing.T) {
	forEachSeed(t, switchOverFromSaturatedLeader, 12, 21)
}

func switchOverFromSaturatedLeader(t *testing.T) {
	s := startLoadScenario(t, newLoadConfig(threeByThree), "a2", "async")
	s.saturateLeader()
	s.runFor(3 * time.Second)
	s.requireSuccess(s.startCall("b1", api.Request{Kind: api.KindSwitchover, Key: []byte("b1")}))
	require.Equal(t, "b1", s.waitForElection(2))
	s.requireConvergence()
}
