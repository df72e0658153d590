package txn

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/scope"
)

// No receipt names a rule below the minimum rule of a table that its write changed. A new write with such a step is
// refused. A resend or an AWAIT concerns a write that is already logged, and that a failover may have committed
// before it met its own scope, so it waits for the minimum rule instead.

func (c *catalog) compileMinimumRule(t *table, topology scope.Topology) {
	rule, err := scope.CompileRule(t.MinimumRule, topology)
	if rule.Async {
		return
	}
	t.minimumRule = &rule
	t.minimumRuleErr = err
	if !slices.ContainsFunc(c.withMinimum, t.hasSameMinimum) {
		c.withMinimum = append(c.withMinimum, t)
	}
}

func (t *table) hasSameMinimum(other *table) bool { return t.MinimumRule == other.MinimumRule }

// listTables omits the tables that have been dropped.
func (c *catalog) listTables(ids []api.TableID) (tables []*table) {
	for _, id := range ids {
		if t := c.byID[id]; t != nil {
			tables = append(tables, t)
		}
	}
	return tables
}

// checkMinimumRule refuses a scope with a step below the table's minimum rule.
func (t *table) checkMinimumRule(requested *commit.Scope) *api.Error {
	if t.minimumRuleErr != nil {
		return api.Errorf(api.CodeRefused, "the minimum rule of table %q: %v", t.Name, t.minimumRuleErr)
	}
	if t.minimumRule == nil {
		return nil
	}
	if rule := requested.FindStepBelow(*t.minimumRule); rule != "" {
		return api.Errorf(api.CodeRefused, "step %s is below the minimum rule %s of table %q", rule, t.minimumRule.Text,
			t.Name)
	}
	return nil
}

// raiseToMinimum returns requested if it satisfies the minimum rules of tables, and otherwise a scope that does.
func (s *Sequencer) raiseToMinimum(requested *commit.Scope, tables []*table) (*commit.Scope, *api.Error) {
	var minimums []scope.Rule
	isBelow := false
	for i, t := range tables {
		err := t.checkMinimumRule(requested)
		if t.minimumRuleErr != nil {
			return nil, err
		}
		isBelow = isBelow || err != nil
		if t.minimumRule != nil && !slices.ContainsFunc(tables[:i], t.hasSameMinimum) {
			minimums = append(minimums, *t.minimumRule)
		}
	}
	if !isBelow {
		return requested, nil
	}
	return s.Scopes.resolve(s.caller.User, []byte(requested.RaiseFloor(minimums)))
}

func (s *Sequencer) meetsEveryMinimum(index uint64) bool {
	holders := s.tracker.ListHolders(index)
	return !slices.ContainsFunc(s.catalog.withMinimum, func(t *table) bool {
		return t.minimumRuleErr != nil || !t.minimumRule.IsMetBy(holders) || !s.tracker.IsVisible(t.minimumRule, index)
	})
}

// mayBeBelowMinimum reports whether the answer to an AWAIT depends on the tables that its entry wrote.
func (s *Sequencer) mayBeBelowMinimum(r *prefetchedRequest) bool {
	if len(s.catalog.withMinimum) == 0 {
		return false
	}
	// A scope that finds no capacity now may find it once the request is sequenced.
	awaitScope, err := s.resolveAwaitScope(r)
	return err == errTooManyScopes || (err == nil && slices.ContainsFunc(s.catalog.withMinimum, func(t *table) bool {
		return t.checkMinimumRule(awaitScope) != nil
	}))
}

// staysInOverlay reports whether a batch that is prefetched now will find the write at position in the overlay.
func (s *Sequencer) staysInOverlay(position api.Position) bool {
	if position.Epoch != s.state.Epoch || position.Index <= s.getStoredIndex() {
		return false
	}
	return s.overlay.findByIndex(position.Index) != nil
}

func listWrittenTables(logged *logentry.Entry) (ids []api.TableID) {
	for i := range logged.ListRowWrites() {
		ids = append(ids, logged.Writes[i].Table)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}
