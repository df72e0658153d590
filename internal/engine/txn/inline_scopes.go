package txn

import (
	"maps"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/scope"
)

// Each scope costs the leader's loop some time on every pass, and a client can write any number of scope texts. So an
// inline scope counts toward the user who first named it. A user who has no capacity replaces an idle scope of its own,
// or of a user who holds more, and is refused only if requests wait under all of those.

const (
	// One user may hold half of maxInlineScopes, the next one half of the rest, and so on.
	maxInlineScopes = 256
	// A user with more than monitor.MaxReportedScopes loses those that were unused for inlineScopeIdleTimeout.
	inlineScopeIdleTimeout = 10 * time.Second
	// catalogUser owns the scopes that are the defaults of tables. No user has that name.
	catalogUser = " catalog"
)

var errTooManyScopes = api.NewOverloadError(
	"this user's requests wait under too many distinct scope texts; reuse one, or create a named scope")

// addInline returns nil if user has no capacity for another scope.
func (s *Scopes) addInline(user string, parsed *scope.Scope) *compiledScope {
	account := s.inlineCounts.GetAccount(user)
	for !account.HasCapacity(1) {
		victim := s.findReplaceable(account.GetAmount())
		if victim == nil {
			return nil
		}
		s.removeInline(victim)
	}
	account.Add(1)
	compiled := s.newCompiledScope(parsed.Text, parsed.Text, parsed, s.monitor.TrackInline(user, parsed))
	compiled.account = account
	compiled.scope.IsInline = user != catalogUser
	s.inline[parsed.Text] = compiled
	return compiled
}

// findReplaceable returns the least recently used idle scope of the largest user that holds at least minCount.
func (s *Scopes) findReplaceable(minCount int) (victim *compiledScope) {
	for _, candidate := range s.inline {
		isBetter := victim == nil || candidate.isReplacedBefore(victim)
		if isBetter && candidate.account.GetAmount() >= minCount && !candidate.scope.HasWaiting() {
			victim = candidate
		}
	}
	return victim
}

// isReplacedBefore is a total order, so that the order of a map does not matter.
func (c *compiledScope) isReplacedBefore(other *compiledScope) bool {
	if difference := c.account.GetAmount() - other.account.GetAmount(); difference != 0 {
		return difference > 0
	}
	return c.useNumber < other.useNumber
}

func (s *Scopes) removeInline(compiled *compiledScope) {
	s.monitor.Untrack(compiled.scope.Monitor)
	compiled.account.Add(-1)
	compiled.isRemoved = true
	compiled.scope.IsRemoved = true
	delete(s.inline, compiled.text)
}

// expireInline removes the scopes that a flood has left behind.
func (s *Scopes) expireInline(now host.Time) {
	if now < s.expireAt {
		return
	}
	for _, text := range slices.Sorted(maps.Keys(s.inline)) {
		compiled := s.inline[text]
		isIdle := compiled.useNumber <= s.expiryUseCount && !compiled.scope.HasWaiting()
		if isIdle && compiled.account.GetAmount() > monitor.MaxReportedScopes {
			s.removeInline(compiled)
		}
	}
	s.expireAt = now + inlineScopeIdleTimeout
	s.expiryUseCount = s.useCount
}
