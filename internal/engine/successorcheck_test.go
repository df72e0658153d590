package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// F417: one leader can ask with a rate and without one, as its stall changes.
func TestAnswersCountOnlyForTheirKindOfSuccessorQuery(t *testing.T) {
	const peer, startedAt = api.NodeID(1), time.Minute
	nodes := api.NodeSet(0).With(peer)
	passageQuery, rateQuery := metadata.SuccessorQuery{Nodes: nodes}, metadata.SuccessorQuery{Nodes: nodes, LogRate: 1}

	t.Run("with a rate", func(t *testing.T) {
		check, later := successorCheck{rateProbedAt: startedAt, measured: nodes, unanswered: nodes}, startedAt+10*time.Second
		check.recordLogAnswer(startedAt, peer)
		require.Zero(t, check.selectReached(startedAt, rateQuery))
		check.startTransfers(startedAt, rateQuery.LogRate)
		check.recordLogAnswer(startedAt, peer)
		check.gatewayAnswers[peer] = later + passageAnswerLifetime
		require.Equal(t, nodes, check.selectReached(later, rateQuery))
		require.Zero(t, check.selectReached(later, passageQuery))
		require.Equal(t, startedAt+rateProbeInterval, check.getProbeTime(true))
	})
	t.Run("without a rate", func(t *testing.T) {
		check := successorCheck{passageProbedAt: startedAt}
		check.recordLogAnswer(startedAt, peer)
		check.gatewayAnswers[peer] = startedAt + passageAnswerLifetime
		require.Equal(t, nodes, check.selectReached(startedAt, passageQuery))
		require.Zero(t, check.selectReached(startedAt, rateQuery))
		require.Equal(t, startedAt+passageProbeInterval, check.getProbeTime(true))
	})
}

// The rate would need a probe above maxRateProbeBytes, so the smaller one has less time. Its round trip does not count.
func TestRateProbeMustArriveAtItsRate(t *testing.T) {
	const peer, startedAt, roundTrip, transferDuration = api.NodeID(1), time.Minute, 200 * time.Millisecond, 100 * time.Millisecond
	query := metadata.SuccessorQuery{Nodes: api.NodeSet(0).With(peer), LogRate: 10 * maxRateProbeBytes}
	for duration, expected := range map[time.Duration]api.NodeSet{transferDuration * 9 / 10: query.Nodes, transferDuration * 11 / 10: 0} {
		check := successorCheck{rateProbedAt: startedAt, measured: query.Nodes, unanswered: query.Nodes}
		check.recordLogAnswer(startedAt+roundTrip, peer)
		_, byteCount := check.startTransfers(startedAt+roundTrip, query.LogRate)
		require.Equal(t, maxRateProbeBytes, byteCount)
		check.recordLogAnswer(startedAt+2*roundTrip+duration, peer)
		require.Equal(t, expected, check.selectReached(startedAt+time.Second, query))
	}
}
