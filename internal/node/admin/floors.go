package admin

import (
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

// explainUnmetFloor returns "" if the confirming nodes meet floor under topology.Leader. verb is "is" or "would be".
func explainUnmetFloor(
	state *metadata.State, topology scope.Topology, floor metadata.Floor, confirming api.NodeSet, verb string,
) string {
	compiled, err := scope.Compile(floor.Text, topology)
	switch {
	case err != nil && floor.Use == metadata.UseNone:
		return "" // A built-in scope, such as any_two, can be impossible in a small cluster.
	case err != nil:
		return fmt.Sprintf("%s %s invalid: %v", floor.Subject, verb, err)
	case floor.IsStatic:
		if step := findStepBelowMinimum(compiled, floor.MinimumRule, topology); step != "" {
			return fmt.Sprintf("the step %s of %s %s below the minimum rule %s", step, floor.Subject, verb, floor.MinimumRule)
		}
		return ""
	case compiled.CanCommitWith(confirming):
		return ""
	}
	rule := compiled.GetFloor()
	return fmt.Sprintf("the floor %s of %s %s unreachable, with %s down or behind",
		rule.Text, floor.Subject, verb, state.FormatNodes(rule.GetNodes()&^confirming))
}

// findStepBelowMinimum returns the text of a step of compiled for which the leader refuses writes, or "". An invalid
// minimumRule refuses every step.
func findStepBelowMinimum(compiled *scope.Scope, minimumRule string, topology scope.Topology) string {
	if minimumRule == "" {
		return ""
	}
	minimum, err := scope.CompileRule(minimumRule, topology)
	if err != nil {
		return compiled.GetFloor().Text
	}
	return compiled.FindStepBelow(minimum)
}

// listFloorWarnings describes the floors in use that the leader cannot meet, once for each distinct condition.
func listFloorWarnings(state *metadata.State, leader *api.LeaderStatus) (warnings []string) {
	if leader.Epoch != state.Epoch || state.Leader == api.NoNode {
		return nil
	}
	var confirming api.NodeSet
	for _, replica := range leader.Replicas {
		if member := state.FindMember(replica.Name); member != nil && isConfirming(&replica) {
			confirming = confirming.With(member.ID)
		}
	}
	var examined []metadata.Floor
	for _, floor := range state.ListFloors() {
		if floor.Use == metadata.UseNone || slices.ContainsFunc(examined, floor.HasSameCondition) {
			continue
		}
		examined = append(examined, floor)
		cause := explainUnmetFloor(state, state.GetTopology(), floor, confirming, "is")
		if cause == "" {
			continue
		}
		warning := fmt.Sprintf("Under the leader %s, %s.", state.GetNodeName(state.Leader), cause)
		if floor.DependsOnLeader() {
			warning += " It hands over by itself once another group can meet more of the floors in use."
		}
		warnings = append(warnings, warning)
	}
	return warnings
}

func isConfirming(replica *api.ReplicaStatus) bool {
	return replica.State == "leader" || replica.State == "streaming" || replica.Applying
}
