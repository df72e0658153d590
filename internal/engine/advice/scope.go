package advice

import (
	"cmp"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/histogram"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/scope"
)

const (
	// overdueAge is how long a write waits for its first step before an unfinished count includes it.
	overdueAge = time.Second
	// notMet is the latency of a step that was not met within MaxTimeout.
	notMet = time.Hour
	// nearPercent of a timeout is below any lag at which the monitor acts.
	nearPercent = 75
)

// skipLevel is an index of scopeEstimator.levels: the last under which the monitor skips the first step, or 0 for none.
type skipLevel uint8

// level is the monitor's verdict under one timeout. A write that it skips needs a longer timeout, however soon it was
// confirmed.
type level struct {
	timeout time.Duration
	bucket  histogram.Bucket
	state   *monitor.ScopeState
	// isCandidate says that the timeout is on the curve. latencies is then its histogram in scopeEstimator.cachedPeriod.
	isCandidate bool
	latencies   *histogram.Histogram
	// nearAt is when a lag last reached nearPercent of the timeout.
	nearAt host.Time
	// cause holds the nodes that the last write above the timeout waited for.
	cause api.NodeSet
}

// writeRun holds the writes of one scope that one pass has admitted.
type writeRun struct {
	admittedAt host.Time
	lastIndex  uint64
	// anyStepLatency is notMet until a step is met.
	anyStepLatency time.Duration
	writeCount     uint32
	// admittedLevel was in force at the admission. laterSkips is ascending, and starts above it.
	admittedLevel skipLevel
	laterSkips    []skip
}

// skip says that the monitor has skipped a write's first step, under the timeouts up to level, when the write had age.
type skip struct {
	level skipLevel
	age   time.Duration
}

// getSkipLevel returns the last level under which the run was skipped before its timeout.
func (r *writeRun) getSkipLevel() skipLevel {
	if len(r.laterSkips) > 0 {
		return r.laterSkips[len(r.laterSkips)-1].level
	}
	return r.admittedLevel
}

// scopeEstimator follows the writes of one definition of a scope.
type scopeEstimator struct {
	estimator *Estimator
	key       periodKey
	steps     []scope.Step
	// levels is ascending. The first is zero, and the others have the candidates and the scope's own timeout.
	levels []level
	// The levels from 1 to trackedCount have a state.
	trackedCount int
	skipLevel    skipLevel
	// waiting has not met the first step. Its first metCount runs have met a later one.
	waiting   deque.Deque[writeRun]
	metCount  int
	writtenAt host.Time
	// chargeCount rotates among nodes that a run has waited for equally long.
	chargeCount  int
	cachedPeriod *Period
}

func newScopeEstimator(e *Estimator, source *telemetry.Scope) *scopeEstimator {
	s := &scopeEstimator{
		estimator: e, key: periodKey{source.Name, source.Definition.FormatRules(), e.state.Epoch}, steps: source.Definition.Steps,
	}
	s.levels = []level{{}}
	timeouts := append(listCandidates(), s.steps[0].Timeout)
	slices.Sort(timeouts)
	for _, timeout := range slices.Compact(timeouts) {
		s.levels = append(s.levels, level{
			timeout: timeout, bucket: histogram.FindBucket(timeout), isCandidate: slices.Contains(listCandidates(), timeout),
		})
	}
	return s
}

// trackLevels has the monitor follow only the timeouts that a lag has recently come near, since it skips nobody under the others.
func (s *scopeEstimator) trackLevels(now host.Time, lag time.Duration) {
	for i := 1; i < len(s.levels) && s.levels[i].timeout <= lag*100/nearPercent; i++ {
		s.levels[i].nearAt = now
		if i > s.trackedCount {
			variant := &scope.Scope{Steps: slices.Clone(s.steps)}
			variant.Steps[0].Timeout = s.levels[i].timeout
			s.levels[i].state, s.trackedCount = s.estimator.monitor.Track(s.key.scope, variant), i
		}
	}
	for s.trackedCount > 0 && now-s.levels[s.trackedCount].nearAt > idleTimeout {
		s.untrackLevel()
	}
}

