// Package monitor decides, on the write leader, which replicas each step of each scope does not wait for. It skips a
// replica while it is late, and for a hold after a fault.
package monitor

import (
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/scope"
)

const (
	updateInterval = 250 * time.Microsecond
	// electionGrace is how long after an election slow replicas get the longest grace period, earn no hold and
	// cause no refusal.
	electionGrace = time.Second
	// stallTimeout is how long a lagging replica may go without confirming before it counts as stalled.
	stallTimeout = time.Second
	// MaxReportedScopes bounds what one user's inline scopes cost. If it has more, they cause no events, and are
	// revised only so often that they take as much time as that many.
	MaxReportedScopes = 8
)

// Monitor is a pure state machine for one epoch.
type Monitor struct {
	// Recorder, unless nil, receives the appends and confirmations.
	Recorder *Recorder

	options              Options
	nodes                api.NodeSet
	replicas             [api.MaxMembers]replica
	history              appendHistory
	appendRate           rate
	scopes               []*ScopeState
	startedAt, updatedAt host.Time
	// rateWindowAt and trendWindowAt are the starts of the current windows.
	rateWindowAt, trendWindowAt host.Time
	// suspects holds the replicas that were slow or absent at the election, and have confirmed nothing since.
	suspects api.NodeSet
	// inlineCounts holds the number of inline scopes of each user.
	inlineCounts map[string]*int
	// lags and waits are those of the current Update.
	lags, waits nodeDurations
}

// nodeDurations stores each node's duration inverted, so that a rule's order statistic over indexes yields
// the shortest duration after which the rule holds.
type nodeDurations api.NodeIndexes

func (d *nodeDurations) set(node api.NodeID, duration time.Duration) {
	d[node] = uint64(math.MaxInt64 - duration)
}

func (d *nodeDurations) get(node api.NodeID) time.Duration {
	return math.MaxInt64 - time.Duration(d[node])
}

func (d *nodeDurations) findForRule(rule *scope.Rule) time.Duration {
	return math.MaxInt64 - time.Duration(rule.FindIndex((*api.NodeIndexes)(d), ^api.NodeSet(0)))
}

// selectAtLeast returns those of nodes whose duration reaches minimum.
func (d *nodeDurations) selectAtLeast(nodes api.NodeSet, minimum time.Duration) api.NodeSet {
	for node := range nodes.All() {
		if d.get(node) < minimum {
			nodes = nodes.Without(node)
		}
	}
	return nodes
}

// New returns the Monitor of a leader elected at now.
func New(options Options, now host.Time, nodes api.NodeSet) *Monitor {
	return &Monitor{
		options: options, nodes: nodes, startedAt: now, updatedAt: now, rateWindowAt: now, trendWindowAt: now,
		inlineCounts: map[string]*int{},
	}
}

// Inherit makes a new leader skip nodes until they confirm in time, instead of finding out again that they are slow.
func (m *Monitor) Inherit(nodes api.NodeSet) { m.suspects = nodes }

// GetHeld returns the replicas that a scope of the catalog holds, for a successor's Inherit.
func (m *Monitor) GetHeld() (nodes api.NodeSet) {
	for _, state := range m.scopes {
		if state.siblingCount == nil && len(state.steps) > 0 {
			nodes |= state.steps[0].held
		}
	}
	return nodes
}

// SetNodes follows the set of data nodes.
func (m *Monitor) SetNodes(nodes api.NodeSet) {
	for node := range (nodes &^ m.nodes).All() {
		m.replicas[node] = replica{oldest: m.history.findAfter(0)}
	}
	m.nodes = nodes
}

// ObserveAppend records that the log has grown to lastIndex.
func (m *Monitor) ObserveAppend(now host.Time, lastIndex uint64, bytes int) {
	m.Recorder.add(now, api.NoNode, lastIndex, bytes)
	m.history.add(now, lastIndex, bytes)
	for node := range m.nodes.All() {
		if oldest := &m.replicas[node].oldest; oldest.time == 0 {
			oldest.time = now
		}
	}
}

// ObserveConfirm records a node's durable index; 0 means that its progress is forgotten.
func (m *Monitor) ObserveConfirm(now host.Time, node api.NodeID, durableIndex uint64) {
	m.Recorder.add(now, node, durableIndex, 0)
	r := &m.replicas[node]
	r.confirmedLag, r.confirmedAt = r.getLag(now), now
	r.oldest = m.history.findAfter(durableIndex)
	// An index from before the election says nothing about the latency.
	if appendedAt := m.history.findAppendTime(durableIndex); appendedAt != 0 {
		r.addLatency(now - appendedAt)
		m.suspects = m.suspects.Without(node)
	}
}

// GetLag returns the age of node's oldest unconfirmed entry.
func (m *Monitor) GetLag(now host.Time, node api.NodeID) time.Duration {
	return m.replicas[node].getLag(now)
}

// Track starts monitoring a scope. Update maintains the result.
func (m *Monitor) Track(name string, definition *scope.Scope) *ScopeState {
	state := &ScopeState{name: name, definition: definition, steps: make([]stepState, len(definition.Steps)-1)}
	for i := range state.steps {
		state.steps[i].cause = api.NoNode
	}
	m.scopes = append(m.scopes, state)
	return state
}

// TrackInline is Track for a scope that user has sent as text.
func (m *Monitor) TrackInline(user string, definition *scope.Scope) *ScopeState {
	if m.inlineCounts[user] == nil {
		m.inlineCounts[user] = new(int)
	}
	state := m.Track(definition.Text, definition)
	state.siblingCount = m.inlineCounts[user]
	*state.siblingCount++
	return state
}

// Untrack stops monitoring a scope.
func (m *Monitor) Untrack(state *ScopeState) {
	if state.siblingCount != nil {
		*state.siblingCount--
	}
	m.scopes = slices.DeleteFunc(m.scopes, func(tracked *ScopeState) bool { return tracked == state })
}

// Update revises every scope's state and returns the transitions.
func (m *Monitor) Update(now host.Time) (events []Event) {
	elapsed := now - m.updatedAt
	if elapsed < updateInterval {
		return nil
	}
	m.updatedAt = now
	m.endWindows(now)
	for node := range m.nodes.All() {
		m.lags.set(node, m.replicas[node].getLag(now))
		m.waits.set(node, m.replicas[node].predictWait(now))
	}
	for _, state := range m.scopes {
		state.skippedTime += elapsed
		isReported := state.siblingCount == nil || *state.siblingCount <= MaxReportedScopes
		if !isReported && state.isRevised && state.skippedTime < getReducedInterval(*state.siblingCount) {
			continue
		}
		m.updateReachability(now, state)
		m.updateCommitDelay(now, state)
		state.Step = m.updateSteps(now, state.skippedTime, state)
		state.skippedTime, state.isRevised = 0, true
		if next, isDue := state.findChange(now); isDue {
			if isReported {
				events = append(events, m.describeChange(now, state, next))
			}
			state.acceptChange(next)
		}
	}
	return events
}

func (m *Monitor) endWindows(now host.Time) {
	if window := now - m.rateWindowAt; window >= rateWindow {
		m.rateWindowAt = now
		m.appendRate.addSample(m.history.totalBytes, window)
		for node := range m.nodes.All() {
			r := &m.replicas[node]
			r.confirmRate.addSample(r.oldest.totalBytes, window)
		}
	}
	if now-m.trendWindowAt >= trendWindow {
		m.trendWindowAt = now
		m.endTrendWindow()
	}
}

func getReducedInterval(scopeCount int) time.Duration {
	return updateInterval * time.Duration(scopeCount) / MaxReportedScopes
}
