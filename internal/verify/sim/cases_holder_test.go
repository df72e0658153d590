package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// holderWaitDuration exceeds every timeout of a merge.
const holderWaitDuration = 5 * time.Second

// leaveOrphanOnReplica destroys a1 after an ASYNC write of events/k. Only a2 holds it, which has missed the election.
// The caller starts a2.
func (s *scenario) leaveOrphanOnReplica() {
	s.confineLog("a1,a2")
	s.commitWrite("async", newPut("events", "k", "1"))
	s.runFor(20 * time.Millisecond)
	s.killNodes("a2")
	s.destroyLeader()
}

// blockOrphanFrames lets the named node report its orphan logs, but not send them.
func (s *scenario) blockOrphanFrames(name string) (heal func()) {
	holder := newNodeSet(s.findNode(name))
	return s.dropMessages(matchChannels(matchOneWay(^holder, holder), host.ChannelMerge))
}

func (s *scenario) requireFenceAwaits(names string) {
	s.t.Helper()
	s.runFor(holderWaitDuration)
	require.Len(s.t, s.state.Fences, 1)
	require.Equal(s.t, names, s.state.FormatNodes(s.getLeaderStatus().Awaited[1]))
}

// declareHolderLost does what `node declare-lost` does.
func (s *scenario) declareHolderLost(name string) {
	target := s.findNode(name)
	target.isDeclaredLost = true
	target.declarationCount++
	command := metadata.NewLossDeclaration(target.getMember(), s.getLeaderStatus().AwaitedHolders)
	s.proposeOn(s.findLeader(), command, nil)
}

func (s *scenario) requireLift() {
	s.t.Helper()
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
	s.runFor(20 * time.Millisecond)
}

func (s *scenario) switchOverFromFencingLeader() {
	successor := "b1"
	if s.findLeader().name == successor {
		successor = "c1"
	}
	s.startCall(successor, api.Request{Kind: api.KindSwitchover, Key: []byte(successor)})
	require.Equal(s.t, successor, s.waitForLeader(3))
}

func TestLossAwaitsARunningNodeWhoseDiskDelaysItsReport(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.leaveOrphanOnReplica()
	holder := s.findNode("a2")
	holder.setStalled(true, host.QueueLog)
	holder.start()
	s.runFor(time.Second)
	s.declareLost(s.findNode("a1"))
	s.requireFenceAwaits("a2")
	s.switchOverFromFencingLeader()
	s.requireFenceAwaits("a2")
	holder.setStalled(false, host.QueueLog)
	s.requireLift()
	s.requireValue("events", "k", "1")
}

func TestOfferedOrphanOutlivesItsHolderAndTheLeader(t *testing.T) {
	for name, isHolderLost := range map[string]bool{"holder returns": false, "holder is declared lost": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.leaveOrphanOnReplica()
			s.startNodes("a2")
			s.runFor(time.Second)
			s.killNodes("a2")
			s.declareLost(s.findNode("a1"))
			s.requireFenceAwaits("a2")
			s.switchOverFromFencingLeader()
			s.requireFenceAwaits("a2")
			if isHolderLost {
				s.declareHolderLost("a2")
				s.requireLift()
				s.requireValue("events", "k", "")
				return
			}
			s.restartUntilLifted("a2")
			s.requireValue("events", "k", "1")
		})
	}
}

// returnBrieflyAndFail has a1 report its orphan, and fail before the leader has read it.
func (s *scenario) returnBrieflyAndFail() {
	s.createOrphan(newPut("events", "k", "1"))
	heal := s.blockOrphanFrames("a1")
	s.startNodes("a1")
	s.runFor(500 * time.Millisecond)
	require.Zero(s.t, s.getLeaderStatus().Awaited[1])
	s.killNodes("a1")
	heal()
}

func TestFenceAwaitsAHolderThatFailsAfterItsReport(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.returnBrieflyAndFail()
	s.requireFenceAwaits("a1")
	s.requireErrorText(api.CodeRefused, "a1", s.startCall("b1", newWrite("", newIncrement("events", "n"))))
	s.declareHolderLost("a1")
	s.requireLift()
	require.Len(t, s.state.Losses, 1)
}

func TestFenceExpiresAlthoughAFailedHolderHasReported(t *testing.T) {
	config := newScenarioConfig(threeByThree)
	config.tables = []metadata.Table{{Name: "events", DeclareLostAfter: 4 * time.Second}}
	s := startScenario(t, config)
	s.returnBrieflyAndFail()
	s.requireLift()
	require.Len(t, s.state.Losses, 1)
}

func TestMergeCompletesOnASlowLink(t *testing.T) {
	const writeCount, valueBytes, bytesPerSecond = 12, 512 << 10, 1e6
	s := newScenario(t, threeByThree)
	s.confineLog("a1")
	for number := range writeCount {
		value := make([]byte, valueBytes)
		for i := range value {
			value[i] = 'a' + byte(s.random.IntN(26))
		}
		s.commitWrite("async", newPut("events", fmt.Sprint("k", number), string(value)))
	}
	s.killNodes("a1")
	s.network.removeAllFaults()
	s.waitForLeader(2)
	t.Cleanup(s.network.limitUplink(s.findNode("a1"), bytesPerSecond))
	s.startNodes("a1")
	// The orphan log is read twice, and no part may cross the link a third time.
	timeout := time.Duration(2.5 * writeCount * valueBytes / bytesPerSecond * float64(time.Second))
	require.True(t, s.waitUntil(timeout, func() bool { return len(s.state.Fences) == 0 }))
	require.EqualValues(t, writeCount, s.eventCounts["orphan_merged"])
}

