package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// blockedCatchUpDuration exceeds every timeout of a failover and a merge.
const blockedCatchUpDuration = 8 * time.Second

// restartWithoutWrite takes write and its decision from a1's log, and starts a1, which cannot catch up.
func (s *scenario) restartWithoutWrite(write *call, missesFailover bool) {
	s.t.Helper()
	holder := s.findNode("a1")
	holder.dropLastFrames(2)
	require.Less(s.t, holder.disk.log.getLast().Index, write.Response.Receipt.Position.Index)
	if missesFailover {
		s.waitForLeader(2)
	}
	s.network.removeAllFaults()
	s.blockCatchUp("a1")
	holder.start()
	s.waitForElection(2)
	s.runFor(blockedCatchUpDuration)
}

func (s *scenario) getLeaderStatus() *api.LeaderStatus {
	return s.findLeader().process.engine.GetLeaderStatus()
}

func TestTableIsFencedUntilItsSoleHolderHasCaughtUp(t *testing.T) {
	for name, test := range map[string]struct {
		members        topology
		missesFailover bool
	}{
		"two nodes":   {twoDataNodes, false},
		"three nodes": {topology{3, 1, true}, false},
		"late report": {topology{3, 1, true}, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, test.members)
			write := s.commitWithOneDecision()
			s.restartWithoutWrite(write, test.missesFailover)
			require.Equal(t, "a1", s.state.FormatNodes(s.getLeaderStatus().Awaited[1]))
			s.requireError(api.CodeRefused, s.startCall("b1", newGet("events", "k")))
			s.commitWrite("ANY 1 CLUSTER", newPut("bookings", "k", "1"))
			s.requireSurvival(write, "events")
		})
	}
}

func TestWriteOutlivesASoleHolderThatIsLostBeforeItCatchesUp(t *testing.T) {
	s := newScenario(t, topology{3, 1, true})
	write := s.commitWithOneDecision()
	s.restartWithoutWrite(write, false)
	s.killNodes("a1")
	s.declareLost(s.findNode("a1"))
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
	s.runFor(20 * time.Millisecond)
	s.requireValue("events", "k", "2")
}

func TestFenceWithoutUndecidedWritesAwaitsNoCatchUp(t *testing.T) {
	s := newScenario(t, topology{3, 1, true})
	s.commitWrite("group_strict", newPut("events", "k", "1"))
	s.runFor(500 * time.Millisecond)
	holder := s.findNode("a1")
	holder.setStalled(true, host.QueueLog)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
	s.commitWrite("majority", newPut("bookings", "k", "2"))
	holder.kill()
	s.blockCatchUp("a1")
	holder.heal()
	s.waitForElection(2)
	require.Len(t, s.state.Fences, 1)
	require.Less(t, holder.disk.log.getLast().Index, s.state.Fences[0].AfterIndex)
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
}

func TestEpochStartsOnceTheHolderOfAHalfGrantHasCaughtUp(t *testing.T) {
	for _, scope := range []string{"group_strict", "strict"} {
		t.Run(scope, func(t *testing.T) {
			s := newScenario(t, twoDataNodes)
			write := s.commitUnderHalfGrant(scope)
			s.restartWithoutWrite(write, false)
			require.Contains(t, s.getLeaderStatus().WriteOutage, "waiting for a1 to catch up")
			s.requireSurvival(write, "bookings")
		})
	}
}

// a1 catches up, but gets no frame of epoch 2. It then leads without a report of b1, which the proof needs.
func TestProofOutlastsAnEpochThatNeverStarted(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	holder, write := s.findNode("a1"), s.commitUnderHalfGrant("strict")
	holder.dropLastFrames(2)
	s.network.removeAllFaults()
	// b1 must lead before it hears a1. Otherwise it sends the write without the index at which a1 has caught up.
	s.network.addFault(&linkFault{
		matches:     matchChannels(matchOneWay(newNodeSet(holder), newNodeSet(s.findNode("b1"))), host.ChannelReplication),
		isBuffering: true,
	})
	holder.start()
	s.waitForElection(2)
	s.runFor(5 * time.Millisecond)
	s.network.removeAllFaults()
	s.requireCondition(func() bool { return holder.disk.log.getLast() == write.Response.Receipt.Position })
	s.killNodes("b1")
	require.Equal(t, "a1", s.waitForLeader(3))
	s.requireValue("bookings", "k", "2")
}

