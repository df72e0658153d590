package control

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/scope"
)

// maxRankedFloors bounds the distinct scope texts that the control loop compiles to rank leaders.
const maxRankedFloors = 64

// FloorUse says how a scope is used. A leader that fails a lower value is worse, so no client's scope text can take
// the leader away from a table or a named scope.
type FloorUse uint8

const (
	// UseCatalog is a table's default scope or minimum rule, or a named scope that clients send.
	UseCatalog FloorUse = iota
	// UseInline is a scope text that clients send.
	UseInline
	// UseNone is any other named scope. It affects the choice of a leader, but causes no handover.
	UseNone
	floorUseCount
)

// Floor is a scope whose writes need at least one of its steps.
type Floor struct {
	// Subject describes the floor's origin, and identifies it across states.
	Subject string
	// Text is the text of a scope. That of a rule is one too.
	Text string
	Use  FloorUse
}

// SetSentScopes replaces State.SentScopes.
type SetSentScopes struct{ Scopes []string }

func (s *State) setSentScopes(command *SetSentScopes) error {
	if slices.Equal(s.SentScopes, command.Scopes) {
		return errIgnored
	}
	s.SentScopes = command.Scopes
	return nil
}

// ListFloors returns the floors of the tables, the named scopes and SentScopes, ascending in Use.
func (s *State) ListFloors() (floors []Floor) {
	for _, table := range s.Tables {
		text := table.DefaultScope
		if named := s.FindScope(text); named != nil {
			text = named.Text
		}
		floors = append(floors, Floor{fmt.Sprintf("table %q", table.Name), text, UseCatalog})
		if table.MinimumRule != "" {
			subject := fmt.Sprintf("the minimum rule of table %q", table.Name)
			floors = append(floors, Floor{subject, table.MinimumRule, UseCatalog})
		}
	}
	for _, named := range s.Scopes {
		use := UseNone
		if slices.Contains(s.SentScopes, named.Name) {
			use = UseCatalog
		}
		floors = append(floors, Floor{fmt.Sprintf("scope %q", named.Name), named.Text, use})
	}
	for _, text := range s.SentScopes {
		if s.FindScope(text) == nil && scope.UsesOriginGroup(text) {
			floors = append(floors, Floor{fmt.Sprintf("the inline scope %q", text), text, UseInline})
		}
	}
	slices.SortStableFunc(floors, func(a, b Floor) int { return int(a.Use) - int(b.Use) })
	return floors
}

// unmetFloors counts, for each FloorUse, the floors that cannot be met.
type unmetFloors [floorUseCount]int

// compareInUse is negative if u is better for the writes that clients send.
func (u unmetFloors) compareInUse(other unmetFloors) int {
	return slices.Compare(u[:UseNone], other[:UseNone])
}

// floorCache holds the floors of one State that depend on the leader's group.
type floorCache struct {
	state  *State
	groups []scope.Group
	floors []Floor
	// compiled holds, for the Text of each floor, its scope under a leader in each of groups; nil where it has none.
	compiled map[string][]*scope.Scope
}

// setState compiles only the texts that are new, unless the groups have changed.
func (c *floorCache) setState(state *State) {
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
		scopes[i], _ = scope.Compile(text, scope.Topology{Groups: groups, Leader: getFirstNode(group.Nodes)})
	}
	return scopes
}

// countUnmet returns the floors that the available nodes cannot meet under leader. A leaving node meets none.
func (c *floorCache) countUnmet(leader api.NodeID, available api.NodeSet) (unmet unmetFloors) {
	index := slices.IndexFunc(c.groups, func(group scope.Group) bool { return group.Nodes.Contains(leader) })
	for _, floor := range c.floors {
		scopes := c.compiled[floor.Text]
		if index < 0 || scopes[index] == nil || !scopes[index].CanCommitWith(available.With(leader)) {
			unmet[floor.Use]++
		}
	}
	return unmet
}
