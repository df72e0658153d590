package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

const originNodes = "a1,a2,a3"

// Table events gets a table grant at once, and bookings gets none.
func TestCrashAbortsWriteThatMetNoStep(t *testing.T) {
	for _, test := range []struct{ scope, killed string }{
		{"all", "c3"},
		{"ALL CLUSTER ON visible", "c3"},
		{"MAJORITY FOR EACH GROUP IN CLUSTER", "c2,c3"},
		{"ALL CLUSTER DEGRADE ON (timeout=2ms) TO ANY 8 CLUSTER", "b3,c3"},
		{"ALL (c)", "c3"},
		{"ANY 1 (c)", "c1,c2,c3"},
		{"ALL ORIGIN_GROUP", "a3"},
		{"group_strict", "a2,a3"},
	} {
		for _, table := range []string{"bookings", "events"} {
			t.Run(test.scope+"/"+table, func(t *testing.T) {
				s := newScenario(t, threeByThree)
				s.commitWrite(test.scope, newPut(table, "k", "1"))
				s.runFor(50 * time.Millisecond)
				// Nodes that meet a table grant and all restart may have rolled back, so their reports refute no write.
				needsRunningReporter := (test.scope == "ANY 1 (c)" || test.scope == "group_strict") && table == "events"
				if needsRunningReporter {
					s.isolateNodes(test.killed)
				} else {
					s.killNodes(test.killed)
				}
				write := newWrite(test.scope, newPut(table, "k", "5"))
				write.ID = api.RequestID{1}
				s.startPipeline("a1", write, newWrite("majority", newIncrement(table, "k"), newPut("sailings", "copy", "6")))
				s.runFor(10 * time.Millisecond)
				position := s.oracle.writeList[1].version
				s.killNodes("a1")
				s.waitForLeader(2)
				s.requireValue("sailings", "copy", "")
				if needsRunningReporter {
					// The write would meet its step if one of those nodes caught up before the merge.
					s.network.removeAllFaults()
					s.blockCatchUp(test.killed)
				}
				s.startNodes("a1," + test.killed)
				s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
				s.network.removeAllFaults()
				s.runFor(20 * time.Millisecond)
				s.requireValue(table, "k", "1")
				outcome := s.requireSuccess(s.startCall("b1", api.Request{Kind: api.KindOutcome, ID: write.ID}))
				require.Equal(t, api.OutcomeAborted, outcome.Outcome)
				s.requireError(api.CodeAborted, s.startCall("b1", api.Request{Kind: api.KindAwait, Position: position}))
			})
		}
	}
}

// The disks are those of a group that has acknowledged the write and rolled back. It meets its step by catching up.
func TestInheritedWriteCommitsOnceARestartedGroupMeetsItsStep(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("group_strict", newPut("events", "k", "1"))
	s.runFor(50 * time.Millisecond)
	s.killNodes("a2,a3")
	s.startCall("a1", newWrite("group_strict", newPut("events", "k", "5")))
	s.runFor(10 * time.Millisecond)
	s.killNodes("a1")
	s.waitForLeader(2)
	s.blockCatchUp("a2,a3")
	s.startNodes(originNodes)
	s.requireFenceAwaits("a2,a3")
	s.network.removeAllFaults()
	s.requireLift()
	s.requireValue("events", "k", "5")
	require.Empty(t, s.state.Losses)
}

// suspendWriteForGroupC leaves an undecided write under ANY 1 (c) behind a fence that has an ASYNC grant too. Every
// node outside group c holds it. stopGroup makes that group unreachable first, and a1 is killed afterwards.
func (s *scenario) suspendWriteForGroupC(stopGroup func(names string)) *loggedWrite {
	s.t.Helper()
	s.commitWrite("async", newPut("events", "k", "0"))
	s.commitWrite("ANY 1 (c)", newPut("events", "k", "1"))
	s.runFor(50 * time.Millisecond)
	stopGroup("c1,c2,c3")
	s.startCall("a1", newWrite("ANY 1 (c)", newPut("events", "k", "5")))
	s.runFor(10 * time.Millisecond)
	s.killNodes("a1")
	s.waitForLeader(2)
	require.Len(s.t, s.state.Fences[0].Grants, 2)
	return s.oracle.writeList[2]
}

