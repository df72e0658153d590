package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// acknowledgePossibleLoss cuts off the gateway e1 until the rollback of a1 has a possible record, which it acknowledges.
func (s *scenario) acknowledgePossibleLoss() (heal func()) {
	heal = s.isolateNodes("e1")
	s.waitForLeader(2)
	s.startNodes("a1")
	s.requireLift()
	s.runFor(10*time.Minute + 5*time.Second)
	require.True(s.t, s.state.Losses[0].IsPossible)
	s.proposeOn(s.findLeader(), metadata.Command{AcknowledgeLosses: 1}, nil)
	s.requireCondition(func() bool { return !s.state.Losses[0].NeedsWarning() })
	s.runFor(3 * time.Second)
	return heal
}

func (s *scenario) deleteKey(table, key string) api.Position {
	return s.commitWrite("majority", api.Operation{Kind: api.OpDelete, Table: []byte(table), Key: []byte(key)}).Position
}

func (s *scenario) readTombstone(table, key string) api.Position {
	s.runFor(100 * time.Millisecond)
	version, err := s.findLeader().process.store.GetTombstone(s.state.FindTable(table).ID, []byte(key))
	require.NoError(s.t, err)
	return version
}

// F906: the resubmission needs the tombstone of a delete that has followed the acknowledgement.
func TestReportVoidsTheAcknowledgementOfAPossibleLoss(t *testing.T) {
	s := newScenario(t, topology{5, 1, false})
	s.rollBackAcknowledgedWrite("e1", "a1")
	heal := s.acknowledgePossibleLoss()
	deletedAt := s.deleteKey("events", "k")
	heal()
	s.requireCondition(func() bool { return !s.state.Losses[0].IsPossible })
	require.True(t, s.state.Losses[0].NeedsWarning())
	require.True(t, s.state.Losses[0].AllowsResubmission())
	require.Equal(t, deletedAt, s.readTombstone("events", "k"))

	s.proposeOn(s.findLeader(), metadata.Command{AcknowledgeLosses: 1}, nil)
	s.requireCondition(func() bool { return !s.state.Losses[0].NeedsWarning() })
	require.Zero(t, s.readTombstone("events", "k"))
}

func TestAcknowledgementOfAPossibleLossEndsItsTombstonesWithTheLastReport(t *testing.T) {
	s := newScenario(t, topology{5, 1, false})
	healLog := s.confineLog("a1")
	s.commitUnsafeWrite("e1", "k", "1")
	healLog()
	s.runFor(100 * time.Millisecond)
	s.killNodes("a1")
	heal := s.acknowledgePossibleLoss()
	require.Equal(t, s.deleteKey("events", "k"), s.readTombstone("events", "k"))
	heal()
	s.requireCondition(func() bool { return s.state.Losses[0].IsAcknowledged })
	require.False(t, s.state.Losses[0].NeedsWarning())
	require.Zero(t, s.readTombstone("events", "k"))
}

// F1120: the list already has a later write than the one that e1 reports.
func TestReportVoidsTheAcknowledgementOfAnIncompleteList(t *testing.T) {
	s := newScenario(t, topology{5, 1, false})
	s.confineLog("a1")
	s.commitUnsafeWrite("e1", "k", "1")
	s.commitUnsafeWrite("d1", "later", "1")
	s.killNodes("a1")
	s.findNode("a1").wipeDisk()
	s.network.removeAllFaults()
	heal := s.isolateNodes("e1")
	s.waitForLeader(2)
	s.runFor(time.Second)
	require.Len(t, s.declareLeaderLost().Gaps, 1)
	require.False(t, s.state.Losses[0].IsPossible)
	command := &metadata.DeferLossWarning{Epoch: 1, ReportCount: len(s.state.Losses[0].Gateways) - 1}
	s.proposeOn(s.findLeader(), metadata.Command{DeferLossWarning: command}, nil)
	s.runFor(5 * time.Second)
	require.False(t, s.state.Losses[0].NeedsWarning())

	deletedAt := s.deleteKey("events", "k")
	heal()
	s.requireCondition(func() bool { return s.state.Losses[0].NeedsWarning() })
	require.True(t, s.state.Losses[0].AllowsResubmission())
	require.Equal(t, deletedAt, s.readTombstone("events", "k"))

	s.proposeOn(s.findLeader(), metadata.Command{AcknowledgeLosses: 1}, nil)
	s.requireCondition(func() bool { return s.state.Losses[0].IsAcknowledged })
}
