package engine

import (
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/host"
)

// A write also falls to a later step by its own timeout, of which the monitor knows nothing. So the status and the events
// report the later of the monitor's step and the step that the receipts name. No decision depends on that. See
// journal/bugs/f982-status-against-receipts.md.

const (
	// reviewInterval is the shortest period whose receipts are evaluated together.
	reviewInterval = time.Second
	// minChangeDuration is how long the receipts must contradict the reported step.
	minChangeDuration = 2 * reviewInterval
	// As in package transitions, a step is lost if at most half of the receipts meet it, and regained with 90%.
	lostPercent, regainedPercent = 50, 90
)

// stepReport is the reported step of one scope.
type stepReport struct {
	step int
	// scope had receiptCounts at countedAt. It is replaced when the definition or the membership changes.
	scope         *commit.Scope
	receiptCounts []uint64
	countedAt     host.Time
	// Each period since pendingSince has shown pendingStep. That equals step unless a change is pending.
	pendingStep  int
	pendingSince host.Time
}

func newStepReport(now host.Time, tracked *commit.Scope, step int) *stepReport {
	return &stepReport{step: step, pendingStep: step, scope: tracked, receiptCounts: tracked.CountReceiptsByStep(), countedAt: now}
}

// observePeriod evaluates the receipts since its last call, and returns the step that they show, with the evidence.
// Without receipts, timelyStep can end a degrade or confirm a pending one, but starts none.
func (r *stepReport) observePeriod(now host.Time, timelyStep int) (step int, detail string) {
	counts := r.scope.CountReceiptsByStep()
	// metCounts holds the period's receipts for each step or an earlier one.
	metCounts, total := make([]uint64, len(counts)), uint64(0)
	for i := range counts {
		total += counts[i] - r.receiptCounts[i]
		metCounts[i] = total
	}
	r.receiptCounts, r.countedAt = counts, now
	if total == 0 {
		return min(timelyStep, max(r.step, r.pendingStep)), describePrediction(r.scope, timelyStep)
	}
	for (step < r.step && 100*metCounts[step] < regainedPercent*total) || 100*metCounts[step] <= lostPercent*total {
		step++
	}
	compared := min(step, r.step)
	return step, fmt.Sprintf("%d of the last %d receipts have met %s", metCounts[compared], total, getRuleText(r.scope, compared))
}

func getRuleText(tracked *commit.Scope, step int) string {
	return tracked.Telemetry.Definition.Steps[step].Rule.Text
}

func describePrediction(tracked *commit.Scope, timelyStep int) string {
	if timelyStep == 0 {
		return fmt.Sprintf("the predicted wait for %s is within its timeout", getRuleText(tracked, 0))
	}
	return fmt.Sprintf("the predicted wait for %s exceeds its timeout", getRuleText(tracked, timelyStep-1))
}

// ReviewScopes records the transitions that only the receipts show, and describes the catalog's scopes. It returns nil
// unless the node serves as the write leader. A node calls it several times in each reviewInterval.
func (e *Engine) ReviewScopes() (summaries []telemetry.ScopeSummary) {
	l, now := e.leader, e.host.Now()
	if l == nil || !l.isServing || !l.hasLease(now) {
		return nil
	}
	l.reviewSteps(now)
	for _, tracked := range l.sequencer.Scopes.ListNamed() {
		step := l.getReportedStep(tracked)
		summaries = append(summaries, telemetry.ScopeSummary{
			Name: tracked.Name, Rule: getRuleText(tracked, step), IsDegraded: step > 0, Floor: tracked.GetFloor(),
			IsUnreachable: tracked.Monitor.Unreachable, RefusedCount: tracked.RefusedCount,
			Blocking: e.view.State.ListNodeNames(tracked.Monitor.Blocking),
		})
	}
	return summaries
}

