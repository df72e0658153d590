package metadata

import "github.com/tervola/quorate/internal/scope"

// RetainScopeTexts has the process cache the compilations of the catalog's scopes and rules; see scope.RetainTexts.
func (s *State) RetainScopeTexts() {
	texts := make([]string, 0, len(s.Scopes)+2*len(s.Tables))
	for i := range s.Scopes {
		texts = append(texts, s.Scopes[i].Text)
	}
	for i := range s.Tables {
		texts = append(texts, s.Tables[i].MinimumRule, s.Tables[i].DefaultScope) // A scope's name is a text that fails.
	}
	scope.RetainTexts(texts)
}
