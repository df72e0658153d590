package commit

import (
	"maps"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/scope"
)

// Every grant is part of the control state, and every change of one is a Raft command. So the grants for inline
// scopes count toward the user who asked first, until the control plane has closed them. A step that gets no grant is
// still met, at the safe index. Only an administrator can add to the catalog's scopes, so theirs count toward nobody.

const (
	// A rule takes ruleGrantUnits of maxGrantUnits, and each of its tables one more. One user may hold about half.
	maxGrantUnits, ruleGrantUnits = 4096, 128
	// A user who holds more than eagerGrantUnits waits for the next periodic review, which bounds its proposals.
	eagerGrantUnits = 4 * ruleGrantUnits
)

// grantNeed lasts while a wait queue needs a table grant for its rule, or that grant may be open.
type grantNeed struct {
	rule        scope.Rule
	fingerprint uint64
	neededAt    map[api.TableID]host.Time
	// tableCharges has every key of neededAt.
	ruleCharge   charge
	tableCharges map[api.TableID]charge
}

// request asks for, or keeps, a table grant for one of the steps of l.
func (g *Grants) request(now host.Time, step *step, l *waitQueue) {
	var account *fairshare.Account
	if l.scope.IsInline {
		account = g.units.GetAccount(l.user)
	}
	index := slices.IndexFunc(g.needs, func(need *grantNeed) bool { return need.fingerprint == step.fingerprint })
	isNew := index < 0
	if isNew {
		if !account.HasCapacity(ruleGrantUnits + len(l.tables)) {
			return
		}
		index = len(g.needs)
		g.needs = append(g.needs, &grantNeed{
			rule: step.Rule, fingerprint: step.fingerprint, neededAt: map[api.TableID]host.Time{},
			ruleCharge: newCharge(account, ruleGrantUnits), tableCharges: map[api.TableID]charge{},
		})
	}
	need := g.needs[index]
	for _, table := range l.tables {
		if _, isCharged := need.tableCharges[table]; !isCharged {
			if !isNew && !account.HasCapacity(1) {
				return
			}
			need.tableCharges[table] = newCharge(account, 1)
		}
		if need.neededAt[table] == 0 && (account == nil || account.GetAmount() <= eagerGrantUnits) {
			g.reviewAt = 0
		}
		need.neededAt[table] = now
	}
}

// expireNeeds forgets the idle tables, and releases their charges once no grant lists them.
func (g *Grants) expireNeeds(now host.Time) {
	g.needs = slices.DeleteFunc(g.needs, func(need *grantNeed) bool {
		maps.DeleteFunc(need.neededAt, func(_ api.TableID, neededAt host.Time) bool {
			return now-neededAt > grantIdleTimeout
		})
		for table, tableCharge := range need.tableCharges {
			if _, isNeeded := need.neededAt[table]; !isNeeded && !g.mayBeOpen(need.fingerprint, table) {
				tableCharge.release()
				delete(need.tableCharges, table)
			}
		}
		if len(need.tableCharges) > 0 {
			return false
		}
		need.ruleCharge.release()
		return true
	})
}

func (g *Grants) mayBeOpen(fingerprint uint64, table api.TableID) bool {
	return slices.ContainsFunc([]grantSet{g.committed, g.proposed}, func(set grantSet) bool {
		open := set.find(fingerprint, false)
		return open != nil && containsTable(open.Tables, table)
	})
}

// MayHaveTableGrant reports whether a grant for a step of s on table is open or proposed.
func (t *Tracker) MayHaveTableGrant(s *Scope, table api.TableID) bool {
	return slices.ContainsFunc(s.WeakRules, func(fingerprint uint64) bool { return t.grants.mayBeOpen(fingerprint, table) })
}
