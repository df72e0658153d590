package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const longAllScope = "ALL CLUSTER ABORT ON (timeout=30s)"

// withholdLog keeps new entries from the named node, which still takes part in failovers.
func (s *scenario) withholdLog(name string) (heal func()) {
	receiver := newNodeSet(s.findNode(name))
	return s.dropMessages(matchChannels(matchOneWay(^receiver, receiver), host.ChannelReplication))
}

func (s *scenario) setMinimumRule(table, rule string) {
	change := &metadata.AlterTable{Name: table, DefaultScope: &rule, MinimumRule: &rule}
	s.propose(metadata.Command{AlterTable: change}, nil)
	s.requireCondition(func() bool { return s.state.FindTable(table).MinimumRule == rule })
	s.runFor(100 * time.Millisecond)
}

func TestHandoverAbortsWriteThatMetNoStep(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.killNodes("c3")
	waiting := s.startCall("b1", newWrite(longAllScope, newPut("bookings", "k", "1")))
	slow := s.startCall("b1", newWrite("ALL CLUSTER DEGRADE ON (timeout=1s) TO MAJORITY CLUSTER",
		newPut("bookings", "l", "2")))
	s.runFor(10 * time.Millisecond)
	leader := s.findLeader().process
	leader.engineHost.Post(leader.engine.BeginShutdown)
	s.requireError(api.CodeAborted, waiting)
	s.waitForLeader(2)
	s.requireSuccess(slow)
	s.requireValue("bookings", "k", "")
	s.killNodes("a1")
}

// The increment has met its own scope, but read the aborted write.
func TestFailoverAbortsUndecidedWriteAndItsDependent(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.withholdLog("c3")
	waiting := s.startCall("b1", newWrite("all", newPut("bookings", "k", "5")))
	s.runFor(5 * time.Millisecond)
	s.startCall("a1", newWrite("majority", newIncrement("bookings", "k")))
	independent := s.commitWrite("majority", newPut("bookings", "l", "2"))
	s.killNodes("a1")
	s.waitForLeader(2)
	s.requireError(api.CodeAborted, waiting)
	s.requireValue("bookings", "k", "")
	s.requireValue("bookings", "l", "2")
	s.requireSuccess(s.startCall("b1", api.Request{Kind: api.KindAwait, Position: independent.Position}))
}

// An orphan read a write that the successor then aborts.
func TestOrphanOfAbortedInheritedWriteIsNotMerged(t *testing.T) {
	s := newScenario(t, threeByThree)
	healC3 := s.withholdLog("c3")
	s.startCall("a1", newWrite(longAllScope, newPut("events", "k", "5")))
	s.runFor(5 * time.Millisecond)
	s.confineLog("a1")
	s.startCall("a1", newWrite("async", newIncrement("events", "k")))
	require.True(t, s.commitWrite("async", newPut("events", "l", "2")).AtRisk)
	s.killNodes("a1")
	s.waitForLeader(2)
	healC3()
	s.restartUntilLifted("a1")
	s.requireValue("events", "k", "")
	s.requireValue("events", "l", "2")
}

// The minimum rule is raised after the write has committed.
func TestInheritedWriteGetsNoReceiptBelowMinimumRule(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.killNodes("c3")
	write := newWrite("majority", newPut("bookings", "k", "1"))
	write.ID = api.RequestID{1}
	s.requireSuccess(s.startCall("a1", write))
	s.setMinimumRule("bookings", "ALL CLUSTER")
	s.killNodes("a1")
	s.waitForLeader(2)

	outcome := s.requireSuccess(s.startCall("b1", api.Request{Kind: api.KindOutcome, ID: write.ID}))
	require.Equal(t, "MAJORITY CLUSTER", outcome.Receipt.Rule)
	write.Scope = []byte("async")
	await := api.Request{Kind: api.KindAwait, Position: outcome.Version}
	s.requireError(api.CodeUnknown, s.startCall("b1", write))
	s.requireError(api.CodeUnknown, s.startCall("b1", await))

	s.restartUntilLifted("a1,c3")
	require.Equal(t, "ALL CLUSTER", s.requireSuccess(s.startCall("b1", write)).Receipt.Rule)
	require.Equal(t, "ALL CLUSTER", s.requireSuccess(s.startCall("b1", await)).Receipt.Rule)
}

func TestMinimumRuleAsyncAllowsEveryScope(t *testing.T) {
	s := newScenario(t, threeByThree)
	s.setMinimumRule("bookings", "ASYNC")
	require.Equal(t, "MAJORITY CLUSTER", s.commitWrite("majority", newPut("bookings", "k", "1")).Rule)
}

func TestOutcomeStatesRuleMetSoFar(t *testing.T) {
	s := newScenario(t, threeByThree)
	requireRule := func(expected string) {
		t.Helper()
		s.runFor(time.Second)
		stated := s.requireSuccess(s.startCall("a1", api.Request{Kind: api.KindOutcome, ID: api.RequestID{1}})).Receipt
		require.Equal(t, expected, stated.Rule)
		require.Equal(t, expected == "ASYNC", stated.AtRisk)
	}
	healAll, healC3 := s.confineLog("a1"), s.withholdLog("c3")
	write := newWrite("async", newPut("events", "k", "1"))
	write.ID = api.RequestID{1}
	s.requireSuccess(s.startCall("a1", write))
	requireRule("ASYNC")
	healAll()
	requireRule("MAJORITY CLUSTER")
	healC3()
	requireRule("ALL CLUSTER")
}

func TestAwaitOfTrimmedWriteKeepsMinimumRule(t *testing.T) {
	s := newScenario(t, threeByThree, func(options *engine.Options) { options.Replication.RetainBytes = 128 })
	s.killNodes("c3")
	position := s.commitWrite("majority", newPut("bookings", "k", "1")).Position
	s.setMinimumRule("bookings", "ALL CLUSTER")
	for s.findNode("a1").disk.log.base.Index <= position.Index {
		s.commitWrite("majority", newPut("sailings", "other", "1"))
		s.runFor(100 * time.Millisecond)
	}
	await := api.Request{Kind: api.KindAwait, Position: position}
	s.requireError(api.CodeUnknown, s.startCall("b1", await))
	s.findNode("c3").start()
	s.runFor(5 * time.Second)
	require.Equal(t, "MAJORITY CLUSTER", s.requireSuccess(s.startCall("b1", await)).Receipt.Rule)
}