// A restarted node of group c may have confirmed the write and rolled back. It meets the step by catching up.
func TestInheritedWriteCommitsOnceARestartedNodeMeetsItsStep(t *testing.T) {
	s := newScenario(t, threeByThree)
	write := s.suspendWriteForGroupC(s.killNodes)
	s.blockCatchUp("c1,c2,c3")
	s.startNodes("a1,c1,c2,c3")
	s.runFor(blockedCatchUpDuration)
	require.Equal(t, "c1,c2,c3", s.state.FormatNodes(s.getLeaderStatus().Awaited[1]))
	s.restartUntilLifted("a1,c1,c2,c3")
	s.requireValue("events", "k", "5")
	require.NotZero(t, write.floorHolders&newNodeSet(s.getNodes("c1,c2,c3")...))
}

// The loss concerns only the ASYNC grant. Group c has never restarted, and reports that it lacks the write.
func TestLossUnderAnotherGrantCommitsNoUnmetWrite(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.suspendWriteForGroupC(func(names string) { s.isolateNodes(names) })
	s.network.removeAllFaults()
	s.blockCatchUp("c1,c2,c3")
	s.declareLost(s.findNode("a1"))
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
	s.runFor(20 * time.Millisecond)
	require.Len(t, s.state.Losses, 1)
	s.requireValue("events", "k", "1")
}

// The other nodes get the write, but not its decision.
func TestWriteWaitsForItsDecision(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.findNode("c3").setStalled(true, host.QueueLog)
	write := s.startCall("a1", newWrite("all", newPut("bookings", "k", "1")))
	read := s.startCall("a1", newGet("bookings", "k"))
	s.runFor(5 * time.Millisecond)
	leader := newNodeSet(s.findNode("a1"))
	s.dropMessages(matchChannels(matchOneWay(leader, ^leader), host.ChannelReplication))
	s.findNode("c3").heal()
	s.runFor(50 * time.Millisecond)
	require.Equal(t, 9, s.oracle.writeList[0].holders.Count())
	require.False(t, write.isCompleted() || read.isCompleted())
	s.killNodes("a1")
	s.waitForLeader(2)
	s.requireValue("bookings", "k", "")
}

// The successor learns no commit index that covers the write.
func TestCrashKeepsDecidedWrite(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.commitWrite("all", newPut("bookings", "k", "1"))
	s.killNodes("a1")
	s.waitForLeader(2)
	s.requireValue("bookings", "k", "1")
}

// stallOriginGroup opens a table grant for group_strict on events. The leader's group then confirms nothing.
func (s *scenario) stallOriginGroup() {
	s.commitWrite("group_strict", newPut("events", "other", "1"))
	s.runFor(50 * time.Millisecond)
	for _, n := range s.getNodes("a2,a3") {
		n.setStalled(true, host.QueueLog)
	}
}

// confineDecision follows stallOriginGroup. The other groups hold the log so far, and get no more of it.
func (s *scenario) confineDecision() {
	s.runFor(5 * time.Millisecond)
	s.confineLog(originNodes)
	for _, n := range s.getNodes("a2,a3") {
		n.setStalled(false, host.QueueLog)
	}
}

