// Package monitor decides, on the write leader, which replicas each step of each scope does not wait for. It skips a
// replica while it is late, holds it for a time after a fault, and limits each scope's transitions.
package monitor

import (
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

const (
	updateInterval = 250 * time.Microsecond
	// stallTimeout is how long a lagging replica may go without confirming before it counts as stalled. For as
	// long after an election, slow replicas get the longest grace period, earn no hold and cause no refusal.
	stallTimeout = time.Second
	// holdResolution keeps GetHold from changing in each pass while a fault lasts.
	holdResolution = 250 * time.Millisecond
	// MaxReportedScopes bounds what one user's inline scopes cost. If it has more, they cause no events, and are
	// revised only so often that they take as much time as that many.
	MaxReportedScopes = 8
	// FaultMemory is how long a stall or a fault influences the decisions.
	FaultMemory = flapWindow
)

// Monitor is a pure state machine for one epoch.
type Monitor struct {
	// Inherited is the previous leader's GetHold. It applies to the scopes that are tracked afterwards.
	Inherited metadata.Hold

	options   Options
	replicas  *replicastate.Tracker
	scopes    []*ScopeState
	updatedAt host.Time
	// inlineCounts holds the number of inline scopes of each user.
	inlineCounts map[string]*int
	// lags and waits are computed anew in each Update.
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

// New returns a Monitor that compares the records in replicas with the timeouts of its scopes.
func New(options Options, now host.Time, replicas *replicastate.Tracker) *Monitor {
	return &Monitor{options: options, replicas: replicas, updatedAt: now, inlineCounts: map[string]*int{}}
}

// selectHeld returns the replicas that a scope of the catalog holds.
func (m *Monitor) selectHeld() (nodes api.NodeSet) {
	for _, state := range m.scopes {
		if state.siblingCount == nil && len(state.steps) > 0 {
			nodes |= state.steps[0].held
		}
	}
	return nodes
}

// GetHold returns the repeated holds of the catalog's scopes.
func (m *Monitor) GetHold() (result metadata.Hold) {
	for _, state := range m.scopes {
		for i := 0; i < len(state.steps) && state.siblingCount == nil; i++ {
			if step := &state.steps[i]; step.holds.isRepeated(m.updatedAt) {
				result.Nodes |= step.held
				result.EndsAt = max(result.EndsAt, step.holds.repeatsUntil.Truncate(holdResolution))
				result.StepTimeout = max(result.StepTimeout, state.definition.Steps[i].Timeout)
			}
		}
	}
	return result
}

// Track starts monitoring a scope. Update maintains the result.
func (m *Monitor) Track(name string, definition *scope.Scope) *ScopeState {
	state := &ScopeState{name: name, definition: definition, steps: make([]stepState, len(definition.Steps)-1)}
	for i := range state.steps {
		state.steps[i].cause = api.NoNode
		if inherited := &m.Inherited; m.updatedAt < inherited.EndsAt && definition.Steps[i].Timeout <= inherited.StepTimeout {
			state.steps[i].holds.inherit(m.updatedAt, inherited.EndsAt, inherited.Nodes)
		}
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

// Update revises every scope's state and returns the transitions. It follows replicastate.Tracker.Update.
func (m *Monitor) Update(now host.Time) (events []Event) {
	elapsed := now - m.updatedAt
	if elapsed < updateInterval {
		return nil
	}
	m.updatedAt = now
	for node := range m.replicas.GetNodes().All() {
		m.lags.set(node, m.replicas.GetLag(now, node))
		m.waits.set(node, m.replicas.PredictWait(now, node))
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
		state.skippedTime = 0
		state.isRevised = true
		if next, isDue := state.findChange(now); isDue {
			state.limitTransitions(now, next)
			if isReported {
				events = append(events, m.describeChange(now, state, next))
			}
			state.acceptChange(now, next)
		}
	}
	m.replicas.SetHeld(m.selectHeld())
	return events
}

func getReducedInterval(scopeCount int) time.Duration {
	return updateInterval * time.Duration(scopeCount) / MaxReportedScopes
}
