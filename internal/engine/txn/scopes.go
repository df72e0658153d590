package txn

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

// maxScopeSpellings bounds the cached spellings of each user.
const maxScopeSpellings = 256

// Scopes resolves scope names and inline scope text to monitored scopes.
type Scopes struct {
	monitor  *monitor.Monitor
	topology scope.Topology
	// named holds the catalog's scopes by name, and inline the others by canonical text.
	named, inline map[string]*compiledScope
	// spellings caches resolve by user and spelling.
	spellings map[string]map[string]*compiledScope
	// last is the last element of spellings that resolve has used, or zero.
	last         scopeSpelling
	inlineCounts fairshare.Accounts
	// compiledBytes of inline scope text have been compiled since the last Sequencer.takeCost.
	compiledBytes int
	// useCount counts the calls of resolve. It was expiryUseCount at the last expiry, which repeats at expireAt.
	useCount, expiryUseCount uint64
	expireAt                 host.Time
}

type scopeSpelling struct {
	user, spelling string
	compiled       *compiledScope
}

// compiledScope has either a scope or an error.
type compiledScope struct {
	text  string
	scope *commit.Scope
	err   *api.Error
	// useNumber is Scopes.useCount at the last use.
	useNumber uint64
	// sentText is the element of metadata.State.SentScopes; empty unless the scope depends on the leader's group.
	sentText string
	// isSent says that a write has named the scope since the last TakeSentScopes.
	isSent bool
	// useText is metadata.ScopeUse.Scope. minimumUses holds the minimum rules of the tables that writes have named the
	// scope for since the last TakeUses.
	useText     string
	minimumUses []minimumUse
	// needsMembers caches mayBecomeInvalid.
	needsMembers *bool
	// account is set for an inline scope. A removed one may still be among the cached spellings.
	account   *fairshare.Account
	isRemoved bool
}

func newScopes(m *monitor.Monitor) *Scopes {
	return &Scopes{
		monitor: m, named: map[string]*compiledScope{}, inline: map[string]*compiledScope{},
		spellings:    map[string]map[string]*compiledScope{},
		inlineCounts: fairshare.Accounts{Limit: maxInlineScopes, HeadroomDivisor: 1},
	}
}

func (s *Scopes) setState(state *metadata.State) {
	s.last = scopeSpelling{}
	if topology := state.GetTopology(); !reflect.DeepEqual(topology, s.topology) {
		s.topology = topology
		clear(s.spellings)
		s.untrackAll(s.named)
		for _, compiled := range s.inline {
			s.removeInline(compiled)
		}
	}
	previous, previousCount := s.named, len(s.named)
	s.named = map[string]*compiledScope{}
	for _, definition := range state.Scopes {
		compiled := previous[definition.Name]
		if compiled != nil && compiled.text == definition.Text {
			delete(previous, definition.Name)
		} else if parsed, err := scope.Compile(definition.Text, s.topology); err != nil {
			compiled = &compiledScope{
				text: definition.Text, err: api.Errorf(api.CodeRefused, "scope %q: %v", definition.Name, err),
			}
		} else {
			tracked := s.monitor.Track(definition.Name, parsed)
			compiled = s.newCompiledScope(definition.Name, definition.Text, parsed, tracked)
		}
		compiled.useText = definition.Name
		if scope.UsesOriginGroup(definition.Text) {
			compiled.sentText = definition.Name
		}
		if compiled.scope != nil {
			compiled.scope.Monitor.OperatorStep = definition.OperatorStep
		}
		s.named[definition.Name] = compiled
	}
	if len(previous) > 0 || len(s.named) != previousCount {
		clear(s.spellings)
	}
	s.untrackAll(previous)
}

func (s *Scopes) newCompiledScope(name, text string, parsed *scope.Scope, state *monitor.ScopeState) *compiledScope {
	baseRule := scope.NewBaseRule(s.topology.GetNodes())
	compiled := &compiledScope{text: text, scope: commit.NewScope(name, parsed, baseRule, state)}
	state.SuspendsWrites = compiled.scope.IsRevocable
	compiled.useText = parsed.FormatRules()
	if scope.UsesOriginGroup(text) {
		compiled.sentText = compiled.useText
	}
	return compiled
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

// ListNamed returns the catalog's scopes.
func (s *Scopes) ListNamed() []*commit.Scope { return listTracked(s.named) }

// FindTracked returns the element of List with name, which must exist.
func (s *Scopes) FindTracked(name string) *commit.Scope {
	return cmp.Or(s.named[name], s.inline[name]).scope
}

// TakeSentScopes returns, in the form of metadata.State.SentScopes, the scopes that writes have named since its last
// call.
func (s *Scopes) TakeSentScopes() (texts []string) {
	for _, scopes := range []map[string]*compiledScope{s.named, s.inline} {
		for _, compiled := range scopes {
			if compiled.sentText != "" && compiled.isSent {
				texts = append(texts, compiled.sentText)
			}
			compiled.isSent = false
		}
	}
	slices.Sort(texts)
	return texts
}

// resolveSent is resolve for a request that writes. Only such a request, which needs a right, may move the leader.
func (s *Scopes) resolveSent(user string, spelling []byte) (*commit.Scope, *api.Error) {
	resolved, err := s.resolve(user, spelling)
	if compiled := s.last.compiled; compiled != nil {
		compiled.isSent = true
	}
	return resolved, err
}

func (s *Scopes) resolve(user string, spelling []byte) (*commit.Scope, *api.Error) {
	last := &s.last
	if last.compiled == nil || last.compiled.isRemoved || last.user != user || last.spelling != string(spelling) {
		*last = s.findSpelling(user, spelling)
	}
	if last.compiled == nil {
		return nil, errTooManyScopes
	}
	s.useCount++
	last.compiled.useNumber = s.useCount
	return last.compiled.scope, last.compiled.err
}

// findSpelling returns zero where compile returns nil.
func (s *Scopes) findSpelling(user string, spelling []byte) scopeSpelling {
	cached := s.spellings[user]
	compiled := cached[string(spelling)]
	if compiled == nil || compiled.isRemoved {
		compiled = s.compile(user, string(spelling))
		if compiled == nil {
			return scopeSpelling{}
		}
		if cached == nil || len(cached) >= maxScopeSpellings {
			cached = map[string]*compiledScope{}
			s.spellings[user] = cached
		}
		cached[string(spelling)] = compiled
	}
	return scopeSpelling{user, string(spelling), compiled}
}

// compile returns nil if spelling is a new inline scope for which user has no capacity.
func (s *Scopes) compile(user, spelling string) *compiledScope {
	if compiled := s.named[strings.ToLower(spelling)]; compiled != nil {
		return compiled
	}
	if scope.IsName(spelling) {
		return &compiledScope{err: api.Errorf(api.CodeErr, "unknown scope %.128q", spelling)}
	}
	s.compiledBytes += len(spelling)
	// Whether a step implies an earlier one depends on the members, which may change while clients send the same text.
	parsed, err := scope.Compile(spelling, s.topology)
	if err != nil {
		return &compiledScope{err: api.Errorf(api.CodeErr, "invalid scope: %v", err)}
	}
	if compiled := s.inline[parsed.Text]; compiled != nil {
		return compiled
	}
	return s.addInline(user, parsed)
}
