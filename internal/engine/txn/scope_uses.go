package txn

import (
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

// minimumUse says that a write has named a scope for a table whose minimum rule has text.
type minimumUse struct {
	text string
	// isSatisfied says that the scope has satisfied that rule.
	isSatisfied bool
}

// recordUse records the result of checking writeScope against minimumRule, if the request has named that scope.
func (s *Scopes) recordUse(writeScope *commit.Scope, minimumRule string, isSatisfied bool) {
	compiled := s.last.compiled
	if compiled == nil || compiled.scope != writeScope || s.last.user == catalogUser {
		return
	}
	for i := range compiled.minimumUses {
		if use := &compiled.minimumUses[i]; use.text == minimumRule {
			use.isSatisfied = use.isSatisfied || isSatisfied
			return
		}
	}
	compiled.minimumUses = append(compiled.minimumUses, minimumUse{minimumRule, isSatisfied})
}

// mayBecomeInvalid reports whether a removal can invalidate the scope: it does not compile for one node of any group.
func (c *compiledScope) mayBecomeInvalid() bool {
	if c.needsMembers == nil {
		_, err := scope.Compile(c.text, scope.Topology{Groups: []scope.Group{{Nodes: 1}}})
		c.needsMembers = new(err != nil)
	}
	return *c.needsMembers
}

// TakeUses calls visit, in no particular order, for each use since its last call that a change could end.
// isSatisfied is false if the minimum rule has refused every such write.
func (s *Scopes) TakeUses(visit func(use metadata.ScopeUse, isSatisfied bool)) {
	for _, scopes := range []map[string]*compiledScope{s.named, s.inline} {
		for _, compiled := range scopes {
			for _, minimum := range compiled.minimumUses {
				use := metadata.ScopeUse{Scope: compiled.useText}
				if minimum.text != "" {
					use.MinimumHash = metadata.HashMinimumRule(minimum.text)
				} else if !compiled.mayBecomeInvalid() {
					continue
				}
				visit(use, minimum.isSatisfied)
			}
			compiled.minimumUses = compiled.minimumUses[:0]
		}
	}
}
