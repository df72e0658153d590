package sim

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/host"
)

// These cases model 4 MB/s of writes with a tenth of the bytes: rates, backlogs and limits are all divided by
// byteScale, so durations are those of the full size.
const (
	byteScale     = 10
	writeInterval = 20 * time.Millisecond
	valueBytes    = 8000
	writeRate     = valueBytes * float64(time.Second/writeInterval)
	retainedBytes = (36 << 20) / byteScale
	maxSlowdown   = 1.3
	caughtUpLag   = 100 * time.Millisecond
)

// catchUpScenario writes at writeRate, and counts what each node sends to the replica.
type catchUpScenario struct {
	*scenario
	replica       *node
	bytesBySender map[string]int
}

func newCatchUpScenario(t *testing.T, members topology, replica string, keyCount int) *catchUpScenario {
	s := &catchUpScenario{bytesBySender: map[string]int{}}
	s.scenario = newScenario(t, members, func(options *engine.Options) {
		options.Replication.TailBytes /= byteScale
		options.Replication.WindowBytes /= byteScale
		options.Replication.RetainBytes = retainedBytes
		options.Rebuild.ChunkBytes = (256 << 10) / byteScale
	})
	s.replica = s.findNode(replica)
	s.network.addFault(&linkFault{matches: func(m *message) bool {
		if m.receiver == s.replica && (m.channel == host.ChannelReplication || m.channel == host.ChannelRebuild) {
			s.bytesBySender[m.sender.node.name] += len(m.payload)
		}
		return false
	}})
	isStopped, writeCount, value := false, 0, strings.Repeat("v", valueBytes)
	t.Cleanup(func() { isStopped = true })
	var writeNext func()
	writeNext = func() {
		if isStopped {
			return
		}
		writeCount++
		if index := slices.IndexFunc(s.nodes, (*node).hasGateway); index >= 0 {
			s.startCall(s.nodes[index].name, newWrite("majority", newPut("bookings", fmt.Sprint(writeCount%keyCount), value)))
		}
		s.schedule(writeInterval, writeNext)
	}
	writeNext()
	s.runFor(time.Second)
	return s
}

func (s *catchUpScenario) getReplicaStatus() api.ReplicaStatus {
	for _, status := range s.getLeaderStatus().Replicas {
		if status.Name == s.replica.name {
			return status
		}
	}
	return api.ReplicaStatus{}
}

// measureCatchUp returns the time until the replica streams with a lag below caughtUpLag.
func (s *catchUpScenario) measureCatchUp(timeout time.Duration) time.Duration {
	start := s.now
	for s.failure == nil && s.now-start < timeout {
		s.runFor(5 * time.Millisecond)
		status := s.getReplicaStatus()
		if status.State == "streaming" && status.LagMillis < float64(caughtUpLag.Milliseconds()) {
			break
		}
	}
	return s.now - start
}

// requireCatchUp checks the time that a replica takes for the writes of absence, over a link of linkFactor times
// the write rate.
func (s *catchUpScenario) requireCatchUp(absence time.Duration, linkFactor float64) {
	s.t.Helper()
	ideal := time.Duration(float64(absence) / (linkFactor - 1))
	clear(s.bytesBySender)
	elapsed := s.measureCatchUp(3 * ideal)
	s.t.Logf("%v, %.2f times the backlog divided by the spare rate; %d changes of source; bytes %v",
		elapsed, elapsed.Seconds()/ideal.Seconds(), s.eventCounts["source_changed"], s.bytesBySender)
	require.LessOrEqual(s.t, elapsed.Seconds(), maxSlowdown*ideal.Seconds())
}

