package sim

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/engine/replication"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const longLinkDelay = 15 * time.Millisecond

func TestSeedsWithReadReplicasPass(t *testing.T) {
	summary := RunSeeds(SeedRange{First: firstReadReplicaSeed, Count: 40, WorkerCount: runtime.GOMAXPROCS(0)})
	requireCheckedSeeds(t, &summary)
	for _, name := range []string{"read_replica_stored_frame", "member_promoted", "member_demoted"} {
		assert.Contains(t, summary.Events, name)
	}
}

// newReadReplicaConfig has count read replicas in a distant group.
func newReadReplicaConfig(members topology, count int, configure ...func(*engine.Options)) clusterConfig {
	config := newScenarioConfig(members, configure...)
	config.groupDelay = longLinkDelay
	config.readReplicaGroups = slices.Repeat([]string{readReplicaGroup}, count)
	return config
}

// groupFeedScenario writes at writeRate, and counts the bytes of the log and of checkpoints that enter one group.
type groupFeedScenario struct {
	*scenario
	group                     string
	enteredBytes, storedBytes int
}

func newGroupFeedScenario(t *testing.T, members topology, readReplicaCount int, group string) *groupFeedScenario {
	s := &groupFeedScenario{group: group}
	s.scenario = startScenario(t, newReadReplicaConfig(members, readReplicaCount, func(options *engine.Options) {
		options.Replication.TailBytes /= byteScale
		options.Replication.WindowBytes /= byteScale
		options.Replication.RetainBytes = retainedBytes
		options.Rebuild.ChunkBytes = (256 << 10) / byteScale
	}))
	s.network.addFault(&linkFault{matches: func(m *message) bool {
		isData := m.channel == host.ChannelReplication || m.channel == host.ChannelRebuild
		if isData && m.receiver.group == group && m.receiver.isRunning() {
			s.storedBytes += len(m.payload)
			if m.sender.node.group != group {
				s.enteredBytes += len(m.payload)
			}
		}
		return false
	}})
	isStopped, writeCount, value := false, 0, strings.Repeat("v", valueBytes)
	t.Cleanup(func() { isStopped = true })
	var writeNext func()
	writeNext = func() {
		if !isStopped {
			writeCount++
			s.startCall("a1", newWrite("majority", newPut("bookings", fmt.Sprint(writeCount), value)))
			s.schedule(writeInterval, writeNext)
		}
	}
	writeNext()
	s.runFor(time.Second)
	return s
}

// listLagging returns the members of the group that are not streaming, or lack over 300 ms of the log.
func (s *groupFeedScenario) listLagging() (names []string) {
	for _, status := range s.getLeaderStatus().Replicas {
		if s.findNode(status.Name).group == s.group && (status.State != "streaming" || status.LagMillis > 300) {
			names = append(names, status.Name)
		}
	}
	return names
}

// measureCopies returns how many of the group's copies have crossed the long link while run did.
func (s *groupFeedScenario) measureCopies(run func()) float64 {
	s.enteredBytes, s.storedBytes = 0, 0
	run()
	nodeCount := len(s.listMembers(func(n *node) bool { return n.group == s.group }))
	copyCount := float64(nodeCount*s.enteredBytes) / float64(s.storedBytes)
	s.t.Logf("%.2f of %d copies have crossed the link, by %v", copyCount, nodeCount, s.now)
	return copyCount
}

func (s *groupFeedScenario) waitForGroup() {
	s.runFor(200 * time.Millisecond)
	require.True(s.t, s.waitUntil(20*time.Second, func() bool { return len(s.listLagging()) == 0 }), s.listLagging())
}

// findRoot returns the read replica whose source is a voter.
func (s *groupFeedScenario) findRoot() *node {
	for _, status := range s.getLeaderStatus().Replicas {
		if status.ReadReplica && s.findNode(status.Source).isVotingReplica() {
			return s.findNode(status.Name)
		}
	}
	require.FailNow(s.t, "no voter feeds a read replica")
	return nil
}

func TestReadReplicasOfAGroupShareOneFeedFromAPeer(t *testing.T) {
	s := newGroupFeedScenario(t, threeNodes, 9, readReplicaGroup)
	leaderBytes := 0
	s.network.addFault(&linkFault{matches: func(m *message) bool {
		if m.sender.node.name == "a1" && m.receiver.isReadReplica() && m.channel == host.ChannelReplication {
			leaderBytes += len(m.payload)
		}
		return false
	}})
	changeCount := s.eventCounts["source_changed"]
	require.Less(t, s.measureCopies(func() { s.runFor(3 * time.Second) }), 1.1)
	require.Less(t, 20*leaderBytes, s.enteredBytes)
	require.Equal(t, changeCount, s.eventCounts["source_changed"])
	require.Empty(t, s.listLagging())
}

