package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

func TestWriteBecomesVisibleWithoutAnotherFrame(t *testing.T) {
	s := newScenario(t, threeByThree)
	const scope = "ALL CLUSTER ON visible DEGRADE ON (timeout=1s) TO MAJORITY CLUSTER" // It needs no decision.
	receipt := s.commitWrite(scope, newPut("bookings", "k", "1"))
	require.Equal(t, "ALL CLUSTER ON visible", receipt.Rule)
	require.Equal(t, receipt.Position, s.findLeader().disk.log.getLast())
}

// The second write keeps the commit index within what b1 holds, while the first one's abort record is beyond it.
func TestCommitNoticeWaitsForTheAbortRecord(t *testing.T) {
	s := newScenario(t, threeByThree)
	const scope = "ALL CLUSTER ABORT ON (timeout=100ms)" // It ends before the writes would be suspended.
	s.findNode("c3").process.setAllPaused(true)
	first := s.startCall("a1", newWrite(scope, newPut("bookings", "first", "1")))
	s.runFor(30 * time.Millisecond)
	second := s.startCall("a1", newWrite(scope, newPut("bookings", "second", "1")))
	s.runFor(5 * time.Millisecond)
	s.findNode("b1").setStalled(true, host.QueueLog)
	s.requireError(api.CodeAborted, first)
	s.requireError(api.CodeAborted, second)
	s.findNode("b1").heal()
	s.runFor(300 * time.Millisecond)
	read := newGet("bookings", "first")
	read.Consistency = api.Stale
	read.MaxStaleness = 200 * time.Millisecond
	require.False(t, s.requireSuccess(s.startCall("b1", read)).Found)
}

// Space returns between two appends that are both with the log's worker.
func TestAppendBehindAFailedOneLeavesNoGap(t *testing.T) {
	s := newScenario(t, threeByThree)
	replica := s.findNode("b1")
	for range 5 {
		replica.isDiskFull = true
		replica.setStalled(true, host.QueueLog)
		s.commitWrite("majority", newPut("bookings", "k", "1"))
		s.commitWrite("majority", newPut("bookings", "k", "2"))
		s.runFor(5 * time.Millisecond)
		first := replica.process.serial[host.QueueLog][0]
		replica.setStalled(false, host.QueueLog)
		s.requireCondition(func() bool { return first.work == nil })
		replica.isDiskFull = false
		s.commitWrite("all", newPut("bookings", "k", "3"))
	}
	require.Positive(t, s.eventCounts["log_disk_full"])
}
