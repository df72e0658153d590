package metadata

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/scope"
)

// A grant is covered unless some write can have met it, and be missing from every report although at most
// RollbackLimit reports are wrong. A wrong report matters only while another eligible node can still answer.
func TestCoverageAgreesWithEnumerationOfWrites(t *testing.T) {
	const nodes = api.NodeSet(0b111111)
	random := rand.New(rand.NewPCG(1, 1))
	drawSet := func() api.NodeSet { return api.NodeSet(random.Uint64()) & nodes }
	for range 12000 {
		grant := Grant{Rule: scope.NewRule("", nodes, 1+random.IntN(nodes.Count())), Eligible: drawSet()}
		grant.Eligible |= drawSet()
		coverage := Coverage{Accounted: drawSet(), Uncertain: drawSet(), Lost: drawSet(), RollbackLimit: random.IntN(4)}
		canWait := grant.Eligible&^coverage.Accounted&^coverage.Lost != 0
		expected := true
		for holders := range nodes + 1 {
			reporters := holders & coverage.Accounted
			mayBeWrong := reporters.Count() <= max(coverage.RollbackLimit, 1) && reporters&^coverage.Uncertain == 0
			isMissing := reporters == 0 || (canWait && mayBeWrong)
			if holders&^grant.Eligible == 0 && grant.Rule.IsMetBy(holders) && isMissing {
				expected = false
			}
		}
		require.Equal(t, expected, grant.IsCoveredBy(coverage), "%+v, %+v", grant, coverage)
	}
}