func TestReturningGroupFetchesOneCopy(t *testing.T) {
	groups := map[string]struct {
		members topology
		count   int
		names   string
	}{"c": {threeByThree, 0, "c1,c2,c3"}, readReplicaGroup: {threeNodes, 5, "r1,r2,r3,r4,r5"}}
	for group, members := range groups {
		for absence, needsRebuild := range map[time.Duration]bool{6 * time.Second: false, 14 * time.Second: true} {
			t.Run(fmt.Sprintf("%s/rebuild=%t", group, needsRebuild), func(t *testing.T) {
				s := newGroupFeedScenario(t, members.members, members.count, group)
				s.killNodes(members.names)
				s.runFor(absence)
				s.startNodes(members.names)
				// Each voter has its own live stream once it has caught up.
				require.Less(t, s.measureCopies(s.waitForGroup), 1.5)
				require.Equal(t, needsRebuild, s.eventCounts["rebuild_finished"] > 0)
				require.LessOrEqual(t, s.eventCounts["rebuild_finished"], len(s.getNodes(members.names)))
			})
		}
	}
}

func TestFaultOfTheRootDelaysOnlyThatReadReplica(t *testing.T) {
	faults := map[string]func(s *groupFeedScenario, root *node){
		"pause":        func(_ *groupFeedScenario, root *node) { root.process.setAllPaused(true) },
		"stalled_disk": func(_ *groupFeedScenario, root *node) { root.setStalled(true, allQueues...) },
		"slow_link":    func(s *groupFeedScenario, root *node) { s.network.limitBandwidth(root, writeRate/2) },
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			s := newGroupFeedScenario(t, threeNodes, 5, readReplicaGroup)
			root := s.findRoot()
			inject(s, root)
			s.runFor(8 * time.Second)
			require.Less(t, s.measureCopies(func() {
				for range 30 {
					s.runFor(100 * time.Millisecond)
					require.Equal(t, []string{root.name}, s.listLagging())
				}
			}), 2.0)
			require.Equal(t, "ALL CLUSTER", s.commitWrite("strict", newPut("bookings", "k", "v")).Rule)
		})
	}
}

// The commit index passes an aborted write, and stops at a waiting one that precedes the abort record.
func TestReadReplicaDoesNotApplyAWriteWhoseAbortRecordHasNotCommitted(t *testing.T) {
	config := newReadReplicaConfig(threeNodes, 2)
	config.groupDelay = 0
	s := startScenario(t, config)
	s.killNodes("a3")
	aborted := s.startCall("a1", newWrite("ALL CLUSTER ABORT ON (timeout=20ms)", newPut("bookings", "aborted", "v")))
	s.runFor(10 * time.Millisecond)
	s.startCall("a1", newWrite("ALL CLUSTER ABORT ON (timeout=1s)", newPut("bookings", "waiting", "v")))
	s.requireError(api.CodeAborted, aborted)
	write := s.oracle.writeList[0]
	s.requireCondition(func() bool { return write.holders.Contains(s.findNode("r2").index) })
	require.False(t, s.oracle.writeList[1].holders.Contains(s.findNode("r2").index))
	s.runFor(time.Second)
	require.False(t, write.isEffective())
}

func TestReadReplicaServesItsReadsWithoutTheLongLink(t *testing.T) {
	s := startScenario(t, newReadReplicaConfig(threeNodes, 2))
	position := s.commitWrite("majority", newPut("bookings", "k", "v")).Position
	// The last write of an idle log arrives after one delay, and not with a later probe.
	s.runFor(longLinkDelay + 15*time.Millisecond)
	after, stale := newGet("bookings", "k"), newGet("bookings", "k")
	after.Consistency, after.Position = api.After, position
	stale.Consistency, stale.MaxStaleness = api.Stale, time.Second
	for _, read := range []api.Request{after, stale, stale} {
		for _, name := range []string{"r1", "r2"} {
			startedAt := s.now
			require.Equal(t, "v", string(s.requireSuccess(s.startCall(name, read)).Value))
			require.Less(t, s.now-startedAt, longLinkDelay)
		}
	}
	// The root falls back to its distant source, and returns to its neighbor.
	root, neighbor := "r1", "r2"
	if s.getLeaderStatus().Replicas[3].Source == neighbor {
		root, neighbor = neighbor, root
	}
	heal := s.isolateNodes(neighbor)
	s.requireSuccess(s.startCall(root, stale))
	heal()
	s.runFor(2 * time.Second)
	startedAt := s.now
	s.requireSuccess(s.startCall(root, stale))
	require.Less(t, s.now-startedAt, longLinkDelay)

	s.isolateNodes("r1,r2")
	s.runFor(2 * time.Second)
	unproven := s.startCall("r1", stale)
	s.runFor(time.Second)
	require.False(t, unproven.hasSucceeded())
}