func (s *scopeEstimator) untrackLevel() {
	s.estimator.monitor.Untrack(s.levels[s.trackedCount].state)
	s.levels[s.trackedCount].state = nil
	s.trackedCount--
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
		admittedAt: o.Time, lastIndex: o.Index, anyStepLatency: notMet, writeCount: o.WriteCount, admittedLevel: s.skipLevel,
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

// followMonitor applies a new skip to the waiting writes that it reaches before their timeout.
func (s *scopeEstimator) followMonitor(now host.Time) {
	last := skipLevel(s.trackedCount)
	for last > 0 && s.levels[last].state.Step == 0 {
		last--
	}
	for i := s.waiting.Len() - 1; last > s.skipLevel && i >= 0; i-- {
		run := s.waiting.At(i)
		if now-run.admittedAt >= s.levels[last].timeout {
			break
		}
		if last > run.getSkipLevel() {
			run.laterSkips = append(run.laterSkips, skip{last, now - run.admittedAt})
			s.waiting.Set(i, run)
		}
	}
	// The leader updates its monitor before it admits the writes of a pass.
	if count := s.waiting.Len(); count > 0 && s.waiting.Back().admittedAt == now {
		run := s.waiting.Back()
		run.admittedLevel, run.laterSkips = last, nil
		s.waiting.Set(count-1, run)
	}
	s.skipLevel = last
}

// addOverdue adds to period the waiting writes that are older than overdueAge and have met a later step.
func (s *scopeEstimator) addOverdue(period *Period, p *pass) {
	for i := 0; i < s.metCount && p.now-s.waiting.At(i).admittedAt >= overdueAge; i++ {
		s.addRun(period, new(s.waiting.At(i)), notMet, p)
	}
}

// addRun adds to period a run that has met its first step after latency, in pass p.
func (s *scopeEstimator) addRun(period *Period, run *writeRun, latency time.Duration, p *pass) {
	count, skipped := uint64(run.writeCount), &s.levels[run.getSkipLevel()]
	s.addLatencies(period, run, latency)
	if latency == run.anyStepLatency && latency != notMet {
		// No later step was met sooner, so there was nothing to degrade to.
		getOrCreate(&period.RequiredTimeouts, "").Add(0, count)
		return
	}
	required := latency
	if latency != notMet {
		required = p.dueAt - run.admittedAt
	}
	awaited := s.listAwaited(run.lastIndex, p)
	for i := 1; i < len(s.levels) && s.levels[i].timeout < required; i++ {
		s.levels[i].cause = awaited
	}
	if required <= skipped.timeout {
		required, awaited = skipped.timeout+1, cmp.Or(skipped.cause, awaited)
	}
	getOrCreate(&period.RequiredTimeouts, s.chooseNode(awaited)).Add(histogram.FindBucket(required), count)
}

// addLatencies follows run under each timeout: it waits for the first step until the timeout or the monitor's skip, and
// then for any step.
func (s *scopeEstimator) addLatencies(period *Period, run *writeRun, firstStepLatency time.Duration) {
	if period != s.cachedPeriod {
		s.cachedPeriod = period
		for i := range s.levels {
			if l := &s.levels[i]; l.isCandidate {
				l.latencies = getOrCreate(&period.Latencies, l.timeout.Milliseconds())
			}
		}
	}
	firstStep, anyStep := histogram.FindBucket(firstStepLatency), histogram.FindBucket(run.anyStepLatency)
	skips := run.laterSkips
	for i := range s.levels {
		l := &s.levels[i]
		for len(skips) > 0 && int(skips[0].level) < i {
			skips = skips[1:]
		}
		wait := l.bucket
		if i <= int(run.admittedLevel) {
			wait = 0
		} else if len(skips) > 0 {
			wait = min(wait, histogram.FindBucket(skips[0].age))
		}
		if l.isCandidate {
			l.latencies.Add(min(firstStep, max(wait, anyStep)), uint64(run.writeCount))
		}
	}
}

// listAwaited returns the nodes of the first step's terms that did not hold for index before pass p, and that lacked it.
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
