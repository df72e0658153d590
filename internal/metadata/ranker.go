package metadata

import (
	"reflect"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/scope"
)

// maxRankedFloors bounds the distinct scope texts that the control loop compiles to rank leaders.
const maxRankedFloors = 64

// Ranker ranks leaders. It caches the floors of one State that depend on the leader's group.
type Ranker struct {
	state  *State
	groups []scope.Group
	floors []Floor
	// compiled holds, for the Text and the MinimumRule of each floor, its scope under a leader in each of groups; nil where it has none.
	compiled map[string][]*scope.Scope
}

// RankLeader ranks node, given the data nodes that are available to confirm writes. preferred may be empty.
func (r *Ranker) RankLeader(state *State, node api.NodeID, available, preferred api.NodeSet) LeaderRank {
	r.setState(state)
	origin := state.SelectOriginGroup()
	return LeaderRank{
		Unmet:              r.countUnmet(node, available),
		IsOutsidePreferred: preferred != 0 && !preferred.Contains(node),
		IsOutsideOrigin:    origin != 0 && !origin.Contains(node),
	}
}

// SelectBestLeaders returns those of nodes that share the best rank.
func SelectBestLeaders(nodes api.NodeSet, rankLeader func(api.NodeID) LeaderRank) (best api.NodeSet) {
	var bestRank LeaderRank
	for node := range nodes.All() {
		rank := rankLeader(node)
		if best == 0 || rank.Compare(bestRank) < 0 {
			best = 0
			bestRank = rank
		}
		if rank == bestRank {
			best = best.With(node)
		}
	}
	return best
}

// setState compiles only the texts that are new, unless the groups have changed.
func (r *Ranker) setState(state *State) {
	if state == r.state {
		return
	}
	previous, groups := r.compiled, state.GetTopology().Groups
	if !reflect.DeepEqual(groups, r.groups) {
		previous = nil
	}
	*r = Ranker{state: state, groups: groups, compiled: map[string][]*scope.Scope{}}
	for _, floor := range state.ListFloors() {
		// SentScopes already has each use without a minimum rule that depends on the leader.
		isRedundant := (floor.IsStatic && floor.MinimumRule == "") || slices.ContainsFunc(r.floors, floor.HasSameCondition)
		if isRedundant || !floor.DependsOnLeader() || len(r.floors) == maxRankedFloors {
			continue
		}
		r.floors = append(r.floors, floor)
		for _, text := range []string{floor.Text, floor.MinimumRule} {
			if previous[text] != nil {
				r.compiled[text] = previous[text]
			} else if text != "" && r.compiled[text] == nil {
				r.compiled[text] = compileForEachGroup(text, groups)
			}
		}
	}
}

func compileForEachGroup(text string, groups []scope.Group) []*scope.Scope {
	scopes := make([]*scope.Scope, len(groups))
	for i, group := range groups {
		// An error means that the group is too small or too large for a rule, so its leader refuses the scope.
		scopes[i], _ = scope.Compile(text, scope.Topology{Groups: groups, Leader: GetFirstNode(group.Nodes)})
	}
	return scopes
}

// countUnmet returns the floors that the available nodes cannot meet under leader. A leaving node meets none.
func (r *Ranker) countUnmet(leader api.NodeID, available api.NodeSet) (unmet UnmetFloors) {
	index := slices.IndexFunc(r.groups, func(group scope.Group) bool { return group.Nodes.Contains(leader) })
	for _, floor := range r.floors {
		if index < 0 || !r.isMet(&floor, index, available.With(leader)) {
			unmet[floor.Use]++
		}
	}
	return unmet
}

func (r *Ranker) isMet(floor *Floor, groupIndex int, available api.NodeSet) bool {
	compiled := r.compiled[floor.Text][groupIndex]
	// A scope that cannot commit gains nothing from satisfying a minimum rule.
	if canCommit := compiled != nil && compiled.CanCommitWith(available); !canCommit || !floor.IsStatic {
		return canCommit
	}
	minimum := r.compiled[floor.MinimumRule][groupIndex]
	return minimum != nil && compiled.FindStepBelow(minimum.GetFloor()) == ""
}