func (s *scenario) changeRole(name string, role metadata.Role) {
	s.t.Helper()
	target, command := s.findNode(name), metadata.Command{PromoteMember: name}
	if role == metadata.RoleReadReplica {
		command = metadata.Command{DemoteMember: name}
		target.isRemovalRequested, target.isDemotionRequested = true, true
	}
	s.proposeOn(s.findLeader(), command, func(err error) { assert.NoError(s.t, err) })
	s.requireCondition(func() bool { return target.getMember() != nil && target.getMember().Role == role })
}

func TestChangesOfRoleCopyNoStore(t *testing.T) {
	forEachSeed(t, func(t *testing.T) {
		s := newGroupFeedScenario(t, topology{1, 4, false}, 2, readReplicaGroup)
		s.runFor(11 * time.Second) // The logs no longer start at index 1.
		for _, name := range []string{"r1", "r2"} {
			s.changeRole(name, metadata.RoleReplica)
			s.requireCondition(s.isRecovered)
		}
		for _, name := range []string{"a2", "r1"} {
			s.changeRole(name, metadata.RoleReadReplica)
			s.requireCondition(s.isRecovered)
		}
		require.Equal(t, "a1,a3,a4,r2", s.state.FormatNodes(s.state.GetVoters()))
		require.Equal(t, 4, s.commitWrite("ALL CLUSTER", newPut("bookings", "k", "v")).ConfirmedBy.Count())
		require.Zero(t, s.eventCounts["rebuild_checkpoint_created"])
	})
}

// The read replicas that pin their logs for r1 cannot feed it once it votes.
func TestPromotionDuringARebuildDoesNotWaitForUnusablePins(t *testing.T) {
	s := newGroupFeedScenario(t, threeNodes, 3, readReplicaGroup)
	s.killNodes("r1")
	s.runFor(14 * time.Second)
	s.network.limitBandwidth(s.findNode("r1"), 1.1*writeRate)
	s.startNodes("r1")
	require.True(t, s.waitUntil(time.Minute, func() bool { return s.eventCounts["rebuild_finished"] == 1 }))
	s.changeRole("r1", metadata.RoleReplica)
	s.network.limitBandwidth(s.findNode("r1"), 20*writeRate)
	s.requireCondition(s.isRecovered)
}

// A shard belongs to no session, so one that was sent to the voter can reach its successor.
func TestDemotedNodeIgnoresRelayedFrames(t *testing.T) {
	s := newScenario(t, topology{1, 5, false}, func(options *engine.Options) {
		options.Replication.FanOut = replication.FanOutStripe
	})
	side := newNodeSet(s.findNode("a5"))
	for _, n := range s.nodes {
		n.setStalled(true, host.QueueApply)
	}
	release := s.network.addFault(&linkFault{
		matches: matchChannels(matchOneWay(^side, side), host.ChannelReplication), isBuffering: true,
	})
	s.commitWrite("majority", newPut("bookings", "k", "v"))
	s.changeRole("a5", metadata.RoleReadReplica)
	s.requireCondition(func() bool { return s.findNode("a5").isRunning() && s.findNode("a5").process.view.IsReadReplica() })
	s.runFor(100 * time.Millisecond)
	release()
	s.runFor(100 * time.Millisecond)
}

func TestHeartbeatSizeDoesNotGrowWithTheMembers(t *testing.T) {
	const kindOffset, kindHeartbeat = 1, 3
	s := startScenario(t, newReadReplicaConfig(topology{3, 10, false}, 10))
	maxBytes := 0
	s.network.addFault(&linkFault{matches: func(m *message) bool {
		if m.channel == host.ChannelControl && m.payload[kindOffset] == kindHeartbeat {
			maxBytes = max(maxBytes, len(m.payload))
		}
		return false
	}})
	s.runFor(time.Second)
	require.Positive(t, maxBytes)
	require.Less(t, maxBytes, 200, "the stamps of 40 members alone have 360 bytes")
}

// The copy outlasts the log's retention, and the peers that wait for it cannot keep the log that follows it.
func TestWaitingPeersDoNotHoldTheLogForTheRoot(t *testing.T) {
	s := newGroupFeedScenario(t, threeNodes, 4, readReplicaGroup)
	const names = "r1,r2,r3,r4"
	s.killNodes(names)
	s.runFor(16 * time.Second)
	for _, n := range s.getNodes(names) {
		s.network.limitBandwidth(n, 1.1*writeRate)
	}
	s.startNodes(names)
	require.True(t, s.waitUntil(time.Minute, func() bool { return s.eventCounts["rebuild_finished"] == 1 }))
	for _, n := range s.getNodes(names) {
		s.network.limitBandwidth(n, 30*writeRate)
	}
	s.waitForGroup()
	require.Equal(t, 4, s.eventCounts["rebuild_checkpoint_created"])
}
