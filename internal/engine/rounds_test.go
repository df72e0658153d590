package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

func TestBusyLeaderStartsARoundOnlyForSlowFramesOrATTL(t *testing.T) {
	const arrivedAt = time.Hour
	rounds := roundPacer{framedAt: arrivedAt - 1}
	rounds.requireRound(arrivedAt)
	isDue, deadline := rounds.takeRound(arrivedAt+1, 0, true)
	require.False(t, isDue)
	require.Equal(t, rounds.framedAt+maxFrameProofAge, deadline)

	rounds.framedAt = arrivedAt + 1
	isDue, _ = rounds.takeRound(2*arrivedAt, 0, true)
	require.False(t, isDue, "a frame has followed the arrival")

	rounds.ttlAt = arrivedAt
	isDue, _ = rounds.takeRound(arrivedAt+2, 0, true)
	require.True(t, isDue)
}

func TestFrameConfirmsTheEpochIfItsReceiversAreHalfOfTheMembersAndMeetALogGrant(t *testing.T) {
	for _, test := range []struct {
		members, receivers api.NodeSet
		meetsLogGrant      bool
		expected           host.Time
	}{
		{0b1111, 0b0011, true, 100},
		{0b1111, 0b0011, false, 0},
		{0b111, 0b001, true, 0}, // One of two data nodes has a log grant of its own.
	} {
		window := frameWindow{members: test.members}
		window.frames.PushBack(sentFrame{lastIndex: 5, cutAt: 100})
		window.frames.PushBack(sentFrame{lastIndex: 6, cutAt: 200})
		listReceivers := func(index uint64) api.NodeSet {
			if index > 5 {
				return 0b1
			}
			return test.receivers
		}
		window.confirmEpoch(listReceivers, func(nodes api.NodeSet) bool { return test.meetsLogGrant && nodes == test.receivers })
		require.Equal(t, test.expected, window.confirmedAt, "%+v", test)
	}
}
