package advice

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/base/histogram"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/scope"
)

// nearPercent of a timeout is below any lag at which the monitor acts.
const nearPercent = 75

// level is a scope with another timeout of its first step.
type level struct {
	timeout time.Duration
	bucket  histogram.Bucket
	// state is the monitor's decision, and nearAt is when a lag last reached nearPercent of the timeout.
	state  *monitor.ScopeState
	nearAt host.Time
	// cause is the node that the last write above the timeout waited for. It is charged for the writes that a hold skips.
	cause string
	// outcome belongs to scopeEstimator.cachedPeriod.
	outcome *Outcome
}

// levelSet has a bit for each index of levels.list.
type levelSet uint64

func (s levelSet) contains(index int) bool { return s&(1<<index) != 0 }

// levels has the monitor follow a scope under the candidates and under its own timeout.
type levels struct {
	monitor *monitor.Monitor
	source  *telemetry.Scope
	// list is ascending. Only its first trackedCount elements have a state: the monitor skips nobody under the others.
	list         []level
	trackedCount int
}

func newLevels(m *monitor.Monitor, source *telemetry.Scope) levels {
	timeouts := append(listCandidates(), source.Definition.Steps[0].Timeout)
	slices.Sort(timeouts)
	result := levels{monitor: m, source: source}
	for _, timeout := range slices.Compact(timeouts) {
		result.list = append(result.list, level{timeout: timeout, bucket: histogram.FindBucket(timeout)})
	}
	return result
}

// observeLag tracks the timeouts that the highest lag has come near within monitor.FaultMemory.
func (l *levels) observeLag(now host.Time, lag time.Duration) {
	for i := 0; i < len(l.list) && l.list[i].timeout <= lag*100/nearPercent; i++ {
		l.list[i].nearAt = now
		if i == l.trackedCount {
			variant := &scope.Scope{Steps: slices.Clone(l.source.Definition.Steps)}
			variant.Steps[0].Timeout = l.list[i].timeout
			l.list[i].state = l.monitor.Track(l.source.Name, variant)
			l.trackedCount++
		}
	}
	for l.trackedCount > 0 && now-l.list[l.trackedCount-1].nearAt > monitor.FaultMemory {
		l.untrackLast()
	}
}

func (l *levels) untrackLast() {
	l.trackedCount--
	l.monitor.Untrack(l.list[l.trackedCount].state)
	l.list[l.trackedCount].state = nil
}

// getSkipping returns the levels under which the monitor skips the first step.
func (l *levels) getSkipping() (skipping levelSet) {
	for i := range l.trackedCount {
		if l.list[i].state.Step > 0 {
			skipping |= 1 << i
		}
	}
	return skipping
}
