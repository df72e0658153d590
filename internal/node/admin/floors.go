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
	case compiled.CanCommitWith(confirming):
		return ""
	}
	rule := compiled.GetFloor()
	return fmt.Sprintf("the floor %s of %s %s unreachable, with %s down or behind",
		rule.Text, floor.Subject, verb, state.FormatNodes(rule.GetNodes()&^confirming))
}

// listFloorWarnings describes the floors in use that the leader cannot meet, once for each distinct scope text.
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
	var texts []string
	for _, floor := range state.ListFloors() {
		if floor.Use == metadata.UseNone || slices.Contains(texts, floor.Text) {
			continue
		}
		texts = append(texts, floor.Text)
		cause := explainUnmetFloor(state, state.GetTopology(), floor, confirming, "is")
		if cause == "" {
			continue
		}
		warning := fmt.Sprintf("Under the leader %s, %s.", state.GetNodeName(state.Leader), cause)
		if scope.UsesOriginGroup(floor.Text) {
			warning += " It hands over by itself once another group can meet more of the floors in use."
		}
		warnings = append(warnings, warning)
	}
	return warnings
}

func isConfirming(replica *api.ReplicaStatus) bool {
	return replica.State == "leader" || replica.State == "streaming" || replica.Applying
}
