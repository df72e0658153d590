package engine

import (
	"maps"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	placementCheckInterval = 50 * time.Millisecond
	// sentScopeLifetime is how long a scope stays in metadata.State.SentScopes after its last use, or an election.
	sentScopeLifetime = 10 * time.Minute
	// sentScopesInterval separates two proposals of metadata.SetSentScopes.
	sentScopesInterval = 500 * time.Millisecond
	// maxSentInlineScopes bounds what clients' scope texts add to the control state.
	maxSentInlineScopes = 16
)

// placement is what a leader tells the control plane, which decides whether another node should lead.
type placement struct {
	checkAt, proposeAt host.Time
	lagging            api.NodeSet
	// sentAt holds the last use of each element that metadata.State.SentScopes should have; nil before the first check.
	sentAt map[string]host.Time
}

// handOverIfMisplaced hands over to the most advanced of metadata.View.BetterLeaders that keeps up with the log.
func (l *leader) handOverIfMisplaced(now host.Time) {
	view := &l.engine.view
	if view.BetterLeaders == 0 || !l.isServing || l.handover != nil {
		return
	}
	healthy := l.progress.GetHealthy(now)
	// The leader is about to drop failed nodes from its table grants. A successor would have to await those nodes.
	if !l.grants.AreCoveredBy(healthy) {
		return
	}
	successor := api.NoNode
	for node := range (view.BetterLeaders & healthy).All() {
		if successor == api.NoNode || l.progress.Durable[node] > l.progress.Durable[successor] {
			successor = node
		}
	}
	if successor != api.NoNode {
		l.engine.host.CountEvent("automatic_handover")
		l.beginHandover(now, successor)
	}
}

func (l *leader) checkPlacement(now host.Time) {
	p, state := &l.placement, l.engine.view.State
	if now < p.checkAt {
		return
	}
	p.checkAt = now + placementCheckInterval
	p.lagging = l.tracker.Nodes &^ l.progress.GetHealthy(now)
	for node := range l.tracker.Nodes.All() {
		// The monitor measures only the lag of this epoch's entries, so it underrates a backlog from before.
		if l.progress.Durable[node] < l.startIndex {
			p.lagging = p.lagging.With(node)
		}
	}
	scopes := p.updateSentScopes(now, state, l.sequencer.Scopes.TakeSentScopes())
	if l.isServing && now >= p.proposeAt && !slices.Equal(scopes, state.SentScopes) {
		p.proposeAt = now + sentScopesInterval
		command := metadata.LeaderCommand{Epoch: state.Epoch, SetSentScopes: &metadata.SetSentScopes{Scopes: scopes}}
		l.engine.config.Link.ProposeAsLeader(command)
	}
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

// getLaggingNodes returns metadata.LogReport.LaggingNodes.
func (e *Engine) getLaggingNodes() api.NodeSet {
	if e.leader == nil {
		return 0
	}
	return e.leader.placement.lagging
}
