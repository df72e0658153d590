package scope

import "github.com/tervola/quorate/internal/api"

// maxImplicationSteps bounds one search. Rules with a few terms need a few dozen steps.
const maxImplicationSteps = 2000

// Implies reports whether every set of nodes that meets r also meets other, ignoring visibility.
// It reports false if the search exceeds its bound.
func (r Rule) Implies(other Rule) bool {
	search := implicationSearch{rule: r, remainingSteps: maxImplicationSteps}
	for _, term := range other.Terms {
		// A counterexample has every node outside term and fewer than term.Count inside it.
		if search.canMeet(^term.Nodes, term.Nodes, term.Count-1) {
			return false
		}
	}
	return true
}

// ImpliesWithVisibility is Implies, and also requires the visible terms of r to imply those of other.
func (r Rule) ImpliesWithVisibility(other Rule) bool {
	return r.Implies(other) && r.selectVisible().Implies(other.selectVisible())
}

type implicationSearch struct {
	rule           Rule
	remainingSteps int
}

// canMeet reports whether chosen plus at most budget of candidates meets the rule.
func (s *implicationSearch) canMeet(chosen, candidates api.NodeSet, budget int) bool {
	s.remainingSteps--
	if s.remainingSteps < 0 {
		return true
	}
	// Unmet terms with disjoint candidates need separate nodes, which bounds the cost from below.
	var useful api.NodeSet
	minimumCost := 0
	for _, term := range s.rule.Terms {
		shortfall, available := term.Count-(term.Nodes&chosen).Count(), term.Nodes&candidates
		if shortfall > min(budget, available.Count()) {
			return false
		}
		if shortfall > 0 && available&useful == 0 {
			useful = useful | available
			minimumCost = minimumCost + shortfall
		}
	}
	if minimumCost == 0 || minimumCost > budget {
		return minimumCost == 0
	}
	// Take one useful node, or none of the nodes that belong to exactly the same terms.
	node, equivalent := useful&-useful, candidates
	for _, term := range s.rule.Terms {
		if term.Nodes&node != 0 {
			equivalent &= term.Nodes
		} else {
			equivalent &^= term.Nodes
		}
	}
	return s.canMeet(chosen|node, candidates&^node, budget-1) || s.canMeet(chosen, candidates&^equivalent, budget)
}
