package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// In these cases RetainBytes holds 9 s of the log. See journal/log-for-absent-members.md.

const (
	longAbsence = 16 * time.Second
	// trimSlackBytes covers the writes until the next report of the members' indexes, the next flush and the next trim.
	trimSlackBytes = 3 * writeRate
)

// newAbsenceScenario returns once the peers have trimmed their logs for the first time.
func newAbsenceScenario(t *testing.T, members topology, replica string) *catchUpScenario {
	s := newCatchUpScenario(t, members, replica, 10)
	s.setSpareLogBytes(1 << 40)
	s.runFor(11 * time.Second)
	require.NotZero(t, s.findNode("a2").disk.log.base.Index)
	return s
}

func (s *scenario) setSpareLogBytes(byteCount int64) {
	s.config.spareLogBytes = byteCount
	for _, n := range s.nodes {
		if p := n.process; n.hasGateway() {
			p.engineHost.Post(func() { p.engine.SetSpareLogBytes(byteCount) })
		}
	}
}

func (s *scenario) requireLogBytesAtMost(maxBytes float64, names string) {
	s.t.Helper()
	for _, n := range s.getNodes(names) {
		byteCount := 0
		for _, frame := range n.disk.log.frames {
			byteCount += len(frame.Data)
		}
		require.LessOrEqual(s.t, float64(byteCount), maxBytes, n.name)
	}
}

func (s *catchUpScenario) requireReturn(expectedRebuildCount int) {
	s.t.Helper()
	s.startNodes(s.replica.name)
	require.Less(s.t, s.measureCatchUp(10*time.Second), 10*time.Second)
	require.Equal(s.t, expectedRebuildCount, s.eventCounts["rebuild_finished"])
}

func TestLogIsKeptForAnAbsentMemberUntilItReturns(t *testing.T) {
	s := newAbsenceScenario(t, threeNodes, "a3")
	s.killNodes("a3")
	s.runFor(longAbsence)
	s.requireReturn(0)
	s.runFor(3 * time.Second)
	s.requireLogBytesAtMost(retainedBytes+trimSlackBytes, "a1,a2,a3")
	require.Zero(t, s.eventCounts["member_log_released"])
}

// After the second restart no node knows where the log of a3 ends.
func TestLogOfAnAbsentMemberSurvivesRestartsAndFailovers(t *testing.T) {
	s := newAbsenceScenario(t, topology{1, 3, true}, "a3")
	s.killNodes("a3")
	s.runFor(longAbsence)
	for _, names := range []string{"a2", "a1,a2"} {
		s.killNodes(names)
		s.runFor(time.Second)
		s.startNodes(names)
		s.runFor(5 * time.Second)
	}
	s.requireReturn(0)
}

func TestLogIsKeptForAnAbsentLeader(t *testing.T) {
	s := newAbsenceScenario(t, threeNodes, "a1")
	s.killNodes("a1")
	s.runFor(longAbsence)
	s.requireReturn(0)
}

// The log of a member that does not return is released entirely, and does not hide a later absence.
func TestLogOfAnAbsentMemberIsLimitedByTheSpareSpace(t *testing.T) {
	const spareBytes = 10 * writeRate
	s := newAbsenceScenario(t, topology{1, 5, false}, "a4")
	s.setSpareLogBytes(int64(spareBytes))
	s.killNodes("a5")
	for range 25 {
		s.runFor(time.Second)
		s.requireLogBytesAtMost(retainedBytes+spareBytes+trimSlackBytes, "a1,a2,a3,a4")
	}
	s.requireLogBytesAtMost(retainedBytes+trimSlackBytes, "a1,a2,a3,a4")
	require.Equal(t, 4, s.eventCounts["member_log_released"])
	s.killNodes("a4")
	s.runFor(longAbsence)
	s.requireReturn(0)
}

func TestLogOfAnAbsentMemberYieldsToOtherFiles(t *testing.T) {
	s := newAbsenceScenario(t, threeNodes, "a3")
	s.killNodes("a3")
	s.runFor(longAbsence)
	s.setSpareLogBytes(0)
	s.runFor(1100 * time.Millisecond)
	s.requireLogBytesAtMost(retainedBytes+trimSlackBytes, "a1,a2")
	s.requireReturn(1)
}
