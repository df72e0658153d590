package scope

import (
	"fmt"
	"strings"

	"github.com/tervola/quorate/internal/api"
)

// Explanation says what each step of a scope guarantees on one topology.
type Explanation struct {
	Text string `json:"text"`
	// OriginGroup is the group of the write leader that the explanation assumes.
	OriginGroup string            `json:"origin_group"`
	Groups      []string          `json:"groups"`
	Steps       []StepExplanation `json:"steps"`
}

// StepExplanation describes the rule of one step.
type StepExplanation struct {
	Rule    string `json:"rule"`
	Timeout string `json:"timeout"`
	// Survives holds the permanent losses after which a write with this rule in its receipt has a copy.
	Survives Tolerance `json:"survives"`
	// Available holds the outages during which the rule can still be met by the current leader.
	Available Tolerance `json:"available"`
	// AtRisk is set for ASYNC.
	AtRisk bool `json:"at_risk"`
	// MayFence is set if the rule does not imply a majority of the data nodes. A failover that cannot reach
	// enough of its nodes then fences the tables that were written under it.
	MayFence bool `json:"may_fence"`
}

// Tolerance is a set of failures.
type Tolerance struct {
	// NodeCount is the number of data nodes that may fail, whichever they are. It is never overstated.
	NodeCount int `json:"node_count"`
	// Groups holds each group that may fail as a whole while the other nodes do not.
	Groups []string `json:"groups"`
}

// Explain describes a scope that was compiled against topology.
func Explain(scope *Scope, topology Topology) Explanation {
	nodes := topology.GetNodes()
	leader, _ := topology.findOrigin()
	explanation := Explanation{Text: scope.Text}
	for _, group := range topology.Groups {
		explanation.Groups = append(explanation.Groups, group.Name)
		if group.Nodes&leader != 0 {
			explanation.OriginGroup = group.Name
		}
	}
	for _, step := range scope.Steps {
		explanation.Steps = append(explanation.Steps, StepExplanation{
			Rule:      step.Rule.Text,
			Timeout:   step.Timeout.String(),
			Survives:  step.Rule.findSurvivedLosses(topology),
			Available: step.Rule.findToleratedOutages(topology),
			AtRisk:    step.Rule.Async,
			MayFence:  !step.Rule.Implies(NewBaseRule(nodes)),
		})
	}
	return explanation
}

// findSurvivedLosses relies on this: a write is lost only if the lost nodes alone meet its rule.
func (r Rule) findSurvivedLosses(topology Topology) Tolerance {
	nodes := topology.GetNodes()
	copyCount := 1
	for copyCount < nodes.Count() && r.Implies(NewRule("", nodes, copyCount+1)) {
		copyCount++
	}
	return Tolerance{copyCount - 1, topology.selectGroupNames(func(lost api.NodeSet) bool { return !r.IsMetBy(lost) })}
}

func (r Rule) findToleratedOutages(topology Topology) Tolerance {
	spareCount := api.MaxMembers
	for _, term := range r.Terms {
		spareCount = min(spareCount, term.Nodes.Count()-term.Count)
	}
	if r.Async {
		// Any data node that leads meets ASYNC.
		spareCount = topology.GetNodes().Count() - 1
		r = NewRule(r.Text, topology.GetNodes(), 1)
	}
	return Tolerance{spareCount, topology.selectGroupNames(func(down api.NodeSet) bool { return r.IsMetBy(^down) })}
}

func (t Topology) selectGroupNames(isSelected func(api.NodeSet) bool) []string {
	names := []string{}
	for _, group := range t.Groups {
		if isSelected(group.Nodes) {
			names = append(names, group.Name)
		}
	}
	return names
}

// FormatText returns the explanation for a terminal.
func (e Explanation) FormatText() string {
	var text strings.Builder
	fmt.Fprintln(&text, e.Text)
	for i, step := range e.Steps {
		outcome := fmt.Sprintf("step %d comes into force", i+2)
		if i == len(e.Steps)-1 {
			outcome = "the write is aborted"
		}
		fmt.Fprintf(&text, "\nStep %d: %s\n", i+1, step.Rule)
		fmt.Fprintf(&text, "  A write survives the loss of:  %s\n", step.Survives.formatText(len(e.Groups)))
		fmt.Fprintf(&text, "  The rule can be met without:   %s\n", step.Available.formatText(len(e.Groups)))
		fmt.Fprintf(&text, "  If it is not met within %s, %s.\n", step.Timeout, outcome)
		if step.AtRisk {
			fmt.Fprintln(&text, "  Receipts have at_risk = 1: the write may be lost if its leader is permanently lost.")
		}
		if step.MayFence {
			fmt.Fprintln(&text, "  It is weaker than MAJORITY CLUSTER: a failover may fence its tables until its nodes return.")
		}
	}
	fmt.Fprintf(&text, "\nORIGIN_GROUP is %s and follows the write leader. Every write also needs a leader, which needs\n",
		e.OriginGroup)
	fmt.Fprintln(&text, "a majority of all members, the witness included.")
	return text.String()
}

func (t Tolerance) formatText(groupCount int) string {
	text := fmt.Sprintf("any %d data nodes", t.NodeCount)
	switch t.NodeCount {
	case 0:
		text = "no data node in the worst case"
	case 1:
		text = "any 1 data node"
	}
	switch len(t.Groups) {
	case 0:
		return text
	case groupCount:
		return text + "; any one whole group"
	default:
		return text + "; the whole of group " + strings.Join(t.Groups, " or ")
	}
}