// a3 lacks the orphan log, whose last write is undecided and needs a3.
// leaveUndecidedOrphan fails over while group a is down. Only a1 and a2 hold writeCount orphans and an undecided one.
func (s *scenario) leaveUndecidedOrphan(writeCount, valueBytes int) {
	s.commitWrite("ALL (a)", newPut("events", "k", "1"))
	s.commitWrite("MAJORITY (a)", newPut("events", "k", "1"))
	s.confineLog("a1,a2")
	s.killNodes("a3")
	for number := range writeCount {
		value := make([]byte, valueBytes)
		for i := range value {
			value[i] = 'a' + byte(s.random.IntN(26))
		}
		s.commitWrite("MAJORITY (a)", newPut("events", fmt.Sprint("k", number), string(value)))
	}
	s.startCall("a1", newWrite("ALL (a)", newPut("events", "k", "2")))
	s.runFor(5 * time.Millisecond)
	s.killNodes("a1,a2")
	s.network.removeAllFaults()
	s.waitForLeader(2)
}

func TestFenceNamesACopyTargetWhoseDiskIsFull(t *testing.T) {
	for name, resolve := range map[string]func(*scenario){
		"space is freed": func(s *scenario) { s.findNode("a3").setDiskFull(false) },
		"declared lost":  func(s *scenario) { s.declareHolderLost("a3") },
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, threeByThree)
			s.leaveUndecidedOrphan(8, 1000)
			s.startNodes("a3")
			s.runFor(2 * time.Second)
			target := s.findNode("a3")
			target.setDiskFull(true)
			s.startNodes("a1,a2")
			s.runFor(10 * time.Second)
			s.requireFenceAwaits("a3")
			require.Equal(t, newNodeSet(target), s.getLeaderStatus().CopyTargets[1])
			require.True(t, s.getReplicaStatus("a3").DiskFull)
			resolve(s)
			s.requireLift()
			s.requireValue("events", "k", "2")
		})
	}
}

func TestOrphanLogCrossesTheSlowLinkOfACopyTargetOnce(t *testing.T) {
	const writeCount, valueBytes, bytesPerSecond = 8, 512 << 10, 1e6
	s := newScenario(t, threeByThree)
	s.leaveUndecidedOrphan(writeCount, valueBytes)
	target := s.findNode("a3")
	t.Cleanup(s.network.limitBandwidth(target, bytesPerSecond))
	var receivedBytes, sentBytes int
	s.dropMessages(matchChannels(func(m *message) bool {
		if m.receiver == target {
			receivedBytes += len(m.payload)
		} else if m.sender == target.process {
			sentBytes += len(m.payload)
		}
		return false
	}, host.ChannelMerge))
	s.startNodes(originNodes)
	require.True(t, s.waitUntil(2*time.Minute, func() bool { return len(s.state.Fences) == 0 }))
	s.requireLift()
	assert.Less(t, receivedBytes, (writeCount+1)*valueBytes, "a copy is repeated while it is in flight")
	assert.Less(t, sentBytes, valueBytes, "the merge fetches from a3")
	require.Positive(t, s.eventCounts["orphans_copied"])
	s.requireValue("events", "k", "2")
}

func TestExpiredFenceGivesARunningNodeItsTimeoutUnderEachLeader(t *testing.T) {
	config := newScenarioConfig(threeByThree)
	config.tables = []metadata.Table{{Name: "events", DeclareLostAfter: 5 * time.Second}}
	s := startScenario(t, config)
	s.leaveOrphanOnReplica()
	holder := s.findNode("a2")
	holder.setStalled(true, host.QueueLog)
	holder.start()
	s.runFor(3 * time.Second)
	s.switchOverFromFencingLeader()
	s.runFor(4 * time.Second)
	require.True(t, s.state.Fences[0].IsExpired)
	holder.setStalled(false, host.QueueLog)
	s.requireLift()
	s.requireValue("events", "k", "1")
}

func TestHungDiskDelaysNoFenceThatNeedsNoOperator(t *testing.T) {
	for name, timeout := range map[string]time.Duration{"leader restarts": 0, "fence expires": 3 * time.Second} {
		t.Run(name, func(t *testing.T) {
			config := newScenarioConfig(threeByThree)
			config.tables = []metadata.Table{{Name: "events", DeclareLostAfter: timeout}}
			s := startScenario(t, config)
			s.findNode("c1").setStalled(true, host.QueueControl, host.QueueLog)
			s.createOrphan(newPut("events", "k", "1"))
			if timeout == 0 {
				s.startNodes("a1")
			}
			s.requireLift()
			require.Equal(t, timeout != 0, len(s.state.Losses) > 0)
		})
	}
}
