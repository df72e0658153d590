package merge

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
)

// A grant is covered once no eligible node can report any more, even if a replaced disk and a restarted node could have
// met it. A write without a decision may then have been acknowledged, or may never have met a step. Dropping it could
// lose the first, and merging it would commit the second below its floor. So the fence awaits that disk, which decides
// it, or an operator's declare-lost, which merges it.

// getDeclaredNodes returns the nodes whose incarnation of the fence's epoch an operator has given up.
func getDeclaredNodes(fence *metadata.Fence) api.NodeSet {
	nodes := fence.Lost
	for node, predecessor := range fence.Predecessors {
		if predecessor.IsBarred {
			nodes = nodes.With(node)
		}
	}
	return nodes
}

// listUndeclaredGrants returns the doubtful and the abandoned grants with an unaccounted node that no operator has
// given up. Eligible holds only those nodes.
func (m *Merger) listUndeclaredGrants(fence *metadata.Fence, abandoned []metadata.Grant) (grants []metadata.Grant) {
	coverage := m.describeCoverage(fence)
	for _, grant := range slices.Concat(abandoned, fence.ListDoubtfulGrants(coverage)) {
		grant.Eligible &^= coverage.Accounted | getDeclaredNodes(fence)
		// Under an abandoned rule, an earlier leader may already have merged such a write.
		if grant.Eligible != 0 && !grant.Rule.Async && !slices.Contains(fence.AbandonedRules, grant.Rule.Text) {
			grants = append(grants, grant)
		}
	}
	return grants
}

// findAwaitedDisks returns the nodes whose replaced disks may hold the decision of a write that a job has found.
func (m *Merger) findAwaitedDisks(fence *metadata.Fence, abandoned []metadata.Grant) (awaited api.NodeSet) {
	rules := m.resolutions[fence.Epoch].awaitedRules
	if len(rules) == 0 {
		return 0
	}
	for _, grant := range m.listUndeclaredGrants(fence, abandoned) {
		if slices.Contains(rules, grant.Rule.Text) {
			awaited |= grant.Eligible
		}
	}
	return awaited
}

// findRuleToAwait ends the selection at an undecided write that may have relied on an undeclared grant.
func (s *selector) findRuleToAwait(index uint64, write *logentry.Entry) {
	for i := 0; i < len(s.undeclared) && s.ruleToAwait == "" && s.isUndecided(index, write); i++ {
		if HasGrantFor(s.undeclared[i:i+1], write) {
			s.ruleToAwait = s.undeclared[i].Rule.Text
		}
	}
}
