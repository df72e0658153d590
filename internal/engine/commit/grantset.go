package commit

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

type grant struct {
	metadata.Grant
	fingerprint uint64
}

func newLogGrant(rule scope.Rule) grant {
	return grant{metadata.Grant{Rule: rule, Eligible: rule.GetNodes()}, rule.Fingerprint()}
}

func (g *grant) isLogGrant() bool { return len(g.Tables) == 0 }

// grantSet is immutable, and holds at most one log grant and one table grant per rule.
type grantSet []grant

func (s grantSet) find(fingerprint uint64, isLogGrant bool) *grant {
	for i := range s {
		if s[i].fingerprint == fingerprint && s[i].isLogGrant() == isLogGrant {
			return &s[i]
		}
	}
	return nil
}

// contains reports whether s allows everything that other allows.
func (s grantSet) contains(other grantSet) bool {
	return !slices.ContainsFunc(other, func(inner grant) bool {
		outer := s.find(inner.fingerprint, inner.isLogGrant())
		return outer == nil || inner.Eligible&^outer.Eligible != 0 || !ContainsAllTables(outer.Tables, inner.Tables)
	})
}

func (s grantSet) intersect(other grantSet) grantSet {
	var result grantSet
	for _, left := range s {
		right := other.find(left.fingerprint, left.isLogGrant())
		if right == nil {
			continue
		}
		left.Eligible &= right.Eligible
		left.Tables = slices.DeleteFunc(slices.Clone(left.Tables), func(table api.TableID) bool {
			return !containsTable(right.Tables, table)
		})
		// A table grant that is left without tables must not become a log grant.
		if left.isLogGrant() == right.isLogGrant() {
			result = append(result, left)
		}
	}
	return result
}

func (s grantSet) computeUnion(other grantSet) grantSet {
	result := slices.Clone(s)
	for _, right := range other {
		if left := result.find(right.fingerprint, right.isLogGrant()); left != nil {
			left.Eligible |= right.Eligible
			left.Tables = slices.Compact(slices.Sorted(slices.Values(slices.Concat(left.Tables, right.Tables))))
		} else {
			result = append(result, right)
		}
	}
	return result
}

// ContainsAllTables reports whether granted, which is sorted, lists every one of tables.
func ContainsAllTables(granted, tables []api.TableID) bool {
	return !slices.ContainsFunc(tables, func(table api.TableID) bool { return !containsTable(granted, table) })
}

func containsTable(sorted []api.TableID, table api.TableID) bool {
	_, found := slices.BinarySearch(sorted, table)
	return found
}
