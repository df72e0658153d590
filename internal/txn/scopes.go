package txn

import (
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/commit"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/monitor"
	"github.com/tervola/quorate/internal/scope"
)

// maxScopeSpellings bounds the cached spellings, and with them the inline scopes that are monitored.
const maxScopeSpellings = 256

// Scopes resolves scope names and inline scope text to monitored scopes.
type Scopes struct {
	monitor  *monitor.Monitor
	topology scope.Topology
	// named holds the catalog's scopes by name, and inline the others by canonical text.
	named, inline map[string]*compiledScope
	bySpelling    map[string]*compiledScope
}

// compiledScope has either a scope or an error.
type compiledScope struct {
	text  string
	scope *commit.Scope
	err   *api.Error
}

func newScopes(m *monitor.Monitor) *Scopes {
	return &Scopes{monitor: m, named: map[string]*compiledScope{}, inline: map[string]*compiledScope{}, bySpelling: map[string]*compiledScope{}}
}

func (s *Scopes) setState(state *control.State) {
	clear(s.bySpelling)
	if topology := state.GetTopology(); !reflect.DeepEqual(topology, s.topology) {
		s.topology = topology
		s.untrackAll(s.named)
		s.untrackAll(s.inline)
	}
	previous := s.named
	s.named = map[string]*compiledScope{}
	for _, definition := range state.Scopes {
		compiled := previous[definition.Name]
		if compiled != nil && compiled.text == definition.Text {
			delete(previous, definition.Name)
		} else if parsed, err := scope.Compile(definition.Text, s.topology); err != nil {
			compiled = &compiledScope{text: definition.Text, err: api.Errorf(api.CodeRefused, "scope %q: %v", definition.Name, err)}
		} else {
			compiled = s.track(definition.Name, definition.Text, parsed)
		}
		if compiled.scope != nil {
			compiled.scope.OperatorStep = definition.OperatorStep
		}
		s.named[definition.Name] = compiled
	}
	s.untrackAll(previous)
}

func (s *Scopes) track(name, text string, parsed *scope.Scope) *compiledScope {
	baseRule := scope.NewBaseRule(s.topology.GetNodes())
	return &compiledScope{text: text, scope: commit.NewScope(name, parsed, baseRule, s.monitor.Track(name, parsed))}
}

func (s *Scopes) untrackAll(scopes map[string]*compiledScope) {
	for _, tracked := range listTracked(scopes) {
		s.monitor.Untrack(tracked.Monitor)
	}
	clear(scopes)
}

func listTracked(scopes map[string]*compiledScope) []*commit.Scope {
	var tracked []*commit.Scope
	for _, name := range slices.Sorted(maps.Keys(scopes)) {
		if scopes[name].scope != nil {
			tracked = append(tracked, scopes[name].scope)
		}
	}
	return tracked
}

// List returns the catalog's scopes and then the inline scopes in use.
func (s *Scopes) List() []*commit.Scope {
	return append(listTracked(s.named), listTracked(s.inline)...)
}

func (s *Scopes) resolve(spelling []byte) (*commit.Scope, *api.Error) {
	compiled := s.bySpelling[string(spelling)]
	if compiled == nil {
		if max(len(s.bySpelling), len(s.inline)) >= maxScopeSpellings {
			clear(s.bySpelling)
			s.untrackAll(s.inline)
		}
		compiled = s.compile(string(spelling))
		s.bySpelling[string(spelling)] = compiled
	}
	return compiled.scope, compiled.err
}

func (s *Scopes) compile(spelling string) *compiledScope {
	if compiled := s.named[strings.ToLower(spelling)]; compiled != nil {
		return compiled
	}
	if scope.IsName(spelling) {
		return &compiledScope{err: api.Errorf(api.CodeErr, "unknown scope %.128q", spelling)}
	}
	parsed, err := scope.CompileNew(spelling, s.topology)
	if err != nil {
		return &compiledScope{err: api.Errorf(api.CodeErr, "invalid scope: %v", err)}
	}
	if s.inline[parsed.Text] == nil {
		s.inline[parsed.Text] = s.track(parsed.Text, parsed.Text, parsed)
	}
	return s.inline[parsed.Text]
}
