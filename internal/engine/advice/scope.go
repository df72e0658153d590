package advice

import (
	"cmp"
	"math/bits"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/histogram"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/scope"
)

const (
	// overdueAge is how long a write waits for its first step before an unfinished count includes it.
	overdueAge = time.Second
	// notMet is the latency of a step that was not met within MaxTimeout.
	notMet = time.Hour
)

// writeRun holds the writes of one scope that one pass has admitted.
type writeRun struct {
	admittedAt host.Time
	lastIndex  uint64
	// anyStepLatency is notMet until a step is met.
	anyStepLatency time.Duration
	writeCount     uint32
	// The monitor was skipping the first step under admittedSkips at the admission. laterSkips is oldest first.
	admittedSkips levelSet
	laterSkips    []skip
}

// skip says that the monitor began to skip the first step under levels when a write had age.
type skip struct {
	levels levelSet
	age    time.Duration
}

// findSkipAge returns the run's age when the monitor first skipped it under the level at index, or notMet.
func (r *writeRun) findSkipAge(index int) time.Duration {
	if r.admittedSkips.contains(index) {
		return 0
	}
	for _, later := range r.laterSkips {
		if later.levels.contains(index) {
			return later.age
		}
	}
	return notMet
}

// scopeEstimator follows the writes of one definition of a scope.
type scopeEstimator struct {
	estimator *Estimator
	key       periodKey
	steps     []scope.Step
	levels    levels
	skipping  levelSet
	// waiting has not met the first step. Its first metCount runs have met a later one.
	waiting   deque.Deque[writeRun]
	metCount  int
	writtenAt host.Time
	// chargeCount rotates among nodes that a run has waited for equally long.
	chargeCount  int
	cachedPeriod *Period
}

func newScopeEstimator(e *Estimator, source *telemetry.Scope) *scopeEstimator {
	return &scopeEstimator{
		estimator: e, key: periodKey{source.Name, source.Definition.FormatRules(), e.state.Epoch},
		steps: source.Definition.Steps, levels: newLevels(e.monitor, source),
	}
}

func (s *scopeEstimator) getPeriod(periods map[periodKey]*Period) *Period {
	if periods[s.key] == nil {
		periods[s.key] = &Period{Scope: s.key.scope, Rules: s.key.rules, Epoch: s.key.epoch}
	}
	return periods[s.key]
}

func (s *scopeEstimator) addWrites(o *telemetry.Observation) {
	s.writtenAt = o.Time
	s.waiting.PushBack(writeRun{
		admittedAt: o.Time, lastIndex: o.Index, anyStepLatency: notMet, writeCount: o.WriteCount, admittedSkips: s.skipping,
	})
}

func (s *scopeEstimator) advance(p *pass) {
	if s.waiting.Len() > 0 {
		s.resolveRuns(p)
	}
	s.followMonitor(p.now)
}

func findMetIndex(rule *scope.Rule, p *pass) uint64 {
	return min(rule.FindIndex(&p.Durable, rule.GetNodes()), rule.FindVisibleIndex(&p.Applied))
}

func (s *scopeEstimator) resolveRuns(p *pass) {
	firstStepIndex := findMetIndex(&s.steps[0].Rule, p)
	anyStepIndex := firstStepIndex
	for i := 1; i < len(s.steps) && s.metCount < s.waiting.Len(); i++ {
		anyStepIndex = max(anyStepIndex, findMetIndex(&s.steps[i].Rule, p))
	}
	for ; s.metCount < s.waiting.Len() && s.waiting.At(s.metCount).lastIndex <= anyStepIndex; s.metCount++ {
		run := s.waiting.At(s.metCount)
		run.anyStepLatency = p.now - run.admittedAt
		s.waiting.Set(s.metCount, run)
	}
	for s.waiting.Len() > 0 {
		run := s.waiting.Front()
		latency := p.now - run.admittedAt
		if run.lastIndex > firstStepIndex {
			if latency <= MaxTimeout {
				return
			}
			latency = notMet
		}
		s.addRun(s.getPeriod(s.estimator.periods), &run, latency, p)
		s.waiting.PopFront()
		s.metCount = max(s.metCount-1, 0)
	}
}

