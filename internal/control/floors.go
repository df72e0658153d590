package control

import (
	"reflect"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

// maxRankedFloors bounds the distinct scope texts that the control loop compiles to rank leaders.
const maxRankedFloors = 64

// floorCache holds the floors of one State that depend on the leader's group.
type floorCache struct {
	state  *metadata.State
	groups []scope.Group
	floors []metadata.Floor
	// compiled holds, for the Text of each floor, its scope under a leader in each of groups; nil where it has none.
	compiled map[string][]*scope.Scope
}

// setState compiles only the texts that are new, unless the groups have changed.
func (c *floorCache) setState(state *metadata.State) {
	if state == c.state {
		return
	}
	previous, groups := c.compiled, state.GetTopology().Groups
	if !reflect.DeepEqual(groups, c.groups) {
		previous = nil
	}
	*c = floorCache{state: state, groups: groups, compiled: map[string][]*scope.Scope{}}
	for _, floor := range state.ListFloors() {
		if !scope.UsesOriginGroup(floor.Text) || c.compiled[floor.Text] != nil || len(c.floors) == maxRankedFloors {
			continue
		}
		c.floors = append(c.floors, floor)
		c.compiled[floor.Text] = previous[floor.Text]
		if previous[floor.Text] == nil {
			c.compiled[floor.Text] = compileForEachGroup(floor.Text, groups)
		}
	}
}

func compileForEachGroup(text string, groups []scope.Group) []*scope.Scope {
	scopes := make([]*scope.Scope, len(groups))
	for i, group := range groups {
		// An error means that the group is too small or too large for a rule, so its leader refuses the scope.
		scopes[i], _ = scope.Compile(text, scope.Topology{Groups: groups, Leader: metadata.GetFirstNode(group.Nodes)})
	}
	return scopes
}

// countUnmet returns the floors that the available nodes cannot meet under leader. A leaving node meets none.
func (c *floorCache) countUnmet(leader api.NodeID, available api.NodeSet) (unmet metadata.UnmetFloors) {
	index := slices.IndexFunc(c.groups, func(group scope.Group) bool { return group.Nodes.Contains(leader) })
	for _, floor := range c.floors {
		scopes := c.compiled[floor.Text]
		if index < 0 || scopes[index] == nil || !scopes[index].CanCommitWith(available.With(leader)) {
			unmet[floor.Use]++
		}
	}
	return unmet
}
