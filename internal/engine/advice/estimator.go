package advice

import (
	"maps"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
)

const (
	// monitorInterval paces the replayed monitor, whose updates are most of the Estimator's work.
	monitorInterval = time.Millisecond
	// During a stall between these lengths it follows every pass, as the leader's own does. Otherwise it would miss the
	// skip of a stall that ends within monitorInterval after it, and predict too many strict receipts.
	minUnpacedStall, maxUnpacedStall = 10 * time.Millisecond, time.Second
	// MaxScopeCount bounds the scopes that are followed at one time.
	MaxScopeCount = 8
	// A scope without writes is no longer followed after idleTimeout.
	idleTimeout = 45 * time.Second
)

// Estimator turns the batches of one engine into Periods. It is deterministic.
type Estimator struct {
	options  monitor.Options
	state    *metadata.State
	replicas api.NodeSet
	// monitor gets the inputs of the leader's own, and tracks each scope once for each of its levels.
	states    *replicastate.Tracker
	monitor   *monitor.Monitor
	updatedAt host.Time
	// recentLag is the highest lag at a confirmation since updatedAt.
	recentLag time.Duration
	pass      pass
	scopes    map[*telemetry.Scope]*scopeEstimator
	// periods holds the writes that were resolved since the last TakePeriods.
	periods  map[periodKey]*Period
	peakLags [api.MaxMembers]time.Duration
}

type periodKey struct {
	scope, rules string
	epoch        uint64
}

// pass is the state of the leader at the end of a pass of its loop.
type pass struct {
	telemetry.Progress
	previousDurable, previousApplied api.NodeIndexes
	now                              host.Time
	// dueAt is when this pass was due, if that is before now. In between, the loop did not run and no timer ended.
	dueAt      host.Time
	hasChanges bool
}

// NewEstimator returns an Estimator for leaders whose monitor has options.
func NewEstimator(options monitor.Options) *Estimator {
	return &Estimator{options: options, scopes: map[*telemetry.Scope]*scopeEstimator{}, periods: map[periodKey]*Period{}}
}

// AddBatch replays the batch that follows the previous one.
func (e *Estimator) AddBatch(batch *telemetry.Batch) {
	if batch.IsFirst {
		e.EndEpoch()
	}
	e.state = batch.State
	e.replicas = batch.State.GetVotingReplicas()
	if len(batch.Observations) == 0 {
		return
	}
	if e.monitor == nil {
		e.states = replicastate.NewTracker(batch.Observations[0].Time, e.replicas)
		e.monitor = monitor.New(e.options, batch.Observations[0].Time, e.states)
	}
	e.states.SetNodes(e.replicas, 0)
	for i := range batch.Observations {
		e.addObservation(&batch.Observations[i])
	}
	for key, s := range e.scopes {
		if e.pass.now-s.writtenAt > idleTimeout {
			e.removeScope(key)
		}
	}
}

// EndEpoch resolves the waiting writes, for which no confirmation will be seen any more.
func (e *Estimator) EndEpoch() {
	for key := range e.scopes {
		e.removeScope(key)
	}
	e.monitor = nil
	e.pass = pass{}
}

func (e *Estimator) addObservation(o *telemetry.Observation) {
	switch o.Kind {
	case telemetry.KindWrites:
		if s := e.findScope(o.Scope); s != nil {
			s.addWrites(o)
		}
	case telemetry.KindFramed:
		e.states.ObserveAppend(o.Time, o.Index, 0)
	case telemetry.KindDurable:
		lag := e.states.GetLag(o.Time, o.Node)
		e.recentLag = max(e.recentLag, lag)
		if e.pass.Durable[o.Node] != 0 { // Otherwise lag is the age of the epoch.
			e.peakLags[o.Node] = max(e.peakLags[o.Node], lag)
		}
		e.states.ObserveConfirm(o.Time, o.Node, o.Index)
		e.pass.Durable[o.Node] = o.Index
		e.pass.hasChanges = true
	case telemetry.KindApplied:
		e.pass.Applied[o.Node] = o.Index
		e.pass.hasChanges = true
	case telemetry.KindPassEnd:
		e.endPass(o.Time, host.Time(o.Index))
	}
}

func (e *Estimator) endPass(now, deadline host.Time) {
	p := &e.pass
	p.now = now
	p.dueAt = min(p.dueAt, now)
	isUpdateDue := now-e.updatedAt >= monitorInterval || e.hasStall(now)
	if isUpdateDue {
		e.updatedAt = now
		e.updateMonitor(now)
	}
	if p.hasChanges || isUpdateDue {
		for _, s := range e.scopes {
			s.advance(p)
		}
		p.previousDurable = p.Durable
		p.previousApplied = p.Applied
	}
	p.dueAt = deadline
	p.hasChanges = false
}

func (e *Estimator) hasStall(now host.Time) bool {
	for node := range e.replicas.All() {
		if gap := e.states.GetConfirmGap(now, node); gap >= minUnpacedStall && gap <= maxUnpacedStall {
			return true
		}
	}
	return false
}

func (e *Estimator) updateMonitor(now host.Time) {
	lag := e.recentLag
	e.recentLag = 0
	for node := range e.replicas.All() {
		lag = max(lag, e.states.GetLag(now, node))
	}
	for _, s := range e.scopes {
		s.levels.observeLag(now, lag)
	}
	e.states.Update(now)
	e.monitor.Update(now)
}

// findScope returns nil for a scope that is inline, has no timeout to choose, or exceeds MaxScopeCount.
func (e *Estimator) findScope(key *telemetry.Scope) *scopeEstimator {
	if s := e.scopes[key]; s != nil {
		return s
	}
	if len(key.Definition.Steps) < 2 || !scope.IsName(key.Name) {
		return nil
	}
	for other := range e.scopes {
		if other.Name == key.Name {
			e.removeScope(other)
		}
	}
	if len(e.scopes) >= MaxScopeCount {
		return nil
	}
	e.scopes[key] = newScopeEstimator(e, key)
	return e.scopes[key]
}

func (e *Estimator) removeScope(key *telemetry.Scope) {
	s := e.scopes[key]
	s.addOverdue(s.getPeriod(e.periods), &e.pass)
	for s.levels.trackedCount > 0 {
		s.levels.untrackLast()
	}
	delete(e.scopes, key)
}

// TakePeriods returns the writes that were resolved since its last call.
func (e *Estimator) TakePeriods() []*Period {
	periods := listPeriods(e.periods)
	clear(e.periods)
	return periods
}

// ListOverdue returns the writes that have long been waiting for their first step, as if they never meet it. A later
// TakePeriods has them again, so that a fault in progress counts before MaxTimeout has passed.
func (e *Estimator) ListOverdue() []*Period {
	periods := map[periodKey]*Period{}
	for _, s := range e.scopes {
		s.addOverdue(s.getPeriod(periods), &e.pass)
	}
	return listPeriods(periods)
}

func listPeriods(periods map[periodKey]*Period) []*Period {
	return slices.DeleteFunc(slices.Collect(maps.Values(periods)), func(p *Period) bool { return p.WriteCount == 0 })
}

// TakePeakLags returns each node's highest lag at a confirmation since its last call.
func (e *Estimator) TakePeakLags() [api.MaxMembers]time.Duration {
	peaks := e.peakLags
	clear(e.peakLags[:])
	return peaks
}