func TestCatchUpUsesTheSpareBandwidth(t *testing.T) {
	// Each outage returns the function that ends it.
	outages := map[string]func(s *catchUpScenario) func(){
		"partition": func(s *catchUpScenario) func() { return s.isolateNodes(s.replica.name) },
		"inbound_loss": func(s *catchUpScenario) func() {
			return s.dropMessages(matchOneWay(^api.NodeSet(0), newNodeSet(s.replica)))
		},
	}
	for name, startOutage := range outages {
		for _, linkFactor := range []float64{1.2, 1.5, 3} {
			for _, backlogMegabytes := range []int{1, 4, 12, 30, 48} {
				if name != "partition" && backlogMegabytes > 12 {
					continue
				}
				t.Run(fmt.Sprintf("%s/link=%v/backlog=%dMB", name, linkFactor, backlogMegabytes), func(t *testing.T) {
					// Every write of the outage has its own key, so a checkpoint is as large as the backlog.
					absence := time.Duration(backlogMegabytes) * time.Second / 4
					s := newCatchUpScenario(t, threeNodes, "a3", int(absence/writeInterval))
					s.network.limitBandwidth(s.replica, linkFactor*writeRate)
					endOutage := startOutage(s)
					s.runFor(absence)
					endOutage()
					s.requireCatchUp(absence, linkFactor)
					assert.Equal(t, backlogMegabytes == 48, s.eventCounts["rebuild_finished"] == 1)
					assert.LessOrEqual(t, s.eventCounts["source_changed"], 2)
					if backlogMegabytes >= 12 {
						assert.Less(t, 4*s.bytesBySender["a1"], s.bytesBySender["a2"], "bytes from the leader")
					}
				})
			}
		}
	}
}

// startBacklog leaves the replica absence behind, on a link of linkFactor times the write rate.
func (s *catchUpScenario) startBacklog(absence time.Duration, linkFactor float64) {
	heal := s.isolateNodes(s.replica.name)
	s.runFor(absence)
	s.network.limitBandwidth(s.replica, linkFactor*writeRate)
	heal()
}

func TestCatchUpStaysInTheGroupAndSurvivesItsSource(t *testing.T) {
	s := newCatchUpScenario(t, threeByThree, "c3", 10)
	s.startBacklog(3*time.Second, 2)
	clear(s.bytesBySender)
	start := s.now
	s.runFor(time.Second)
	require.Greater(t, s.bytesBySender["c1"], 4*s.bytesBySender["a1"])
	s.killNodes("c1")
	s.measureCatchUp(10 * time.Second)
	require.Less(t, s.now-start, 5*time.Second)
	require.Greater(t, s.bytesBySender["c2"], 4*s.bytesBySender["a1"])
}

func TestRestartedReplicaCatchesUpFromPeer(t *testing.T) {
	s := newCatchUpScenario(t, threeNodes, "a3", 10)
	s.killNodes("a3")
	s.runFor(5 * time.Second)
	s.network.limitBandwidth(s.replica, 1.5*writeRate)
	s.startNodes("a3")
	s.requireCondition(func() bool { return s.getReplicaStatus().State == "catching_up" })
	s.requireCatchUp(time.Duration(s.getReplicaStatus().LagMillis)*time.Millisecond, 1.5)
	require.Greater(t, s.bytesBySender["a2"], 10*s.bytesBySender["a1"])
}

// One frame takes longer than the first source timeout.
func TestCatchUpConvergesBehindLongMessages(t *testing.T) {
	s := newScenario(t, threeNodes)
	heal := s.isolateNodes("a3")
	for i := range 50 {
		s.commitWrite("majority", newPut("bookings", fmt.Sprint(i), strings.Repeat("v", 100_000)))
	}
	s.runFor(time.Second)
	s.network.limitBandwidth(s.findNode("a3"), 100_000)
	heal()
	lastIndex := s.findLeader().disk.log.getLast().Index
	hasCaughtUp := func() bool { return s.findNode("a3").disk.log.getLast().Index >= lastIndex }
	require.True(t, s.waitUntil(maxSlowdown*50*time.Second, hasCaughtUp))
	require.Equal(t, 1, s.eventCounts["source_timeout_raised"])
}

func TestCheckpointResumesAfterOutageOfItsTarget(t *testing.T) {
	s := newCatchUpScenario(t, topology{1, 5, false}, "a5", 1000)
	s.startBacklog(13*time.Second, 5)
	s.runFor(1500 * time.Millisecond)
	require.Equal(t, "rebuilding", s.getReplicaStatus().State)
	require.Regexp(t, `^copying a checkpoint.*: [1-9]\.\d of \d\.\d MB`, s.getReplicaStatus().Detail)
	heal := s.isolateNodes("a5")
	s.runFor(3 * time.Second)
	heal()
	require.Less(t, s.measureCatchUp(10*time.Second), 10*time.Second)
	require.Equal(t, 1, s.eventCounts["rebuild_checkpoint_created"])
}

