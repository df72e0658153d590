package commit

import (
	"maps"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

const (
	// grantIdleTimeout is how long a table stays in a grant after it last needed it.
	grantIdleTimeout    = 2 * time.Second
	grantReviewInterval = 10 * time.Millisecond
	// ProposalRetryInterval is how often the leader repeats a control command that has not taken effect.
	ProposalRetryInterval = 50 * time.Millisecond
)

// Grants decides which grants one epoch's leader holds, and derives the safe index from them.
type Grants struct {
	// SafeIndex is the highest index that has met a log grant. It is 0 until the epoch's first entry has.
	SafeIndex uint64
	// redundantIndex is the part of SafeIndex that does not rest on the grant for one of two data nodes. One rollback
	// can destroy the rest.
	redundantIndex uint64
	// StampedIndex is metadata.View.StampedIndex. The leader sets it.
	StampedIndex uint64

	host       host.Host
	link       metadata.Link
	epoch      uint64
	startIndex uint64
	base       grant
	hasWitness bool
	// outdatedRules is State.ListOutdatedBaseRules. The entries up to transitionIndex may have been admitted under one of
	// them. It is 0 until the first review after base has changed.
	outdatedRules   []scope.Rule
	transitionIndex uint64
	// eligible is the last result of selectEligible.
	eligible api.NodeSet
	needs    []*grantNeed
	units    fairshare.Accounts
	reviewAt host.Time

	// The leader relies only on usable: what it still desires, what has committed and what the one
	// outstanding proposal, if any, keeps.
	desired, committed, proposed, usable grantSet
	proposal                             *metadata.SetGrants
	proposedAt                           host.Time
	sequence                             uint64
	earlierOpen                          bool
	// releaseIndex is the end of the log when desired last shrank. Nothing is closed until a remaining
	// log grant is met there.
	releaseIndex uint64
}

// NewGrants returns the grants of an epoch whose first entry has startIndex. Call SetState next.
func NewGrants(h host.Host, link metadata.Link, epoch, startIndex uint64) *Grants {
	return &Grants{
		host: h, link: link, epoch: epoch, startIndex: startIndex,
		units: fairshare.Accounts{Limit: maxGrantUnits, HeadroomDivisor: 1},
	}
}

// SetState records which grants have committed.
func (g *Grants) SetState(state *metadata.State) {
	base := newLogGrant(scope.NewBaseRule(state.GetTopology().GetNodes()))
	if base.fingerprint != g.base.fingerprint {
		g.transitionIndex = 0
	}
	g.base = base
	g.hasWitness = slices.ContainsFunc(state.Members, func(m metadata.Member) bool {
		return m.Role == metadata.RoleWitness && !m.Joining
	})
	g.outdatedRules = state.ListOutdatedBaseRules()
	g.committed = nil
	g.earlierOpen = false
	g.reviewAt = 0
	for _, open := range state.Grants {
		if open.Epoch == g.epoch {
			g.committed = append(g.committed, grant{open, open.Rule.Fingerprint()})
		} else {
			g.earlierOpen = true
		}
	}
	if state.GrantSequence >= g.sequence {
		g.proposal = nil
	}
}

// IsEpochStarted reports whether the epoch's first entry is safe and earlier epochs' grants are closed.
func (g *Grants) IsEpochStarted() bool { return g.SafeIndex != 0 && !g.earlierOpen }

// AreCoveredBy reports whether a failover that only nodes answer would fence no table.
func (g *Grants) AreCoveredBy(nodes api.NodeSet) bool {
	return !slices.ContainsFunc(slices.Concat(g.committed, g.proposed), func(open grant) bool {
		return !open.isLogGrant() && !open.IsCoveredBy(metadata.Coverage{Accounted: nodes})
	})
}

// NeedsTableGrant reports whether a recent write has asked for a table grant.
func (g *Grants) NeedsTableGrant() bool {
	return slices.ContainsFunc(g.needs, func(need *grantNeed) bool { return len(need.neededAt) > 0 })
}

// IsReviewDue reports whether UpdateDesired should be called.
func (g *Grants) IsReviewDue(now host.Time) bool { return now >= g.reviewAt }

func (g *Grants) findLogIndex(durable *api.NodeIndexes) uint64 {
	var index uint64
	for i := range g.usable {
		if open := &g.usable[i]; open.isLogGrant() {
			index = max(index, open.Rule.FindIndex(durable, open.Eligible))
		}
	}
	return index
}

// MeetsLogGrant reports whether an entry on nodes would be safe.
func (g *Grants) MeetsLogGrant(nodes api.NodeSet) bool {
	for i := range g.usable {
		if open := &g.usable[i]; open.isLogGrant() && open.Rule.IsMetBy(nodes&open.Eligible) {
			return true
		}
	}
	return false
}

// UpdateSafeIndex raises SafeIndex to what durable meets.
func (g *Grants) UpdateSafeIndex(durable *api.NodeIndexes) {
	if index := g.findLogIndex(durable); index >= g.startIndex && index > g.SafeIndex {
		if g.SafeIndex == 0 {
			g.reviewAt = 0
		}
		g.SafeIndex = index
	}
	for i := range g.usable {
		if open := &g.usable[i]; open.isLogGrant() && (open.Eligible.Count() > 1 || open.fingerprint == g.base.fingerprint) {
			g.redundantIndex = max(g.redundantIndex, min(g.SafeIndex, open.Rule.FindIndex(durable, open.Eligible)))
		}
	}
}

// HasSecondLogGrant reports whether the safe index can advance without a majority of the present data nodes.
func (t *Tracker) HasSecondLogGrant() bool {
	return slices.ContainsFunc(t.grants.usable, func(open grant) bool {
		return open.isLogGrant() && open.fingerprint != t.grants.base.fingerprint
	})
}

// findEligible returns the eligible nodes of the usable grant for a rule, if it lists all of tables.
func (g *Grants) findEligible(fingerprint uint64, tables []api.TableID) api.NodeSet {
	if open := g.usable.find(fingerprint, false); open != nil && ContainsAllTables(open.Tables, tables) {
		return open.Eligible
	}
	return 0
}

// UpdateDesired opens the grants that are needed and closes the others. lastIndex is the last sequenced index.
func (g *Grants) UpdateDesired(
	now host.Time, states *replicastate.Tracker, durable *api.NodeIndexes, lastIndex uint64,
) {
	g.reviewAt = now + grantReviewInterval
	if g.transitionIndex == 0 {
		g.transitionIndex = max(lastIndex, g.startIndex)
	}
	desired := g.listDesired(now, states, durable)
	if !desired.contains(g.usable) {
		g.releaseIndex = lastIndex
	}
	g.desired = desired
	g.usable = g.desired.intersect(g.committed)
	if g.proposal != nil {
		g.usable = g.usable.intersect(g.proposed)
	} else {
		g.prepareProposal(durable)
	}
	if g.proposal != nil && (g.proposedAt == 0 || now-g.proposedAt >= ProposalRetryInterval) {
		g.proposedAt = now
		g.link.ProposeAsLeader(metadata.LeaderCommand{Epoch: g.epoch, SetGrants: g.proposal})
	}
}

func (g *Grants) prepareProposal(durable *api.NodeIndexes) {
	g.proposed = g.desired
	if g.findLogIndex(durable) < max(g.releaseIndex, g.startIndex) {
		g.proposed = g.committed.computeUnion(g.desired)
	}
	closeEarlier := g.earlierOpen && g.SafeIndex != 0
	widens, narrows := !g.committed.contains(g.proposed), !g.proposed.contains(g.committed)
	if !closeEarlier && !widens && !narrows {
		return
	}
	if widens {
		g.host.CountEvent("grant_widened")
	}
	if narrows {
		g.host.CountEvent("grant_narrowed")
	}
	g.sequence++
	g.proposal = &metadata.SetGrants{Sequence: g.sequence, CloseEarlier: closeEarlier}
	g.proposedAt = 0
	g.proposal.RecordsGateways = true
	for _, open := range g.proposed {
		open.Epoch = g.epoch
		g.proposal.Grants = append(g.proposal.Grants, open.Grant)
	}
}

func (g *Grants) listDesired(now host.Time, states *replicastate.Tracker, durable *api.NodeIndexes) grantSet {
	desired := grantSet{g.base}
	live := states.GetLive() & g.base.Eligible
	active := live | states.GetUnsettled() | findAhead(durable, g.base.Eligible, g.SafeIndex)
	g.eligible = selectEligible(g.base.Rule, active, g.eligible)
	desired[0].Eligible = g.eligible
	if 2*live.Count() == g.base.Eligible.Count() && g.isTransitionStored(durable) {
		desired = append(desired, newLogGrant(scope.NewRule("ALL OF HALF THE DATA NODES", live, live.Count())))
	}
	g.expireNeeds(now)
	for _, need := range g.needs {
		if eligible := live & need.rule.GetNodes(); len(need.neededAt) > 0 && need.rule.IsMetBy(eligible) {
			tables := slices.Sorted(maps.Keys(need.neededAt))
			desired = append(desired, grant{
				metadata.Grant{Rule: need.rule, Eligible: eligible, Tables: tables}, need.fingerprint,
			})
		}
	}
	return desired
}

// isTransitionStored reports whether the entries that were admitted under another topology are on a majority of that
// topology, or of the present one. Otherwise half of the data nodes may meet no step of their scopes.
func (g *Grants) isTransitionStored(durable *api.NodeIndexes) bool {
	isUnmet := func(rule scope.Rule) bool { return rule.FindIndex(durable, metadata.AllNodes) < g.transitionIndex }
	return !isUnmet(g.base.Rule) || !slices.ContainsFunc(g.outdatedRules, isUnmet)
}
