package replicastate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestStateFollowsMessagesAndLag(t *testing.T) {
	const node = api.NodeID(0)
	tracker := NewTracker(clockOrigin, 1<<node)
	now, lastIndex := clockOrigin, uint64(0)
	for index, step := range []struct {
		duration              time.Duration
		isHeard, isConfirming bool
		expected              State
		isUnsettled           bool
	}{
		{50 * ms, false, false, Live, true},
		{100 * ms, false, false, Unreachable, true},
		{settlingTime, false, false, Unreachable, false},
		{ms, true, false, CatchingUp, false},
		{ms, true, true, Live, true},
		{settlingTime, true, true, Live, false},
		{MaxLiveLag, true, false, Live, false},
		{2 * ms, true, false, CatchingUp, true},
		{time.Second, true, true, Live, false},
		{SilenceTimeout, false, false, Live, false},
		{ms, false, false, Unreachable, true},
	} {
		for range step.duration / ms {
			now += ms
			lastIndex++
			tracker.ObserveAppend(now, lastIndex, 0)
			if step.isConfirming {
				tracker.ObserveConfirm(now, node, lastIndex)
			}
			if step.isHeard {
				tracker.ObserveMessage(now, node)
			}
			tracker.Update(now)
		}
		require.Equal(t, step.expected, tracker.GetState(node), "step %d", index)
		require.Equal(t, step.expected == Live, tracker.GetLive().Contains(node), "step %d", index)
		require.Equal(t, step.isUnsettled, tracker.GetUnsettled().Contains(node), "step %d", index)
	}
}

func TestJoiningAndRemovedNodesAreNotLive(t *testing.T) {
	tracker := NewTracker(clockOrigin, 0b011)
	tracker.SetNodes(0b101, 0b100)
	for node := range tracker.GetNodes().All() {
		tracker.ObserveMessage(clockOrigin, node)
	}
	require.EqualValues(t, 0b001, tracker.GetLive())
	require.Equal(t, CatchingUp, tracker.GetState(2))
	require.False(t, tracker.GetUnsettled().Contains(1))
}

func TestHistoryStaysBoundedForDays(t *testing.T) {
	const probeInterval, probeCount = 100 * ms, 3 * 24 * 36000
	tracker := NewTracker(clockOrigin, 1)
	for index := range time.Duration(probeCount) {
		tracker.ObserveAppend(clockOrigin+index*probeInterval, uint64(index+1), 0)
	}
	assert.LessOrEqual(t, len(tracker.history.records), maxAppendRecords)
	now := clockOrigin + probeCount*probeInterval
	for unconfirmedCount := time.Duration(probeCount); unconfirmedCount > 0; unconfirmedCount /= 3 {
		tracker.ObserveConfirm(now, 0, uint64(probeCount-unconfirmedCount))
		assert.InEpsilon(t, unconfirmedCount*probeInterval, tracker.GetLag(now, 0), 0.05)
	}
}