// followMonitor applies new skips to the waiting writes that they may reach before the timeout.
func (s *scopeEstimator) followMonitor(now host.Time) {
	previous := s.skipping
	s.skipping = s.levels.getSkipping()
	started := s.skipping &^ previous
	for i := s.waiting.Len() - 1; s.skipping != previous && i >= 0; i-- {
		run := s.waiting.At(i)
		switch age := now - run.admittedAt; {
		case age == 0:
			run.admittedSkips = s.skipping // The leader updates its monitor before it admits the writes of a pass.
		case started == 0 || age >= s.levels.list[bits.Len64(uint64(started))-1].timeout:
			return
		default:
			run.laterSkips = append(run.laterSkips, skip{started, age})
		}
		s.waiting.Set(i, run)
	}
}

// addOverdue adds to period the waiting writes that are older than overdueAge and have met a later step.
func (s *scopeEstimator) addOverdue(period *Period, p *pass) {
	for i := 0; i < s.metCount && p.now-s.waiting.At(i).admittedAt >= overdueAge; i++ {
		s.addRun(period, new(s.waiting.At(i)), notMet, p)
	}
}

// addRun adds to period a run that has met its first step after latency, in pass p. Under each timeout, the run waits
// for the first step until that timeout or the monitor's skip, and then for any step.
func (s *scopeEstimator) addRun(period *Period, run *writeRun, latency time.Duration, p *pass) {
	s.cacheOutcomes(period)
	count := uint64(run.writeCount)
	period.WriteCount += count
	// Unless a later step was met sooner, there was nothing to degrade to.
	hasFallback := run.anyStepLatency < latency || latency == notMet
	var lastNode string
	if hasFallback {
		lastNode = s.chooseNode(s.listAwaited(run.lastIndex, p))
		period.LastCounts.add(lastNode, count)
	}
	requiredTimeout := latency
	if latency != notMet {
		requiredTimeout = p.dueAt - run.admittedAt
	}
	firstStep, anyStep := histogram.FindBucket(latency), histogram.FindBucket(run.anyStepLatency)
	for i := range s.levels.list {
		l := &s.levels.list[i]
		wait, skipAge := l.bucket, run.findSkipAge(i)
		if skipAge < l.timeout {
			wait = histogram.FindBucket(skipAge)
		}
		l.outcome.Latency.Add(min(firstStep, max(wait, anyStep)), count)
		if hasFallback && requiredTimeout > l.timeout {
			l.cause = lastNode
		}
		if hasFallback && (requiredTimeout > l.timeout || skipAge < l.timeout) {
			l.outcome.DegradedCounts.add(cmp.Or(l.cause, lastNode), count)
		}
	}
}

func (s *scopeEstimator) cacheOutcomes(period *Period) {
	if period == s.cachedPeriod {
		return
	}
	s.cachedPeriod = period
	for i := range s.levels.list {
		s.levels.list[i].outcome = period.getOutcome(s.levels.list[i].timeout)
	}
}

// listAwaited returns the nodes of the first step's terms that did not hold for index before pass p, and that lacked
// it.
func (s *scopeEstimator) listAwaited(index uint64, p *pass) (awaited api.NodeSet) {
	for _, term := range s.steps[0].Rule.Terms {
		indexes := &p.previousDurable
		if term.Visible {
			indexes = &p.previousApplied
		}
		var lacking api.NodeSet
		for node := range term.Nodes.All() {
			if indexes[node] < index {
				lacking = lacking.With(node)
			}
		}
		if (term.Nodes &^ lacking).Count() < term.Count {
			awaited |= lacking
		}
	}
	return awaited
}

// chooseNode returns the name of one of nodes, and of each equally often.
func (s *scopeEstimator) chooseNode(nodes api.NodeSet) string {
	s.chargeCount++
	offset := s.chargeCount % max(nodes.Count(), 1)
	for node := range nodes.All() {
		if offset == 0 {
			return s.estimator.state.GetNodeName(node)
		}
		offset--
	}
	return ""
}
