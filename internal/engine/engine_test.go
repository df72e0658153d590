package engine

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	allRule      = "ALL CLUSTER"
	majorityRule = "MAJORITY CLUSTER"
	asyncRule    = "ASYNC"
)

func TestReceiptWaitsForEveryDiskOfItsRule(t *testing.T) {
	s := startScriptedCluster(t)
	for _, stalled := range s.nodes {
		stalled.isDiskStalled = true
		write := s.submitPut(allRule, "k", "1")
		s.requirePending(write, 100*time.Millisecond)
		stalled.isDiskStalled = false
		require.Equal(t, len(s.nodes), s.requireReceipt(write, allRule).ConfirmedBy.Count())
	}
}

func TestIndependentWriteOvertakesAWaitingOne(t *testing.T) {
	s := startScriptedCluster(t)
	s.b.isIsolated = true
	waiting := s.submitPut(allRule, "waiting", "1")
	s.runFor(10 * time.Millisecond)
	later := s.requireReceipt(s.submitPut(majorityRule, "independent", "1"), majorityRule)
	require.False(t, waiting.isDone)

	s.b.isIsolated = false
	require.Less(t, s.requireReceipt(waiting, allRule).Position.Index, later.Position.Index)
}

func TestDegradedReceiptAndStatusNameTheRuleAndTheReplica(t *testing.T) {
	s := startScriptedCluster(t)
	s.b.isIsolated = true
	receipt := s.requireReceipt(s.submitPut("ALL CLUSTER DEGRADE ON (timeout=50ms) TO MAJORITY CLUSTER", "k", "1"),
		majorityRule)
	require.True(t, receipt.Degraded)
	require.False(t, receipt.ConfirmedBy.Contains(s.b.view.Self))

	s.runFor(2 * time.Second)
	var status api.LeaderStatus
	require.NoError(t, json.Unmarshal(s.requireSuccess(s.submitRequest(api.Request{Kind: api.KindStatus})).Value, &status))
	require.NotEmpty(t, status.Events)
	require.Equal(t, "b", status.Events[0].Replica)
	require.Equal(t, majorityRule, status.Events[0].Rule)
}

func TestUnmetWriteAbortsAndLaterOnesAreRefused(t *testing.T) {
	const scopeText = "ALL CLUSTER ABORT ON (timeout=100ms)"
	s := startScriptedCluster(t)
	s.b.isIsolated = true
	s.requireError(s.submitPut(scopeText, "k", "1"), api.CodeAborted, "")
	s.requireValue("k", "")

	s.runFor(2 * time.Second)
	last := s.a.engine.GetExtent().Last
	s.requireError(s.submitPut(scopeText, "k", "1"), api.CodeRefused, allRule)
	require.Equal(t, last, s.a.engine.GetExtent().Last)
}

func TestLeaderWithoutALeaseLogsNothingAndResigns(t *testing.T) {
	s := startScriptedCluster(t)
	s.withholdsLease = true
	s.runFor(scriptLease)
	last := s.a.engine.GetExtent().Last
	s.requirePending(s.submitPut(majorityRule, "k", "1"), leaseLossTimeout/2)
	require.False(t, s.a.hasResigned())
	s.waitUntil("the resignation", s.a.hasResigned)
	require.Equal(t, last, s.a.engine.GetExtent().Last)
	require.Nil(t, s.a.engine.GetLeaderStatus())
}

func TestReadWaitsForAConfirmationOfTheEpoch(t *testing.T) {
	for name, confirm := range map[string]func(s *scriptedCluster){
		"by a query":                            func(s *scriptedCluster) { s.withholdsConfirmation = false },
		"by a frame that no replica has stored": func(s *scriptedCluster) { s.withholdsReplication = false },
	} {
		t.Run(name, func(t *testing.T) {
			s := startScriptedCluster(t)
			s.withholdsConfirmation = true
			s.requireReceipt(s.submitPut(majorityRule, "k", "1"), majorityRule)
			s.b.isDiskStalled, s.c.isDiskStalled, s.withholdsReplication = true, true, true
			read := s.submitRequest(newScriptedGet("k"))
			s.requirePending(read, 100*time.Millisecond)
			confirm(s)
			require.Equal(t, "1", string(s.requireSuccess(read).Value))
		})
	}
}

