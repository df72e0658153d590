package sim

import (
	"iter"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// ruleContext evaluates canonical rule text without package scope, so that the oracle shares none of its
// errors. Its sets hold node.index values.
type ruleContext struct {
	groups  map[string]api.NodeSet
	cluster api.NodeSet
	leader  *node
}

func newRuleContext(state *metadata.State, leader *node) ruleContext {
	context := ruleContext{groups: map[string]api.NodeSet{}, leader: leader}
	for i := range state.Members {
		if member := &state.Members[i]; member.Role.IsVotingReplica() && !member.Adding && !member.Leaving {
			set := newNodeSet(leader.simulation.findNode(member.Name))
			context.groups[member.Group] |= set
			context.cluster |= set
		}
	}
	return context
}

var clausePattern = regexp.MustCompile(` (DEGRADE ON \(.*?\) TO |ABORT ON .*|LAG CONTROL .*)`)

// listStepRules returns the rules of a scope, given by its name or its text.
func listStepRules(state *metadata.State, scope string) []string {
	if named := state.FindScope(scope); named != nil {
		scope = named.Text
	}
	return strings.Split(strings.TrimSpace(clausePattern.ReplaceAllString(scope, "\n")), "\n")
}

// isRuleMet reports whether rule holds for a write that is durable and applied on those nodes.
func (c ruleContext) isRuleMet(rule string, durable, applied api.NodeSet) bool {
	if rule == "ASYNC" {
		return durable.Contains(c.leader.index)
	}
	for term := range strings.SplitSeq(rule, " AND ") {
		term, isVisible := strings.CutSuffix(term, " ON visible")
		quantity, target, _ := strings.Cut(strings.TrimPrefix(term, "ANY "), " ")
		for _, nodes := range c.listTargets(target) {
			count := getRequiredCount(quantity, nodes.Count())
			if (nodes&durable).Count() < count || (isVisible && (nodes&applied).Count() < count) {
				return false
			}
		}
	}
	return true
}

func getRequiredCount(quantity string, nodeCount int) int {
	if count, err := strconv.Atoi(quantity); err == nil {
		return count
	}
	if quantity == "MAJORITY" {
		return nodeCount/2 + 1
	}
	return max(nodeCount, 1)
}

// listTargets returns, in no order, the sets in each of which a term's quantity must confirm.
func (c ruleContext) listTargets(target string) (sets []api.NodeSet) {
	switch target {
	case "CLUSTER":
		return append(sets, c.cluster)
	case "ORIGIN_GROUP":
		return append(sets, c.groups[c.leader.group])
	case "NOT ORIGIN_GROUP":
		return append(sets, c.cluster&^c.groups[c.leader.group])
	case "FOR EACH GROUP IN CLUSTER":
		for _, nodes := range c.groups {
			sets = append(sets, nodes)
		}
		return sets
	default:
		return append(sets, c.groups[strings.Trim(target, "()")])
	}
}

// canMinorityMeet reports whether a subset of nodes that is at most half of the cluster meets rule.
func (c ruleContext) canMinorityMeet(rule string, nodes api.NodeSet) bool {
	for subset := range c.scanSubsets(nodes, 0) {
		if 2*subset.Count() <= c.cluster.Count() && c.isRuleMet(rule, subset, subset) {
			return true
		}
	}
	return false
}

// scanSubsets yields one of each kind of the nonempty subsets of nodes. A rule only counts nodes, so it cannot tell two
// of one group apart, unless one is the leader. marked holds further nodes that the caller tells from the others.
// Three groups of ten have some 2,400 kinds, and 2^30 subsets.
func (c ruleContext) scanSubsets(nodes, marked api.NodeSet) iter.Seq[api.NodeSet] {
	classes := []api.NodeSet{nodes}
	for _, divider := range append(slices.Sorted(maps.Values(c.groups)), newNodeSet(c.leader), marked) {
		var divided []api.NodeSet
		for _, class := range classes {
			divided = append(divided, class&divider, class&^divider)
		}
		classes = slices.DeleteFunc(divided, func(class api.NodeSet) bool { return class == 0 })
	}
	return func(yield func(api.NodeSet) bool) { extendSubset(0, classes, yield) }
}

// extendSubset yields subset with each number of the nodes of each of classes. It returns false once yield has.
func extendSubset(subset api.NodeSet, classes []api.NodeSet, yield func(api.NodeSet) bool) bool {
	if len(classes) == 0 {
		return subset == 0 || yield(subset)
	}
	for chosen := classes[0]; chosen != 0; chosen &= chosen - 1 {
		if !extendSubset(subset|chosen, classes[1:], yield) {
			return false
		}
	}
	return extendSubset(subset, classes[1:], yield)
}