// The write is suspended behind one that aborts. Its copy, which serves as its decision, would be on a1 alone.
func TestSuspendedWriteIsNotResumedOnOneOfTwoNodes(t *testing.T) {
	for _, rule := range []string{"ALL ORIGIN_GROUP", "ASYNC"} {
		t.Run(rule, func(t *testing.T) {
			s := newScenario(t, twoDataNodes)
			s.confineLog("a1")
			s.requireCondition(func() bool { return len(s.state.Grants) == 2 })
			s.startCall("a1", newWrite("ALL CLUSTER ABORT ON (timeout=2s)", newPut("bookings", "k", "1")))
			s.runFor(5 * time.Millisecond)
			write := s.startCall("a1", newWrite(rule+" ABORT ON (timeout=20s)", newPut("bookings", "k", "2")))
			s.requireError(api.CodeAborted, write)
			require.Zero(t, s.eventCounts["write_resumed"])
		})
	}
}

// Both nodes hold the write, but only a1 holds its copy.
func TestReadAwaitsASecondCopyOfAResumedWrite(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	replica := s.findNode("b1")
	replica.setStalled(true, host.QueueLog)
	s.startCall("a1", newWrite("MAJORITY CLUSTER ABORT ON (timeout=5s)", newPut("bookings", "k", "2")))
	s.runFor(5 * time.Millisecond)
	s.confineLog("a1")
	s.runFor(2 * time.Second)
	read := s.startCall("a1", newGet("bookings", "k"))
	replica.setStalled(false, host.QueueLog)
	s.requireCondition(func() bool { return s.eventCounts["write_resumed"] > 0 })
	s.runFor(50 * time.Millisecond)
	require.False(t, read.isCompleted())
}

// Both nodes hold the write, which proves it to a successor that lacks the abort record.
func TestAbortOnOneOfTwoNodesAwaitsAStoredStamp(t *testing.T) {
	for name, rollsBack := range map[string]bool{"rollback": true, "stamp": false} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, twoDataNodes)
			replica := s.findNode("b1")
			replica.setStalled(true, host.QueueLog)
			s.requireCondition(func() bool { return len(s.state.Grants) == 2 })
			s.runFor(20 * time.Millisecond)
			write := newWrite("ALL CLUSTER ABORT ON (timeout=20s)", newPut("bookings", "k", "2"))
			write.ID = api.RequestID{1}
			first := s.startCall("a1", write)
			s.runFor(5 * time.Millisecond)
			s.confineLog("a1")
			s.confineLog("b1")
			replica.setStalled(false, host.QueueLog)
			s.runFor(5 * time.Millisecond)
			cancel := api.Request{Kind: api.KindCancel, ID: write.ID}
			await := api.Request{Kind: api.KindAwait, Position: s.oracle.writeList[0].version}
			leader, outcome := s.findNode("a1"), api.Request{Kind: api.KindOutcome, ID: write.ID}
			leader.setStalled(true, host.QueueControl)
			cancellation := s.startCall("a1", cancel)
			s.runFor(20 * time.Millisecond)
			resend := s.startCall("a1", write)
			s.requireError(api.CodeUnknown, s.startCall("a1", await))
			require.Equal(t, api.OutcomePending, s.requireSuccess(s.startCall("a1", outcome)).Outcome)
			s.runFor(300 * time.Millisecond)
			for _, c := range []*call{first, cancellation, resend} {
				require.False(t, c.isCompleted(), "%v", c)
			}
			if rollsBack {
				logged := s.oracle.writeList[0]
				for leader.disk.log.getLast().Index > logged.version.Index {
					leader.dropLastFrames(1)
				}
				s.healAllExcept()
				s.requireCondition(logged.isEffective)
				return
			}
			leader.setStalled(false, host.QueueControl)
			s.requireError(api.CodeAborted, first)
			require.Equal(t, api.OutcomeCancelled, s.requireSuccess(cancellation).Outcome)
			s.requireError(api.CodeAborted, resend)
			s.requireError(api.CodeAborted, s.startCall("a1", await))
		})
	}
}