func TestWeakReceiptWaitsForItsGrant(t *testing.T) {
	s := startScriptedCluster(t)
	s.b.isDiskStalled = true
	s.c.isDiskStalled = true
	s.withholdsCommands = true
	write := s.submitPut(asyncRule, "k", "1")
	s.requirePending(write, 500*time.Millisecond)
	s.withholdsCommands = false
	require.True(t, s.requireReceipt(write, asyncRule).AtRisk)
}

func TestWriteThatIsResentAfterAFailoverTakesEffectOnce(t *testing.T) {
	s := startScriptedCluster(t)
	s.a.isDiskStalled = true // The old leader cannot count itself, so it sends no receipt.
	write := s.submitPut("ALL CLUSTER DEGRADE ON (timeout=1s) TO MAJORITY CLUSTER", "k", "1")
	s.requirePending(write, 20*time.Millisecond)
	s.a.isIsolated = true
	s.electLeader(s.b, s.c)
	require.False(t, write.isDone)

	position := s.requireReceipt(write, majorityRule).Position
	require.EqualValues(t, 1, position.Epoch)
	require.Equal(t, position, s.requireSuccess(s.submitRequest(newScriptedGet("k"))).Version)
}

func TestOrphanedWriteIsMergedWhenItsLeaderReturns(t *testing.T) {
	s := startScriptedCluster(t)
	s.electLeader(s.c, s.a, s.b)
	s.requireReceipt(s.submitPut(allRule, "k", "1"), allRule)
	s.c.isIsolated = true
	s.gatewayState = new(*s.replicated.State)
	s.gatewayState.ClusterVersion = api.ClusterVersion4 // The script has no second gateway that could be the mirror.
	orphan := s.requireReceipt(s.submitPut(asyncRule, "k", "2"), asyncRule)
	s.gatewayState = nil
	s.electLeader(s.a, s.b)
	s.runFor(time.Second)
	require.True(t, s.a.engine.GetLeaderStatus().Awaited[orphan.Position.Epoch].Contains(s.c.view.Self))

	s.c.isIsolated = false
	s.waitUntil("the fence to lift", func() bool { return len(s.replicated.State.Fences) == 0 })
	require.Empty(t, s.replicated.State.Losses)
	row := s.requireSuccess(s.submitRequest(newScriptedGet("k")))
	require.Equal(t, "2", string(row.Value))
	require.Equal(t, orphan.Position, row.Version)
}

func TestSwitchoverWaitsForTheSuccessorsLog(t *testing.T) {
	s := startScriptedCluster(t)
	s.b.isDiskStalled = true
	s.requireReceipt(s.submitPut(majorityRule, "k", "1"), majorityRule)
	s.requireSuccess(s.submitRequest(api.Request{Kind: api.KindSwitchover, Key: []byte("b")}))
	s.runFor(10 * time.Millisecond)
	require.False(t, s.a.hasResigned())

	s.b.isDiskStalled = false
	s.waitUntil("the resignation", s.a.hasResigned)
	require.Equal(t, s.b.view.Self, *s.a.successor)
	require.Equal(t, s.a.engine.GetExtent().Last, s.b.engine.GetExtent().Last)
	s.electLeader(s.b, s.a, s.c)
	s.requireValue("k", "1")
}

func TestSwitchoverNeedsAReachableDataNode(t *testing.T) {
	s := startScriptedCluster(t)
	s.b.isIsolated = true
	s.runFor(2 * time.Second)
	s.requireError(s.submitRequest(api.Request{Kind: api.KindSwitchover, Key: []byte("b")}), api.CodeRefused,
		"unreachable")
	s.requireError(s.submitRequest(api.Request{Kind: api.KindSwitchover, Key: []byte("x")}), api.CodeErr,
		"not a data node")
	require.False(t, s.a.hasResigned())
}

func TestUnfitLeaderResignsAndReportsIt(t *testing.T) {
	for name, makeUnfit := range map[string]func(*scriptedCluster){
		"shutdown": func(s *scriptedCluster) { s.a.engine.BeginShutdown() },
		"stalled disk": func(s *scriptedCluster) {
			s.a.isDiskStalled = true
			s.submitPut(majorityRule, "k", "1")
		},
		"full disk": func(s *scriptedCluster) {
			s.a.engine.SetDiskSpace(true, 0)
			s.requireError(s.submitPut(majorityRule, "k", "1"), api.CodeRefused, "disk is full")
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startScriptedCluster(t)
			require.False(t, s.a.report.Unfit)
			makeUnfit(s)
			s.waitUntil("the resignation", s.a.hasResigned)
			require.True(t, s.a.report.Unfit)
		})
	}
}

