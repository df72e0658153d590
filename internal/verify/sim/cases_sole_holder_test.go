package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// serveAlone stops b1's log, and waits until a1 meets a log grant by itself.
func (s *scenario) serveAlone() (leader, replica *node) {
	leader, replica = s.findNode("a1"), s.findNode("b1")
	replica.setStalled(true, host.QueueLog)
	s.requireCondition(func() bool { return len(s.state.Grants) == 2 })
	s.runFor(300 * time.Millisecond)
	return leader, replica
}

// The write is safe on a1 alone, so it has no table grant, and no fence can report it.
func TestDamagedLastRecordOfASoleHolderGetsALossRecord(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	leader, replica := s.serveAlone()
	s.confineLog("a1")
	position := s.commitWrite("async", newPut("bookings", "k", "1")).Position
	leader.tearLastFrames(1)
	require.Less(t, leader.disk.log.getLast().Index, position.Index)
	replica.setStalled(false, host.QueueLog)
	s.restartUntilLifted("a1")
	s.waitForLeader(2)
	s.requireError(api.CodeLost, s.startCall("b1", api.Request{Kind: api.KindAwait, Position: position}))
}

func TestCrashOfASoleHolderGetsNoLossRecord(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	leader, replica := s.serveAlone()
	s.commitWrite("async", newPut("bookings", "k", "1"))
	leader.kill()
	replica.setStalled(false, host.QueueLog)
	leader.start()
	s.waitForLeader(2)
	require.Empty(t, s.state.Losses)
}

// A store that skips the write could outlast the record that suspends it, while b1 commits the write by its proof.
func TestStoreSkipsNoEntryWhoseRecordCanVanishUnnoticed(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	leader, _ := s.serveAlone()
	leader.setStalled(true, host.QueueControl)
	s.startCall("a1", newWrite("ALL CLUSTER ABORT ON (timeout=20s)", newPut("bookings", "k", "1")))
	s.runFor(250 * time.Millisecond)
	write := s.oracle.writeList[0]
	require.Positive(t, s.eventCounts["write_suspended"])
	require.False(t, write.isSkipped)
	leader.setStalled(false, host.QueueControl)
	s.runFor(250 * time.Millisecond)
	require.True(t, write.isSkipped)
}

// The first attempt is aborted on a1 alone, so a successor could still commit it.
func TestConflictAfterAnAbortOnOneOfTwoNodesIsUnknown(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	_, replica := s.serveAlone()
	insert := newPut("bookings", "k", "1")
	insert.Condition = api.IfAbsent
	write := newWrite("ALL CLUSTER ABORT ON (timeout=5ms)", insert)
	write.ID = api.RequestID{1}
	s.requireError(api.CodeUnknown, s.startCall("a1", write))
	s.commitWrite("async", newPut("bookings", "k", "2"))
	write.Scope = []byte("async")
	s.requireError(api.CodeUnknown, s.startCall("a1", write))
	replica.setStalled(false, host.QueueLog)
	s.runFor(time.Second)
	s.requireError(api.CodeConflict, s.startCall("a1", write))
}

// A successor without the abort record would commit the write by its proof, so no read may show that it is absent.
func TestReadAwaitsAnAbortRecordThatCanVanishUnnoticed(t *testing.T) {
	s := newScenario(t, twoDataNodes)
	leader, _ := s.serveAlone()
	leader.setStalled(true, host.QueueControl)
	s.startCall("a1", newWrite("ALL CLUSTER ABORT ON (timeout=5ms)", newPut("bookings", "k", "1")))
	s.runFor(20 * time.Millisecond)
	require.Positive(t, s.eventCounts["abort_logged"])
	read := s.startCall("a1", newGet("bookings", "k"))
	s.runFor(200 * time.Millisecond)
	require.False(t, read.isCompleted())
	leader.setStalled(false, host.QueueControl)
	require.False(t, s.requireSuccess(read).Found)
}