func TestMergeResumesWriteWhoseDecisionIsBehindTheFence(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.stallOriginGroup()
	deletion := api.Operation{Kind: api.OpDelete, Table: []byte("events"), Key: []byte("deleted")}
	calls := s.startPipeline("a1", newWrite("group_strict", newPut("events", "k", "5"), newPut("events", "deleted", "1")),
		newWrite("group_strict", newIncrement("events", "k")), newWrite("majority", deletion))
	write, increment, overwrite := calls[0], calls[1], calls[2]
	s.confineDecision()
	await := api.Request{Kind: api.KindAwait, Position: s.requireSuccess(write).Receipt.Position}
	s.requireSuccess(increment)
	s.requireSuccess(overwrite)
	s.commitWrite("group_strict", newIncrement("events", "k"))
	s.killNodes(originNodes)
	successor := s.waitForLeader(2)
	s.requireError(api.CodeUnknown, s.startCall(successor, await))

	// The intents outlast a further epoch.
	s.network.removeAllFaults()
	s.startNodes("a2")
	s.runFor(time.Second)
	s.killNodes(successor)
	s.waitForLeader(3)
	s.restartUntilLifted("a1,a3," + successor)
	require.Positive(t, s.eventCounts["inherited_write_resumed"])
	s.requireValue("events", "k", "7")
	s.requireValue("events", "deleted", "")
	s.requireSuccess(s.startCall("b1", await))
}

// A majority holds the write, the dependent and the conflict, but a successor would keep none without the decision.
func TestMajorityReceiptWaitsForDecisionUnderTableGrant(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.stallOriginGroup()
	request := newWrite("group_strict", newPut("events", "k", "5"))
	request.ID = api.RequestID{1}
	insert := newWrite("majority", newPut("events", "k", "0"))
	insert.ID = api.RequestID{2}
	insert.Operations[0].Condition = api.IfAbsent
	calls := s.startPipeline("a1", request, insert,
		newWrite("majority", newIncrement("events", "k"), newPut("bookings", "copy", "6")))
	write, conflict, dependent := calls[0], calls[1], calls[2]
	s.confineDecision()
	await := s.startCall("a1", api.Request{Kind: api.KindAwait, Position: s.requireSuccess(write).Receipt.Position})
	outcome := s.requireSuccess(s.startCall("a1", api.Request{Kind: api.KindOutcome, ID: request.ID}))
	require.True(t, strings.HasSuffix(outcome.Receipt.Rule, "ORIGIN_GROUP"), outcome.Receipt.Rule)
	s.runFor(50 * time.Millisecond)
	require.False(t, dependent.isCompleted() || conflict.isCompleted() || await.isCompleted())
	s.network.removeAllFaults()
	s.requireSuccess(dependent)
	s.requireError(api.CodeConflict, conflict)
	require.Equal(t, "MAJORITY CLUSTER", s.requireSuccess(await).Receipt.Rule)
}

func TestOrphanWithoutDecisionIsNotMerged(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.stallOriginGroup()
	heal := s.confineLog("a1")
	s.startCall("a1", newWrite("group_strict", newPut("events", "k", "1")))
	s.runFor(10 * time.Millisecond)
	s.killNodes("a1")
	reconnect := s.isolateNodes("a2,a3") // They keep running, so their reports refute the write.
	heal()
	s.waitForLeader(2)
	require.Len(t, s.state.Fences, 1)
	s.startNodes("a1") // The others would lift the fence without its report.
	s.runFor(time.Second)
	reconnect()
	for _, n := range s.getNodes("a2,a3") {
		n.heal()
	}
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
	s.runFor(20 * time.Millisecond)
	s.requireValue("events", "k", "")
}

// Every node that stored the decision is declared lost, but the others still hold the acknowledged write.
func TestLossKeepsWriteWhoseDecisionIsLost(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.stallOriginGroup()
	write := s.startCall("a1", newWrite("group_strict", newPut("events", "k", "1")))
	s.confineDecision()
	s.requireSuccess(write)
	s.killNodes(originNodes)
	s.waitForLeader(2)
	for name := range strings.SplitSeq(originNodes, ",") {
		s.declareLost(s.findNode(name))
	}
	s.requireCondition(func() bool { return len(s.state.Fences) == 0 })
	s.runFor(20 * time.Millisecond)
	s.requireValue("events", "k", "1")
}