func TestSealReportOmitsAFrameThatIsNotDurable(t *testing.T) {
	s := startScriptedCluster(t)
	s.runFor(100 * time.Millisecond)
	s.b.isDiskStalled = true
	receipt := s.requireReceipt(s.submitPut(majorityRule, "k", "1"), majorityRule)
	s.electLeader(s.c, s.b)
	require.Less(t, s.b.report.SealedPosition.Index, receipt.Position.Index)
	s.requireValue("k", "1")
}

func TestReplicaServesAnAfterReadOnlyOnceItHasApplied(t *testing.T) {
	s := startScriptedCluster(t)
	s.b.isIsolated = true
	read := newScriptedGet("k")
	read.Consistency = api.After
	read.Position = s.requireReceipt(s.submitPut(majorityRule, "k", "1"), majorityRule).Position
	require.Nil(t, s.readLocally(s.b, read))

	s.b.isIsolated = false
	s.waitUntil("b to apply", func() bool { return s.b.report.AppliedIndex >= read.Position.Index })
	require.Equal(t, "1", string(s.readLocally(s.b, read).Value))
}

func TestIsolatedReplicaDeclinesAStaleRead(t *testing.T) {
	s := startScriptedCluster(t)
	s.runFor(scriptLease)
	read := newScriptedGet("first")
	read.Consistency = api.Stale
	read.MaxStaleness = time.Minute
	require.Equal(t, "1", string(s.readLocally(s.b, read).Value))

	// Its own clock puts it within the bound, but that clock may have stopped.
	s.b.isIsolated = true
	require.Nil(t, s.readLocally(s.b, read))
}

func TestMalformedMessagesAreCountedAndIgnored(t *testing.T) {
	s := startScriptedCluster(t)
	channels := []host.Channel{host.ChannelReplication, host.ChannelRequest, host.ChannelMerge}
	for _, channel := range channels {
		s.a.engine.Receive(s.b.view.Self, channel, []byte{0xff})
	}
	s.a.engine.Receive(s.b.view.Self, host.ChannelRetired, []byte{1}) // A query of release 0.4.0 is not malformed.
	require.Equal(t, len(channels), s.a.Events["malformed_message"])
	s.requireValue("first", "1")
}

func TestIndexesOutOfOrderStopTheNode(t *testing.T) {
	s := startScriptedCluster(t)
	log := s.b.engine.log
	for _, index := range []*uint64{&log.Base.Index, &log.Applied.Index, &log.CommitIndex, &log.Durable.Index} {
		original := *index
		*index = log.Last.Index + 1
		require.Panics(t, func() { log.Advance(s.now) })
		*index = original
		require.NotPanics(t, func() { log.Advance(s.now) })
	}
}

func TestReceiptNamesAMemberThatItsGatewayDoesNotKnow(t *testing.T) {
	s := startScriptedCluster(t)
	outdated := s.replicated.State
	require.Nil(t, s.requireReceipt(s.submitPut("ALL CLUSTER", "k", "1"), allRule).NodeNames)

	s.gatewayState = outdated
	added, err := outdated.PreviewCommand(metadata.Command{AddMember: &metadata.Member{Name: "d", Group: "a"}})
	require.NoError(t, err)
	added.Version = outdated.Version + 1
	s.replicated.State = added
	s.runFor(100 * time.Millisecond)
	receipt := s.requireReceipt(s.submitPut("ALL CLUSTER", "k", "2"), allRule)
	receipt.ConfirmedBy = receipt.ConfirmedBy.With(s.replicated.State.FindMember("d").ID)
	require.Equal(t, []string{"a", "b", "c", "d"}, outdated.ListConfirmerNames(&receipt))

	s.gatewayState = nil
	s.runFor(100 * time.Millisecond)
	require.Nil(t, s.requireReceipt(s.submitPut("ALL CLUSTER", "k", "3"), allRule).NodeNames)
}
