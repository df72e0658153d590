package engine

import (
	"maps"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

const (
	// sentScopeLifetime is how long a scope stays in metadata.State.SentScopes after its last use, or an election.
	sentScopeLifetime = 10 * time.Minute
	// sentScopesInterval separates two proposals of metadata.SetSentScopes.
	sentScopesInterval = 500 * time.Millisecond
	// maxSentInlineScopes bounds what clients' scope texts add to the control state.
	maxSentInlineScopes = 16
	// maxNamedScopeUses bounds the elements of metadata.State.ScopeUses for named scopes.
	maxNamedScopeUses = 512
)

// placement is what a leader tells the control plane, which decides whether another node should lead.
type placement struct {
	proposeAt host.Time
	// sentAt holds the last use of each element that metadata.State.SentScopes should have; nil before the first check.
	sentAt map[string]host.Time
	// usedAt is the same for metadata.State.ScopeUses.
	usedAt map[metadata.ScopeUse]host.Time
	// backlogWait is nil unless a handover waits for a lagging successor.
	backlogWait *backlogWait
	// cancelledSuccessor is api.LeaderStatus.CancelledSuccessor.
	cancelledSuccessor string
}

// handOverIfMisplaced hands over to the most advanced of metadata.View.BetterLeaders that keeps up with the log.
func (l *leader) handOverIfMisplaced(now host.Time) {
	view := &l.engine.view
	if view.BetterLeaders == 0 || !l.isServing || l.handover != nil || l.placement.backlogWait != nil {
		return
	}
	healthy := l.replicas.GetLive().With(view.Self) // The leader takes part in the election even if its disk lags.
	// The leader is about to drop failed nodes from its table grants. A successor would have to await those nodes.
	if !l.grants.AreCoveredBy(healthy) {
		return
	}
	candidates := view.BetterLeaders & healthy &^ l.progress.Applying &^ l.selectRefusing()
	if successor := l.findMostAdvanced(candidates); successor != api.NoNode {
		l.engine.host.CountEvent("automatic_handover")
		l.beginHandover(now, successor, view.BetterLeaderCause)
	}
}

// findMostAdvanced returns the one of nodes with the longest log, or api.NoNode.
func (l *leader) findMostAdvanced(nodes api.NodeSet) api.NodeID {
	best := api.NoNode
	for node := range nodes.All() {
		if best == api.NoNode || l.progress.Durable[node] > l.progress.Durable[best] {
			best = node
		}
	}
	return best
}

func (l *leader) proposeSentScopes(now host.Time) {
	p, state := &l.placement, l.engine.view.State
	scopes := p.updateSentScopes(now, state, l.sequencer.Scopes.TakeSentScopes())
	uses := p.updateScopeUses(now, state, l.sequencer.Scopes.TakeUses)
	hasChanged := !slices.Equal(scopes, state.SentScopes) || !slices.Equal(uses, state.ScopeUses)
	if l.isServing && now >= p.proposeAt && hasChanged {
		p.proposeAt = now + sentScopesInterval
		command := &metadata.SetSentScopes{Scopes: scopes, Uses: uses}
		l.engine.config.Link.ProposeAsLeader(metadata.LeaderCommand{Epoch: state.Epoch, SetSentScopes: command})
	}
}

// updateScopeUses returns the value that state.ScopeUses should have. A refused write prolongs a use, but starts none.
func (p *placement) updateScopeUses(
	now host.Time, state *metadata.State, takeUses func(visit func(use metadata.ScopeUse, isSatisfied bool)),
) []metadata.ScopeUse {
	if p.usedAt == nil {
		p.usedAt = map[metadata.ScopeUse]host.Time{}
		for _, use := range state.ScopeUses {
			p.usedAt[use] = now
		}
	}
	var started []metadata.ScopeUse
	takeUses(func(use metadata.ScopeUse, isSatisfied bool) {
		if _, isKnown := p.usedAt[use]; isKnown {
			p.usedAt[use] = now
		} else if isSatisfied {
			started = append(started, use)
		}
	})
	maps.DeleteFunc(p.usedAt, func(_ metadata.ScopeUse, usedAt host.Time) bool { return now-usedAt > sentScopeLifetime })
	slices.SortFunc(started, metadata.ScopeUse.Compare)
	for _, use := range slices.Compact(started) {
		if p.hasCapacityFor(use) {
			p.usedAt[use] = now
		}
	}
	return slices.SortedFunc(maps.Keys(p.usedAt), metadata.ScopeUse.Compare)
}

func (p *placement) hasCapacityFor(use metadata.ScopeUse) bool {
	isNamed, count := scope.IsName(use.Scope), 0
	for other := range p.usedAt {
		if scope.IsName(other.Scope) == isNamed {
			count++
		}
	}
	return count < maxSentInlineScopes || (isNamed && count < maxNamedScopeUses)
}

// updateSentScopes returns the value that state.SentScopes should have. A new scope text displaces none that is in use.
func (p *placement) updateSentScopes(now host.Time, state *metadata.State, sent []string) []string {
	if p.sentAt == nil {
		p.sentAt = map[string]host.Time{}
		sent = slices.Concat(state.SentScopes, sent)
	}
	inlineCount := 0
	for text, sentAt := range p.sentAt {
		if now-sentAt > sentScopeLifetime {
			delete(p.sentAt, text)
		} else if state.FindScope(text) == nil {
			inlineCount++
		}
	}
	for _, text := range sent {
		if _, isKnown := p.sentAt[text]; !isKnown && state.FindScope(text) == nil {
			if inlineCount >= maxSentInlineScopes {
				continue
			}
			inlineCount++
		}
		p.sentAt[text] = now
	}
	return slices.Sorted(maps.Keys(p.sentAt))
}

// reportReplicas fills the fields of report that describe the replicas. A node that does not lead knows none of them.
func (e *Engine) reportReplicas(report *metadata.LogReport) {
	if e.leader == nil {
		report.SlowNodes = 0
		report.Hold = metadata.Hold{}
		report.LaggingNodes = 0
		report.UnsettledNodes = ^api.NodeSet(0)
		report.AreWritesFailing, report.HealthierReplicas = false, 0
		report.IsLogLate = false
		report.SuccessorQuery = metadata.SuccessorQuery{}
		return
	}
	replicas := e.leader.replicas
	report.SlowNodes = replicas.GetHeld()
	report.Hold = e.leader.monitor.GetHold()
	report.LaggingNodes = replicas.GetNodes() &^ replicas.GetLive()
	report.UnsettledNodes = replicas.GetUnsettled()
	report.AreWritesFailing, report.HealthierReplicas = e.leader.health.failing.isSet(e.leader.checkAt), e.leader.health.healthierReplicas
	report.IsLogLate = e.leader.logStall.duration > 0
	report.SuccessorQuery = e.leader.search.query
}
