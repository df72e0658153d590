package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// rollBackUnfencedWrite leaves a1 with a table grant for events and a log grant of its own. b1 then acknowledges a put
// to bookings under the log grant. a1 stops, and gets an image from before that write.
func (s *scenario) rollBackUnfencedWrite() api.Position {
	leader := s.findNode("a1")
	s.confineLog("a1")
	s.commitUnsafeWrite("b1", "k", "1")
	s.startCall("a1", newWrite("strict", newPut("bookings", "k", "1")))
	s.requireCondition(func() bool { return s.meetsLogGrant(api.NodeSet(0).With(leader.slot)) })
	s.runFor(50 * time.Millisecond)
	leader.setStalled(true, host.QueueControl)
	s.runFor(5 * time.Millisecond)
	image := s.takeImage(leader)
	write := newIDWrite("alice", "lost", "async", newPut("bookings", "other", "2"))
	position := s.requireSuccess(s.startCall("b1", write)).Receipt.Position
	s.runFor(5 * time.Millisecond)
	s.killNodes("a1")
	leader.rollBackDisk(image)
	leader.setStalled(false, host.QueueControl)
	s.network.removeAllFaults()
	return position
}

// F880: the fence lists only events, but the rollback also takes a write to bookings.
func TestLossRecordNamesUnfencedTablesAfterARollbackOfTheOnlyCurrentLog(t *testing.T) {
	for _, losesGateway := range []bool{false, true} {
		t.Run(fmt.Sprint("losesGateway=", losesGateway), func(t *testing.T) {
			s := newScenario(t, twoDataNodes)
			position := s.rollBackUnfencedWrite()
			if losesGateway {
				s.killNodes("b1")
			}
			s.startNodes("a1,b1")
			s.waitForElection(2)
			require.Equal(t, []api.TableID{s.state.FindTable("events").ID}, s.state.FindFence(1).GetTables())
			s.requireLift()
			if losesGateway {
				require.Len(t, s.state.LossChecks, 1)
				s.runFor(10 * time.Minute)
			}
			s.requireLossBefore(position, losesGateway)
			require.Contains(t, s.state.Losses[0].Tables, s.state.FindTable("bookings").ID)
		})
	}
}

// holdFenceAfterUnfencedRollback restarts a1 after rollBackUnfencedWrite. The fence stands until heal is called.
func (s *scenario) holdFenceAfterUnfencedRollback() (position api.Position, heal func()) {
	position = s.rollBackUnfencedWrite()
	heal = s.dropMessages(matchChannels(func(*message) bool { return true }, host.ChannelMerge))
	s.startNodes("a1")
	s.waitForLeader(2)
	require.NotNil(s.t, s.state.FindFence(1))
	return position, heal
}

// F901: without the tombstone, a resubmission of the lost put would undo the delete.
func TestUnfencedTableKeepsTheTombstonesOfTheTimeOfTheFence(t *testing.T) {
	for _, isBeforeUpgrade := range []bool{false, true} {
		t.Run(fmt.Sprint("isBeforeUpgrade=", isBeforeUpgrade), func(t *testing.T) {
			config := newScenarioConfig(twoDataNodes)
			if isBeforeUpgrade {
				config.earlierVersion = api.ClusterVersion5
			}
			s := startScenario(t, config)
			position, heal := s.holdFenceAfterUnfencedRollback()
			deletion := newWrite("majority", api.Operation{Kind: api.OpDelete, Table: []byte("bookings"), Key: []byte("other")})
			deletedAt := s.requireSuccess(s.startCall("b1", deletion)).Receipt.Position
			require.NotNil(t, s.state.FindFence(1))
			heal()
			s.requireLift()
			s.requireLossBefore(position, false)
			tombstone, err := s.findLeader().process.store.GetTombstone(s.state.FindTable("bookings").ID, []byte("other"))
			require.NoError(t, err)
			require.Equal(t, deletedAt, tombstone)
		})
	}
}

// F903: the tables of the record do not depend on the membership at the lift.
func TestLossRecordNamesUnfencedTablesAfterAThirdNodeWasAdded(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	position, heal := s.holdFenceAfterUnfencedRollback()
	s.proposeOn(s.findLeader(), metadata.Command{AddMember: &metadata.Member{Name: "c1", Group: "c"}}, nil)
	s.requireCondition(func() bool { return s.state.GetTopology().GetNodes().Count() == 3 })
	require.NotNil(t, s.state.FindFence(1))
	heal()
	s.requireLift()
	s.requireLossBefore(position, false)
	require.Contains(t, s.state.Losses[0].Tables, s.state.FindTable("bookings").ID)
}

// F1040, F1310: a1 has not caught up, so b1 is elected again although only a1 has the writes that b1 has rolled back. The
// merge copies the one under the table grant. The record begins at the other, which is below the end of a1's offer.
func TestLossRecordBeginsAtAnOfferedWriteToAnUnfencedTable(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	replica, leader := s.findNode("a1"), s.findNode("b1")
	s.dropMessages(matchPayload(host.ChannelControl, "MarkCaughtUp"))
	s.killNodes("a1")
	replica.wipeDisk()
	s.startNodes("a1")
	require.Equal(t, "b1", s.waitForLeader(2))
	s.requireCondition(func() bool { return !replica.getMember().Learner })
	s.runFor(200 * time.Millisecond)
	leader.setStalled(true, host.QueueLog)
	first := s.startCall("a1", newIDWrite("alice", "first", "async", newPut("events", "k", "1")))
	s.runFor(20 * time.Millisecond)
	leader.setStalled(false, host.QueueLog)
	s.requireSuccess(first)
	s.runFor(5 * time.Millisecond)
	leader.setStalled(true, host.QueueControl, host.QueueLog, host.QueueApply)
	s.runFor(5 * time.Millisecond)
	image := s.takeImage(leader)
	s.startCall("a1", newIDWrite("alice", "merged", "async", newPut("events", "merged", "2")))
	s.runFor(5 * time.Millisecond)
	write := s.startCall("a1", newIDWrite("alice", "lost", "async", newPut("bookings", "other", "3")))
	s.runFor(5 * time.Millisecond)
	s.confineLog("b1") // a1 has stored both writes, and does not learn that they commit.
	leader.setStalled(false, host.QueueLog)
	position := s.requireSuccess(write).Receipt.Position
	require.True(t, replica.disk.holdsWrite(position))
	s.killNodes("b1")
	leader.rollBackDisk(image)
	leader.setStalled(false, host.QueueControl, host.QueueApply)
	s.network.removeAllFaults()
	s.startNodes("b1")
	require.Equal(t, "b1", s.waitForElection(3))
	require.NotNil(t, s.state.FindFence(2))

	s.requireLift()
	s.requireLossBefore(position, false)
	s.requireValue("events", "merged", "2")
	s.requireValue("bookings", "other", "")
	require.True(t, replica.disk.holdsWrite(position))
}
