package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
)

// These expected failures concern a leader that stays while its writes fail, although another node could commit them.

// requireNoWriteCommits checks for duration that every write under "majority" is refused, and that no election begins.
func (s *scenario) requireNoWriteCommits(gateway string, duration time.Duration, expectedMessage string) {
	s.t.Helper()
	epoch := s.state.Epoch
	for _, write := range s.runWrites(gateway, "majority", duration) {
		s.requireError(api.CodeRefused, write)
		require.Contains(s.t, write.Response.Error.Message, expectedMessage)
	}
	require.Equal(s.t, epoch, s.state.Epoch)
}

// requireSwitchoverRestoresWrites shows that successor could have committed the writes that have failed.
func (s *scenario) requireSwitchoverRestoresWrites(successor string) {
	s.t.Helper()
	s.switchLeader(successor)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
}

// Correct: a2 or a3 leads within 3 s.
func TestKnownBugF960LeaderWithoutMemoryStays(t *testing.T) {
	s := startPlacementScenario(t, threeNodes, "")
	s.setMemoryState("a1", api.MemoryState{Level: api.MemoryExhausted})
	s.requireNoWriteCommits("a3", 30*time.Second, "the leader's memory budget")
	s.requireSwitchoverRestoresWrites("a2")
}

// Correct: a1 names another node of group b or c.
func TestKnownBugF960StalledLeaderNamesASuccessorWithoutMemory(t *testing.T) {
	s := startPlacementScenario(t, threeByThree, "")
	s.setMemoryState("b1", api.MemoryState{Level: api.MemoryExhausted})
	heal := s.confineLog("a1,a2,a3")
	s.runWrites("c3", "majority", maxStallGap)
	require.Equal(t, "b1", s.waitForElection(2))
	heal()
	s.waitForLeader(2)
	s.requireNoWriteCommits("c3", time.Second, "the leader's memory budget")
	s.requireSwitchoverRestoresWrites("b2")
}

// One write in 50 is under weakScope. Correct: a1 is replaced in both cases.
func TestKnownBugF59FewWeakWritesKeepALeaderWithABlockedLog(t *testing.T) {
	for weakScope, isReplaced := range map[string]bool{"async": false, "majority": true} {
		t.Run(weakScope, func(t *testing.T) {
			s := startStallScenario(t, threeNodes, append(slices.Repeat([]string{"majority"}, 49), weakScope)...)
			s.value = "v"
			s.confineLog("a1")
			s.runFor(maxStallGap)
			writeCount, successCount := len(s.calls), s.countSuccesses()
			s.runFor(20 * time.Second)
			successPercent := 100 * (s.countSuccesses() - successCount) / (len(s.calls) - writeCount)
			require.Equal(t, isReplaced, s.state.Epoch > 1)
			require.Equal(t, isReplaced, successPercent > 5, successPercent)
		})
	}
}

// restartWithCPULoads makes each second add the node's element of loads to its control.CPUTimes.
func (s *scenario) restartWithCPULoads(loads map[string]*control.CPUTimes) {
	for _, n := range s.nodes {
		load := loads[n.name]
		times, readAt := control.CPUTimes{CoreCount: 8}, s.now
		n.readCPUTimes = func() control.CPUTimes {
			scale := func(rate time.Duration) time.Duration {
				return time.Duration((s.now - readAt).Seconds() * float64(rate))
			}
			times.Running += scale(load.Running)
			times.Waiting += scale(load.Waiting)
			times.MachineBusy += scale(load.MachineBusy)
			times.MachineStolen += scale(load.MachineStolen)
			readAt = s.now
			return times
		}
		n.kill()
		n.start()
	}
	s.waitForLeader(2)
}

// The leader's machine loses 2 cores to steal. Handlers take no time here, so its engine runs only after each pause,
// and the gateway's small window bounds what it then sequences. The control loop is not delayed: the kernel favors it.
// Correct: the leader is replaced in both cases, and not only from a wait of 200%.
func TestKnownBugF870StarvedLeaderStaysWhileItsWritesAreRefused(t *testing.T) {
	const pause = 100 * time.Millisecond
	for waitPercent, isReplaced := range map[time.Duration]bool{192: false, 210: true} {
		t.Run(fmt.Sprint("wait=", int(waitPercent)), func(t *testing.T) {
			config := newScenarioConfig(threeNodes, scaleSpareRate)
			config.control.HandsOverWhenSlow = true
			config.gateway.WindowBytes = 2048
			s := startScenario(t, config)
			s.output = nil
			loads := map[string]*control.CPUTimes{}
			for _, n := range s.nodes {
				loads[n.name] = &control.CPUTimes{Running: time.Second, MachineBusy: 2 * time.Second}
			}
			s.restartWithCPULoads(loads)
			s.runFor(15 * time.Second)
			leader := s.findLeader()
			gateway := s.listMembers(func(n *node) bool { return n != leader })[0].name
			const stealPercent = 25
			*loads[leader.name] = control.CPUTimes{
				Running: 2 * time.Second, Waiting: 2 * time.Second * (waitPercent - stealPercent) / 100,
				MachineBusy: 8 * time.Second, MachineStolen: 8 * time.Second * stealPercent / 100,
			}
			var calls []*call
			for end := s.now + 12*time.Second; s.now < end; {
				leader.process.engineHost.setPaused(s.findLeader() == leader)
				calls = s.offerWrites(gateway, "majority", 1, pause)
				leader.process.engineHost.setPaused(false)
				s.runFor(time.Millisecond)
			}
			refusedCount := 0
			for _, write := range calls {
				s.requireCondition(write.isCompleted)
				if write.hasError(api.CodeRefused) {
					refusedCount++
				}
			}
			require.Equal(t, isReplaced, s.findLeader() != leader)
			require.Equal(t, isReplaced, refusedCount == 0, refusedCount)
		})
	}
}
