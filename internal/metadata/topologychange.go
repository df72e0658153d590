package metadata

import (
	"errors"
	"slices"

	"github.com/tervola/quorate/internal/scope"
)

// A write needs no commit decision if every log grant of its topology implies a step of its scope. After one data node
// is added or removed, a majority of the new topology still does, but half of it may not. So the earlier base grant
// stays open until a majority of either topology holds those writes. Until then no leader takes the grant for half of the
// data nodes, and the topology does not change again.

// checkTopologyIdle returns a retryable error while the base grant of an earlier topology may cover writes.
func (s *State) checkTopologyIdle() error {
	if !slices.ContainsFunc(s.ListOutdatedBaseRules(), s.mayHaveAdmitted) {
		return nil
	}
	return retryableError{
		errors.New("the last change of the data nodes is not complete: no majority holds the writes that preceded it; " +
			"start an absent data node, with an empty disk if its own is lost"),
	}
}

// mayHaveAdmitted reports whether a leader may have admitted writes under the topology of base. A restored cluster admits
// none before half of those nodes have joined.
func (s *State) mayHaveAdmitted(base scope.Rule) bool {
	joined := SelectMembers(s.Members, func(m *Member) bool { return !m.Joining })
	return 2*(base.GetNodes()&joined).Count() >= base.GetNodes().Count()
}

// ListOutdatedBaseRules returns the rules of the open base grants that range over other nodes than the topology.
func (s *State) ListOutdatedBaseRules() (rules []scope.Rule) {
	base := scope.NewBaseRule(s.GetTopology().GetNodes())
	for i := range s.Grants {
		if grant := &s.Grants[i]; grant.IsLogGrant() && grant.Rule.Text == base.Text &&
			grant.Rule.GetNodes() != base.GetNodes() {
			rules = append(rules, grant.Rule)
		}
	}
	return rules
}
