package scenario

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/devtools/bench"
)

const (
	// caughtUpLagMillis is the lag below which a replica has caught up: the built-in scopes' timeout.
	caughtUpLagMillis = 20
	// onsetDuration is the start of a fault that Summary.Faulty omits.
	onsetDuration         = 500 * time.Millisecond
	maxPrintedTransitions = 6
)

// Summary holds the figures of the monitor's targets. A nil time means that the event did not occur.
type Summary struct {
	// FirstStepShare is the fraction of all receipts that were not degraded.
	FirstStepShare           float64 `json:"first_step_share"`
	PeakTransitionsPerMinute int     `json:"peak_transitions_per_minute"`
	ElectionCount            int     `json:"election_count"`
	// DegradeDelay runs from the first fault to the degrade; it is nil if the scope was already degraded.
	DegradeDelay *float64 `json:"degrade_delay_s"`
	// CatchUpTime runs from the end of the faults until every replica has caught up, and RestoreDelay from
	// then until the scope is at its first step.
	CatchUpTime  *float64 `json:"catch_up_time_s"`
	RestoreDelay *float64 `json:"restore_delay_s"`
	Healthy      Phase    `json:"healthy"`
	Faulty       Phase    `json:"faulty"`
	// CatchingUp covers CatchUpTime, but at least one second.
	CatchingUp Phase `json:"catching_up"`
}

// Phase describes a part of a run.
type Phase struct {
	// Writes covers the clients of the gateways that no fault names.
	Writes          bench.Percentiles `json:"writes"`
	MinResidentMiB  int               `json:"min_leader_resident_mib"`
	MaxResidentMiB  int               `json:"max_leader_resident_mib"`
	MaxWaitingCount int               `json:"max_waiting_count"`
	MaxLagMillis    float64           `json:"max_lag_ms"`
	// LagDetail is the leader's last explanation of a lag.
	LagDetail string `json:"lag_detail,omitempty"`
}

func (r *Record) computeSummary() {
	schedule, summary := &r.Schedule, &r.Summary
	var receiptCount int64
	for _, receipts := range r.Load.Summary.Receipts {
		receiptCount += receipts.Count
	}
	summary.FirstStepShare = float64(receiptCount-r.Load.Summary.DegradedCount) / float64(max(receiptCount, 1))
	r.computeReactionTimes()
	faultEnd, catchUpEnd := schedule.getFaultEnd(), schedule.getDuration()
	if summary.CatchUpTime != nil {
		catchUpEnd = faultEnd + time.Duration(max(*summary.CatchUpTime, 1)*float64(time.Second))
	}
	// The writes of the last interval before the fault are in flight when it starts.
	summary.Healthy = r.computePhase(0, schedule.HealthyDuration-sampleInterval)
	summary.Faulty = r.computePhase(schedule.HealthyDuration+onsetDuration, faultEnd)
	summary.CatchingUp = r.computePhase(faultEnd, catchUpEnd)
}

// computeReactionTimes sets the fields of Summary that follow from Samples and Transitions alone.
func (r *Record) computeReactionTimes() {
	summary, faultEnd := &r.Summary, r.Schedule.getFaultEnd().Seconds()
	summary.ElectionCount = api.CountElections(r.Samples[0].Epoch, r.Samples[len(r.Samples)-1].Epoch)
	first := 0
	for last, transition := range r.Transitions {
		for transition.Time-r.Transitions[first].Time > time.Minute.Seconds() {
			first++
		}
		summary.PeakTransitionsPerMinute = max(summary.PeakTransitionsPerMinute, last-first+1)
	}
	if r.Schedule.Name == Healthy {
		return
	}
	if index := slices.IndexFunc(r.Transitions, func(t Transition) bool { return t.Time >= r.FaultTime }); index >= 0 &&
		r.Transitions[index].Degraded {
		summary.DegradeDelay = new(r.Transitions[index].Time - r.FaultTime)
	}
	for _, sample := range r.Samples {
		if summary.CatchUpTime == nil && sample.Time >= faultEnd && sample.LagMillis < caughtUpLagMillis {
			summary.CatchUpTime = new(sample.Time - faultEnd)
		}
		if summary.CatchUpTime != nil && !sample.Degraded {
			summary.RestoreDelay = new(sample.Time - faultEnd - *summary.CatchUpTime)
			return
		}
	}
}

func (r *Record) computePhase(from, to time.Duration) Phase {
	phase := Phase{Writes: r.Load.Measurements.ComputeFigures(from, to).SurvivingWrites.Percentiles}
	for _, sample := range r.Samples {
		if sample.Time < from.Seconds() || sample.Time >= to.Seconds() {
			continue
		}
		resident := sample.ResidentBytes >> 20
		if phase.MinResidentMiB == 0 || resident < phase.MinResidentMiB {
			phase.MinResidentMiB = resident
		}
		phase.MaxResidentMiB = max(phase.MaxResidentMiB, resident)
		phase.MaxWaitingCount = max(phase.MaxWaitingCount, sample.WaitingCount)
		phase.MaxLagMillis = max(phase.MaxLagMillis, sample.LagMillis)
		phase.LagDetail = sample.LagDetail
	}
	return phase
}

// FormatText returns the load's report followed by the monitor's figures.
func (r *Record) FormatText() string {
	var text bench.Report
	summary := &r.Summary
	text.WriteString(r.Load.FormatSummary())
	text.AddRow("scenario", "%s: %.3f%% of all receipts at the first step, %d after a timeout, %d elections",
		r.describeFaults(), 100*summary.FirstStepShare, r.Load.Summary.TimeoutCount, summary.ElectionCount)
	text.AddRow("transitions", "%d, at most %d in a minute", len(r.Transitions), summary.PeakTransitionsPerMinute)
	for _, transition := range r.Transitions[:min(len(r.Transitions), maxPrintedTransitions)] {
		text.AddRow(fmt.Sprintf("  at %.3f s", transition.Time), "%s (%s): %s", transition.Rule, transition.Replica,
			transition.Detail)
	}
	if r.Schedule.Name != Healthy {
		text.AddRow("reaction", "fault to degrade %s, end of fault to catch-up %s, catch-up to restore %s",
			formatSeconds(summary.DegradeDelay), formatSeconds(summary.CatchUpTime), formatSeconds(summary.RestoreDelay))
	}
	addPhase := func(label string, phase *Phase) {
		if *phase == (Phase{}) {
			return
		}
		text.AddRow(label, "p50 %v, p99 %v, leader %d to %d MiB, waiting up to %d, lag up to %.0f ms",
			phase.Writes.P50, phase.Writes.P99, phase.MinResidentMiB, phase.MaxResidentMiB, phase.MaxWaitingCount,
			phase.MaxLagMillis)
		if phase.LagDetail != "" {
			text.AddRow("  slowest replica", "%s", phase.LagDetail)
		}
	}
	addPhase("healthy phase", &summary.Healthy)
	addPhase("fault phase", &summary.Faulty)
	addPhase("catch-up phase", &summary.CatchingUp)
	return text.String()
}

func (r *Record) describeFaults() string {
	title := strings.ReplaceAll(r.Schedule.Name, "-", " ")
	if faults := r.Load.Settings.Faults; len(faults) == 1 || r.Schedule.Fault != "" {
		title += " (" + faults[0].String() + ")"
	}
	return title
}

func formatSeconds(seconds *float64) string {
	if seconds == nil {
		return "not observed"
	}
	return fmt.Sprintf("%.4f s", *seconds)
}
