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
		check, later := successorCheck{rateProbedAt: startedAt}, startedAt+10*time.Second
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