func TestStatusHasTheTimeLeftOfARebuild(t *testing.T) {
	s := newCatchUpScenario(t, threeNodes, "a3", 1000)
	s.startBacklog(13*time.Second, 2)
	for _, state := range []string{"rebuilding", "catching_up"} {
		s.runFor(3 * time.Second)
		status, start := s.getReplicaStatus(), s.now
		require.Equal(t, state, status.State)
		match := regexp.MustCompile(`from a2.*, (\w+) left$`).FindStringSubmatch(status.Detail)
		require.NotNil(t, match, status.Detail)
		timeLeft, err := time.ParseDuration(match[1])
		require.NoError(t, err)
		require.True(t, s.waitUntil(time.Minute, func() bool { return s.getReplicaStatus().State != state }))
		require.InDelta(t, (s.now - start).Seconds(), timeLeft.Seconds(), 2, status.Detail)
	}
}

func TestCheckpointComesFromALaggingPeerBeforeTheLeader(t *testing.T) {
	s := newCatchUpScenario(t, topology{1, 5, false}, "a5", 1000)
	heal := s.isolateNodes("a5")
	s.runFor(13 * time.Second)
	for _, name := range []string{"a2", "a3", "a4"} {
		s.findNode(name).setStalled(true, host.QueueLog)
	}
	s.runFor(time.Second)
	heal()
	require.True(t, s.waitUntil(5*time.Second, func() bool { return s.getReplicaStatus().State == "rebuilding" }))
	require.Regexp(t, "^copying a checkpoint from a[234]", s.getReplicaStatus().Detail)
}

func TestRebuildEndsAfterItsSourceRunsOutOfSpace(t *testing.T) {
	s := newCatchUpScenario(t, topology{1, 5, false}, "a5", 1000)
	s.startBacklog(13*time.Second, 5)
	s.runFor(1500 * time.Millisecond)
	source := s.findNode(regexp.MustCompile(`from (\w+)`).FindStringSubmatch(s.getReplicaStatus().Detail)[1])
	source.setDiskFull(true)
	require.True(t, s.waitUntil(time.Second, func() bool { return s.eventCounts["rebuild_released_for_space"] == 1 }))
	source.setDiskFull(false)
	require.Less(t, s.measureCatchUp(20*time.Second), 20*time.Second)
	require.Equal(t, 1, s.eventCounts["rebuild_finished"])
}

func TestStatusNamesTheCauseOfLag(t *testing.T) {
	for expected, inject := range map[string]func(s *catchUpScenario){
		"^catching up from a2: lag": func(s *catchUpScenario) { s.startBacklog(3*time.Second, 1.2) },
		`^its link from SOURCE is slower than the write rate: .* 0\.[12]\d MB/s of 0\.4\d MB/s`: func(s *catchUpScenario) {
			s.network.limitBandwidth(s.replica, writeRate/2)
		},
		"^its disk is full":                      func(s *catchUpScenario) { s.replica.isDiskFull = true },
		"^not confirming: its disk has stalled":  func(s *catchUpScenario) { s.replica.setStalled(true, host.QueueLog) },
		"^not confirming: the leader does not h": func(s *catchUpScenario) { s.killNodes("a3") },
		"^not confirming: it receives nothing": func(s *catchUpScenario) {
			s.dropMessages(matchChannels(matchOneWay(^api.NodeSet(0), newNodeSet(s.replica)), host.ChannelReplication))
		},
	} {
		t.Run(expected, func(t *testing.T) {
			s := newCatchUpScenario(t, threeNodes, "a3", 10)
			// A replica on a slow link tries each source, so SOURCE stands for the last node that has sent it a value.
			var source string
			s.network.addFault(&linkFault{matches: func(m *message) bool {
				if m.receiver == s.replica && m.channel == host.ChannelReplication && len(m.payload) > valueBytes {
					source = m.sender.node.name
				}
				return false
			}})
			inject(s)
			s.runFor(4 * time.Second)
			require.Regexp(t, strings.Replace(expected, "SOURCE", source, 1), s.getReplicaStatus().Detail)
		})
	}
}
