package historycheck

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestSkippedEpochsExcuseNoLeader(t *testing.T) {
	const next = 8 + 500*api.EpochSkipUnit
	spans := epochSpans{7: {leader: 1, hasLeader: true}, next: {leader: 2, hasLeader: true}}
	require.True(t, spans.mayHaveLed(2, 8, next))
	require.False(t, spans.mayHaveLed(3, 8, next))
	require.False(t, spans.mayHaveLed(3, 7, next))

	spans[next+2] = epochSpan{leader: 2, hasLeader: true}
	require.True(t, spans.mayHaveLed(3, 8, next+2), "no receipt names the leader of one epoch")
}
