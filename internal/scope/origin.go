package scope

import (
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/api"
)

// UsesOriginGroup reports whether the text of a scope or rule may name the leader's group.
func UsesOriginGroup(text string) bool {
	return strings.Contains(strings.ToUpper(text), "ORIGIN")
}

// DependsOnLeader reports whether the rule with that Rule.Text means other nodes under another leader.
func DependsOnLeader(ruleText string) bool {
	return ruleText == "ASYNC" || strings.Contains(ruleText, "ORIGIN_GROUP")
}

// GetFloor returns the rule of the last step.
func (s *Scope) GetFloor() Rule { return s.Steps[len(s.Steps)-1].Rule }

// CanCommitWith reports whether the leader, together with confirmations from nodes, meets a step.
func (s *Scope) CanCommitWith(nodes api.NodeSet) bool {
	return slices.ContainsFunc(s.Steps, func(step Step) bool { return step.Rule.Async || step.Rule.IsMetBy(nodes) })
}

// FormatRules returns the text of a scope with the rules of s. Scopes that differ only in their timing have the same.
func (s *Scope) FormatRules() string {
	rules := make([]string, len(s.Steps))
	for i, step := range s.Steps {
		rules[i] = step.Rule.Text
	}
	return strings.Join(rules, " DEGRADE ON (timeout=1s) TO ")
}
