package metadata

import (
	"fmt"
	"slices"

	"github.com/tervola/quorate/internal/scope"
)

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
	// IsStatic says that Text need only be valid, and that each step must imply MinimumRule unless that is empty. Which
	// nodes are available does not matter.
	IsStatic    bool
	MinimumRule string
}

// DependsOnLeader reports whether the leader's group affects the floor.
func (f *Floor) DependsOnLeader() bool {
	return scope.UsesOriginGroup(f.Text) || scope.UsesOriginGroup(f.MinimumRule)
}

// HasSameCondition reports whether other is met exactly when f is.
func (f *Floor) HasSameCondition(other Floor) bool {
	return f.Text == other.Text && f.IsStatic == other.IsStatic && f.MinimumRule == other.MinimumRule
}

// SetSentScopes replaces State.SentScopes and State.ScopeUses.
type SetSentScopes struct {
	Scopes []string
	Uses   []ScopeUse `json:",omitempty"`
}

func (s *State) setSentScopes(command *SetSentScopes) error {
	if slices.Equal(s.SentScopes, command.Scopes) && slices.Equal(s.ScopeUses, command.Uses) {
		return errIgnored
	}
	s.SentScopes, s.ScopeUses = command.Scopes, command.Uses
	return nil
}

// ListFloors returns the floors of the tables, the named scopes, SentScopes and ScopeUses, ascending in Use.
func (s *State) ListFloors() (floors []Floor) {
	for _, table := range s.ListClientTables() {
		text := s.GetScopeText(table.DefaultScope)
		floors = append(floors, Floor{Subject: fmt.Sprintf("table %q", table.Name), Text: text, Use: UseCatalog})
		if table.MinimumRule != "" {
			subject := fmt.Sprintf("the minimum rule of table %q", table.Name)
			floors = append(floors, Floor{Subject: subject, Text: table.MinimumRule, Use: UseCatalog}, Floor{
				Subject: fmt.Sprintf("the default scope of table %q", table.Name), Text: text, Use: UseCatalog,
				IsStatic: true, MinimumRule: table.MinimumRule,
			})
		}
	}
	for _, named := range s.Scopes {
		use := UseNone
		if slices.Contains(s.SentScopes, named.Name) {
			use = UseCatalog
		}
		floors = append(floors, Floor{Subject: fmt.Sprintf("scope %q", named.Name), Text: named.Text, Use: use})
	}
	for _, text := range s.SentScopes {
		if s.FindScope(text) == nil && scope.UsesOriginGroup(text) {
			floors = append(floors, Floor{Subject: fmt.Sprintf("the inline scope %q", text), Text: text, Use: UseInline})
		}
	}
	floors = append(floors, s.listUseFloors()...)
	slices.SortStableFunc(floors, func(a, b Floor) int { return int(a.Use) - int(b.Use) })
	return floors
}

// UnmetFloors counts, for each FloorUse, the floors that cannot be met.
type UnmetFloors [floorUseCount]int

// CompareInUse is negative if u is better for the writes that clients send.
func (u UnmetFloors) CompareInUse(other UnmetFloors) int {
	return slices.Compare(u[:UseNone], other[:UseNone])
}
