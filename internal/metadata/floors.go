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
	for _, table := range s.ListClientTables() {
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

// UnmetFloors counts, for each FloorUse, the floors that cannot be met.
type UnmetFloors [floorUseCount]int

// CompareInUse is negative if u is better for the writes that clients send.
func (u UnmetFloors) CompareInUse(other UnmetFloors) int {
	return slices.Compare(u[:UseNone], other[:UseNone])
}