func (l *leader) reviewSteps(now host.Time) {
	r := &l.reports
	if now-r.reviewedAt < reviewInterval || !l.hasLease(now) {
		return
	}
	previous := r.steps
	r.steps, r.reviewedAt = map[string]*stepReport{}, now
	for _, tracked := range l.sequencer.Scopes.List() {
		r.steps[tracked.Name] = l.reviewStep(now, tracked, previous[tracked.Name])
	}
}

// reviewStep returns the successor of report, which is nil for a new scope.
func (l *leader) reviewStep(now host.Time, tracked *commit.Scope, report *stepReport) *stepReport {
	monitorStep, timelyStep := tracked.Monitor.GetReportedStep(), l.monitor.FindTimelyStep(tracked.Monitor)
	if report == nil {
		// Every receipt so far belongs to the first period.
		report = newStepReport(now, tracked, monitorStep)
		clear(report.receiptCounts)
	}
	if report.scope != tracked {
		// The monitor has begun at the first step again, without an event.
		step := max(monitorStep, min(timelyStep, report.step))
		l.recordTimeoutTransition(tracked, report.step, step, 0, "its definition or the membership has changed")
		return newStepReport(now, tracked, step)
	}
	periodStart := report.countedAt
	step, detail := report.observePeriod(now, timelyStep)
	if step = max(step, monitorStep); step != report.pendingStep {
		report.pendingStep, report.pendingSince = step, periodStart
	}
	if age := now - report.pendingSince; step != report.step && age >= minChangeDuration {
		// The change lies within the first period, and so after an event that has started that period.
		l.recordTimeoutTransition(tracked, report.step, step, age-reviewInterval/2, detail)
		report.step = step
	}
	return report
}

// recordTimeoutTransition ignores inline scopes, whose number clients choose.
func (l *leader) recordTimeoutTransition(tracked *commit.Scope, fromStep, toStep int, age time.Duration, detail string) {
	if fromStep != toStep && !tracked.IsInline {
		l.recordTransition(&monitor.Event{
			Scope: tracked.Name, FromStep: fromStep, ToStep: toStep, Rule: getRuleText(tracked, toStep),
			Reason: api.ReasonTimeout, Node: api.NoNode, Detail: detail, Age: age,
		})
	}
}

// recordEvent takes an event of the monitor. It reports the end of a skip as a restore only if writes can then meet the step in time.
func (l *leader) recordEvent(event *monitor.Event) {
	tracked := l.sequencer.Scopes.FindTracked(event.Scope)
	if report := l.reports.steps[event.Scope]; report != nil && report.scope == tracked {
		event.FromStep = max(event.FromStep, report.step)
		timelyStep := l.monitor.FindTimelyStep(tracked.Monitor)
		if step := min(timelyStep, report.step); step > event.ToStep && event.Reason == api.ReasonMonitor && !tracked.IsInline {
			event.ToStep, event.Rule, event.Reason, event.Node = step, getRuleText(tracked, step), api.ReasonTimeout, api.NoNode
			event.Detail = describePrediction(tracked, timelyStep) + ", and no single replica is the cause"
		}
	}
	if l.reports.steps == nil {
		l.reports.steps = map[string]*stepReport{}
	}
	l.reports.steps[event.Scope] = newStepReport(l.engine.host.Now(), tracked, event.ToStep)
	l.recordTransition(event)
}

func (l *leader) getReportedStep(tracked *commit.Scope) int {
	if report := l.reports.steps[tracked.Name]; report != nil && report.scope == tracked {
		return report.step
	}
	return tracked.Monitor.GetReportedStep()
}

// describeScope is commit.Scope.GetStatus with the step that the receipts name, if that is later.
func (l *leader) describeScope(now host.Time, tracked *commit.Scope) api.ScopeStatus {
	status := tracked.GetStatus(now)
	stepInForce, _ := tracked.Monitor.GetStepInForce()
	if step := l.getReportedStep(tracked); step > max(stepInForce, tracked.Monitor.GetReportedStep()) {
		status.Degraded, status.Rule, status.Reason = true, getRuleText(tracked, step), api.ReasonTimeout.String()
	}
	return status
}
