package metadata

import (
	"cmp"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/scope"
)

// ScopeUse says that writes name a scope. A change of the members, of the leader or of the scope can make it invalid, or
// put it below a minimum rule that it has satisfied.
type ScopeUse struct {
	// Scope is the name of a named scope, and the scope.Scope.FormatRules of any other.
	Scope string
	// MinimumHash, unless 0, is the HashMinimumRule of a table that they write. The use ends with the last such rule.
	MinimumHash uint64 `json:",omitempty"`
}

// HashMinimumRule returns the ScopeUse.MinimumHash of a Table.MinimumRule.
func HashMinimumRule(text string) uint64 { return xxh3.HashString(text) | 1 }

// Compare is the order of State.ScopeUses.
func (u ScopeUse) Compare(other ScopeUse) int {
	return cmp.Or(cmp.Compare(u.Scope, other.Scope), cmp.Compare(u.MinimumHash, other.MinimumHash))
}

// GetScopeText returns the text of the scope called nameOrText, or else nameOrText.
func (s *State) GetScopeText(nameOrText string) string {
	if named := s.FindScope(nameOrText); named != nil {
		return named.Text
	}
	return nameOrText
}

// listUseFloors omits the uses whose named scope or minimum rule no longer exists.
func (s *State) listUseFloors() (floors []Floor) {
	tables := map[uint64]*Table{}
	for i := range s.Tables {
		if table := &s.Tables[len(s.Tables)-1-i]; table.MinimumRule != "" {
			tables[HashMinimumRule(table.MinimumRule)] = table
		}
	}
	for _, use := range s.ScopeUses {
		floor := Floor{Text: s.GetScopeText(use.Scope), IsStatic: true}
		switch {
		case s.FindScope(use.Scope) != nil:
			floor.Subject, floor.Use = fmt.Sprintf("the scope in use %q", use.Scope), UseCatalog
		case scope.IsName(use.Scope):
			continue
		default:
			floor.Subject, floor.Use = fmt.Sprintf("the inline scope in use %q", use.Scope), UseInline
		}
		if table := tables[use.MinimumHash]; table != nil {
			floor.Subject += fmt.Sprintf(" on tables such as %q", table.Name)
			floor.MinimumRule = table.MinimumRule
		} else if use.MinimumHash != 0 {
			continue
		}
		floors = append(floors, floor)
	}
	return floors
}
