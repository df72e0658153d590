package merge

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

// A write needs no decision if any half of the data nodes meets one of its steps: its copy is safe only on such a half.
// That holds for the data nodes that the write was admitted under. Nodes can be added and removed while a fence stands,
// and half of the present ones may then meet no step. So the nodes of the fence's epoch first store such an orphan, as
// in copy.go. If an operator has removed or given up too many of them, the write is merged as an undecided one.

// topologyChange describes how the present data nodes relate to those of a fence's epoch.
type topologyChange struct {
	// halfRule needs half of each of metadata.Fence.Topologies.
	halfRule scope.Rule
	// impliedGrants holds the fence's grants whose rule every safe copy meets.
	impliedGrants []metadata.Grant
}

func newHalfRule(topologies ...api.NodeSet) (rule scope.Rule) {
	for _, nodes := range topologies {
		rule.Terms = append(rule.Terms, scope.Term{Nodes: nodes, Count: (nodes.Count() + 1) / 2})
	}
	return rule
}

// findTopologyChange returns nil if every safe copy is on half of the data nodes of fence's epoch.
func (m *Merger) findTopologyChange(fence *metadata.Fence) *topologyChange {
	halfRule, presentRule := newHalfRule(fence.Topologies...), newHalfRule(m.state.GetTopology().GetNodes())
	if presentRule.Implies(halfRule) {
		return nil
	}
	isUnimplied := func(grant metadata.Grant) bool { return !grant.Rule.Async && !presentRule.Implies(grant.Rule) }
	return &topologyChange{halfRule, slices.DeleteFunc(slices.Clone(fence.Grants), isUnimplied)}
}

// updateTopology applies the present membership to j. Its heldCopies were selected under the earlier one.
func (m *Merger) updateTopology(j *job, fence *metadata.Fence) {
	dataNodes := m.state.GetTopology().GetNodes()
	j.isOutdated = j.isOutdated || (dataNodes != j.dataNodes && len(j.heldCopies) > 0)
	j.dataNodes, j.topologyChange, j.formerNodes = dataNodes, m.findTopologyChange(fence), m.listFormerNodes(fence)
}

// listFormerNodes returns the data nodes of fence's epoch that can store its orphans, at present or after a restart.
func (m *Merger) listFormerNodes(fence *metadata.Fence) (nodes api.NodeSet) {
	for node := range (newHalfRule(fence.Topologies...).GetNodes() & m.state.GetVotingReplicas()).All() {
		member := m.state.GetMember(node)
		isDeclared := getDeclaredNodes(fence).Contains(node) || (member.Predecessor.IsBarred && !member.CaughtUp)
		// Relayed orphans would conceal that the node's files end before their known end.
		mayBeImage := fence.GetKnownEnd(node) > fence.AfterIndex
		if !mayBeImage && (!isDeclared || m.listReporters(fence).Contains(node)) {
			nodes = nodes.With(node)
		}
	}
	return nodes
}

// listUnmetRules returns nil if the orphan at index has met a step, or will with its copy. Otherwise it has met one once
// its holders meet any rule of the result.
func (s *selector) listUnmetRules(index uint64, write *logentry.Entry) []scope.Rule {
	change := s.topologyChange
	if change == nil || write.NeedsDecision || index <= s.lastMerged || s.decided[index] ||
		HasGrantFor(change.impliedGrants, write) {
		return nil
	}
	rules := []scope.Rule{change.halfRule}
	for i := range s.fence.Grants {
		if HasGrantFor(s.fence.Grants[i:i+1], write) {
			rules = append(rules, s.fence.Grants[i].Rule)
		}
	}
	if isAnyRuleMet(rules, findHolders(index, s.logs)) {
		return nil
	}
	return rules
}

func isAnyRuleMet(rules []scope.Rule, nodes api.NodeSet) bool {
	return slices.ContainsFunc(rules, func(rule scope.Rule) bool { return rule.IsMetBy(nodes) })
}

// findFormerTargets returns those of formerNodes that are not holders, if holders meet one of rules only with them.
func findFormerTargets(rules []scope.Rule, holders, formerNodes api.NodeSet) api.NodeSet {
	if isAnyRuleMet(rules, holders) || !isAnyRuleMet(rules, holders|formerNodes) {
		return 0
	}
	return formerNodes &^ holders
}
