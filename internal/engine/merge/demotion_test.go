package merge

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// newDemotionFixture returns a fence whose grant omits replica, which has since become a read replica.
func newDemotionFixture(t *testing.T) *fixture {
	f := newFixture(t)
	f.getFence().Grants[0].Eligible = allNodes.Without(replica)
	f.state.Members[replica].Role = metadata.RoleReadReplica
	f.addOrphanedWrites(replica, 11)
	return f
}

// F931: the old leader has rolled back a write that the demoted node still has.
func TestOrphansOfADemotedNodeAreMerged(t *testing.T) {
	f := newDemotionFixture(t)
	f.nodes[oldLeader].report.CompleteEpoch = 0
	f.requireLift(11)
	f.requireMerged(11)
	require.Empty(t, f.getFence().Offers, "no declare-lost ends the wait for a read replica")
}

func TestOrphansOfADemotedNodeTurnALossCheckIntoARecord(t *testing.T) {
	router := metadata.GatewayID{Node: api.NoNode, Router: 1}
	for name, unreported := range map[string]metadata.Unreported{
		"demoted after the lift":  {Nodes: api.NodeSet(0).With(replica)},
		"demoted before the lift": {GatewayIDs: []metadata.GatewayID{router}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newDemotionFixture(t)
			loss := metadata.Loss{Epoch: fencedEpoch, AfterIndex: forkIndex, Gateways: []metadata.Gateway{{GatewayID: router}}}
			f.state.Fences, f.state.LossChecks = nil, []metadata.LossCheck{{Loss: loss, Unreported: unreported}}
			f.merger.SetState(f.state)
			f.nodes[replica].isDown = true
			f.runUntil(func() bool { return false })
			for _, command := range f.commands {
				require.Zero(t, command.UpdateLossCheck.ClearedNodes)
			}

			f.nodes[replica].isDown = false
			expected := &metadata.UpdateLossCheck{CheckEpoch: fencedEpoch, IsLost: true, IsPossible: true}
			require.Equal(t, expected, f.requireCommand().UpdateLossCheck)
		})
	}
}
