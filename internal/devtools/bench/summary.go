package bench

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// Summary holds the figures of a run. A failed write has infinite latency; a correct CONFLICT is a
// success. An amendment's latency includes its read.
type Summary struct {
	// WritesPerSecond counts successful writes; CommitsPerSecond omits the conflicts among them.
	WritesPerSecond  float64 `json:"writes_per_second"`
	CommitsPerSecond float64 `json:"commits_per_second"`
	// SuccessRate is the fraction of writes and reads that succeeded.
	SuccessRate float64 `json:"success_rate"`
	WriteFigures
	// FirstStepShare is the fraction of receipts at the first step, outside faults and their recovery time.
	FirstStepShare float64           `json:"first_step_share_outside_faults"`
	Transitions    TransitionFigures `json:"transitions"`
	// SingleWrites omits the amendments, which begin with a read.
	SingleWrites Percentiles `json:"single_writes"`
	Reads        Percentiles `json:"reads"`
	Queries      Percentiles `json:"queries,omitzero"`
	// SuccessfulWrites omits the failed writes. FailureDelay is the time until a failed request's error.
	SuccessfulWrites Percentiles `json:"successful_writes"`
	FailureDelay     Percentiles `json:"failure_delay"`
	// SchedulingDelay is the generator's delay between the intended and the actual send time.
	SchedulingDelay Percentiles `json:"scheduling_delay"`
	// Stages is nil if the cluster does not report stage times.
	Stages         *StageReport   `json:"stages,omitempty"`
	ConflictCount  int64          `json:"conflict_count"`
	ReconnectCount int64          `json:"reconnect_count"`
	ResendCount    int64          `json:"resend_count"`
	Receipts       []ReceiptCount `json:"receipts"`
	Errors         []ErrorCount   `json:"errors"`
	Checks         []Check        `json:"checks"`
	Bursts         []SpanSummary  `json:"bursts,omitempty"`
	// Faults covers each occurrence from one window before its start to the end of its recovery time, or
	// to the start of the next fault after its end.
	Faults []SpanSummary `json:"faults,omitempty"`
}

// WriteFigures describes the writes that were due in a part of a run.
type WriteFigures struct {
	Writes Latencies `json:"writes"`
	// SurvivingWrites and FaultedWrites partition Writes by whether a fault named the gateway to which
	// the client was connected.
	SurvivingWrites Latencies `json:"writes_on_surviving_gateways"`
	FaultedWrites   Latencies `json:"writes_on_faulted_gateways"`
	// LongestWriteGap is the longest time in which no client got a receipt, in whole milliseconds.
	LongestWriteGap Millis `json:"longest_write_gap_ms"`
	DegradedCount   int64  `json:"degraded_count"`
	// TimeoutCount is the number of receipts that waited for a step's timeout.
	TimeoutCount int64 `json:"timeout_count"`
}

// Latencies adds the worst 1 s window, sliding by 100 ms, to overall percentiles.
type Latencies struct {
	Percentiles
	WorstWindowP99   Millis  `json:"worst_window_p99_ms"`
	WorstWindowStart float64 `json:"worst_window_start_s"`
}

// SpanSummary describes one occurrence of a burst or a fault.
type SpanSummary struct {
	Name  string  `json:"name"`
	Start float64 `json:"start_s"`
	End   float64 `json:"end_s"`
	// Recovery is the time from End until the writes that are due succeed again. See findRecovery.
	Recovery Millis `json:"recovery_ms"`
	WriteFigures
}

// TimelinePoint describes the writes that were due in the 100 ms from Time.
type TimelinePoint struct {
	Time float64 `json:"time_s"`
	Percentiles
	SurvivingP99   Millis `json:"surviving_p99_ms"`
	FailedCount    int64  `json:"failed_count"`
	FirstStepCount int64  `json:"first_step_count"`
	DegradedCount  int64  `json:"degraded_count"`
	TimeoutCount   int64  `json:"timeout_count"`
}

func newTimelinePoint(start time.Duration, interval *Interval) TimelinePoint {
	latencies := interval.combineLatencies()
	return TimelinePoint{
		Time:           start.Seconds(),
		Percentiles:    latencies.computePercentiles(),
		SurvivingP99:   interval.Surviving.computePercentiles().P99,
		FailedCount:    int64(latencies[infiniteBin]),
		FirstStepCount: interval.FirstStepCount,
		DegradedCount:  interval.DegradedCount,
		TimeoutCount:   interval.TimeoutCount,
	}
}

// computeSummary derives Summary and Timeline from Measurements.
func (r *Result) computeSummary() {
	m, settings := r.Measurements, &r.Settings
	r.Timeline = make([]TimelinePoint, len(m.Intervals))
	var failedCount, healthyFirstStepCount, healthyReceiptCount int64
	for i := range m.Intervals {
		start := time.Duration(i) * IntervalLength
		point := newTimelinePoint(start, &m.Intervals[i])
		r.Timeline[i] = point
		failedCount += point.FailedCount
		// The interval that ends as a fault starts has writes in flight at that moment.
		if !slices.ContainsFunc(settings.Faults, func(f Fault) bool {
			return f.overlaps(start-settings.RecoveryTime, start+IntervalLength)
		}) {
			healthyFirstStepCount += point.FirstStepCount
			healthyReceiptCount += point.FirstStepCount + point.DegradedCount
		}
	}
	slices.SortFunc(m.Receipts, func(a, b ReceiptCount) int { return cmp.Compare(b.Count, a.Count) })
	figures, reads := m.ComputeFigures(0, settings.Duration), m.Reads.computePercentiles()
	queries := m.Queries.computePercentiles()
	successCount := figures.Writes.Count - failedCount
	successes := sumIntervals(m.Intervals).combineLatencies()
	delete(successes, infiniteBin)
	r.Summary = Summary{
		SuccessfulWrites: successes.computePercentiles(),
		FailureDelay:     m.FailureDelay.computePercentiles(),
		WritesPerSecond:  float64(successCount) / settings.Duration.Seconds(),
		CommitsPerSecond: float64(successCount-m.ConflictCount) / settings.Duration.Seconds(),
		SuccessRate: computeRatio(successCount+reads.Count+queries.Count-int64(m.Reads[infiniteBin]+m.Queries[infiniteBin]),
			figures.Writes.Count+reads.Count+queries.Count),
		WriteFigures:    figures,
		FirstStepShare:  computeRatio(healthyFirstStepCount, healthyReceiptCount),
		Transitions:     computeTransitions(m.Intervals),
		Reads:           reads,
		Queries:         queries,
		SingleWrites:    m.SingleWrites.computePercentiles(),
		SchedulingDelay: m.SchedulingDelay.computePercentiles(),
		Stages:          m.Stages.computeReport(),
		ConflictCount:   m.ConflictCount,
		ReconnectCount:  m.ReconnectCount,
		ResendCount:     m.ResendCount,
		Receipts:        m.Receipts,
		Errors:          m.Errors,
		Checks:          m.Checks,
		Bursts:          m.summarizeBursts(settings),
		Faults:          m.summarizeFaults(settings),
	}
}

func (m *Measurements) summarizeBursts(settings *Settings) []SpanSummary {
	var summaries []SpanSummary
	for _, burst := range settings.Bursts {
		for _, span := range burst.listOccurrences(settings.Duration) {
			end := span.Start + span.Length
			summaries = append(summaries, SpanSummary{
				formatRate(burst.Rate), span.Start.Seconds(), end.Seconds(), m.findRecovery(end, end+settings.RecoveryTime),
				m.ComputeFigures(span.Start, end),
			})
		}
	}
	return summaries
}

func (m *Measurements) summarizeFaults(settings *Settings) []SpanSummary {
	var occurrences []Fault
	for _, fault := range settings.Faults {
		for _, fault.Span = range fault.listOccurrences(settings.Duration) {
			occurrences = append(occurrences, fault)
		}
	}
	slices.SortStableFunc(occurrences, func(a, b Fault) int { return cmp.Compare(a.Start, b.Start) })
	var summaries []SpanSummary
	for i, fault := range occurrences {
		end := fault.Start + fault.Length
		limit := end + settings.RecoveryTime
		if next := slices.IndexFunc(occurrences[i:], func(other Fault) bool { return other.Start >= end }); next >= 0 {
			// The writes in flight when the next fault starts belong to that fault.
			limit = max(end, min(limit, occurrences[i+next].Start-IntervalLength))
		}
		summaries = append(summaries, SpanSummary{
			fault.String(), fault.Start.Seconds(), end.Seconds(), m.findRecovery(end, limit),
			m.ComputeFigures(fault.Start-windowLength, limit),
		})
	}
	return summaries
}

// findRecovery returns the whole seconds after from until every later second before limit has recoveredShare of
// successful writes. It is infinite if the last of those seconds has less.
func (m *Measurements) findRecovery(from, limit time.Duration) (recovery Millis) {
	const recoveredShare = 0.95
	first, end := int((from+IntervalLength-1)/IntervalLength), min(int(limit/IntervalLength), len(m.Intervals))
	for next := first + windowIntervals; next <= end; next += windowIntervals {
		latencies := sumIntervals(m.Intervals[next-windowIntervals : next]).combineLatencies()
		if computeRatio(int64(latencies[infiniteBin]), latencies.countSamples()) <= 1-recoveredShare {
			continue
		}
		if next+windowIntervals > end {
			return Millis(math.Inf(1))
		}
		recovery = Millis((next - first) * intervalMillis)
	}
	return recovery
}

// ComputeFigures covers the intervals that intersect [from, to).
func (m *Measurements) ComputeFigures(from, to time.Duration) WriteFigures {
	first := int(max(from, 0) / IntervalLength)
	intervals := m.Intervals[first:min(int((to+IntervalLength-1)/IntervalLength), len(m.Intervals))]
	total := sumIntervals(intervals)
	figures := WriteFigures{
		Writes:          Latencies{Percentiles: total.combineLatencies().computePercentiles()},
		SurvivingWrites: Latencies{Percentiles: total.Surviving.computePercentiles()},
		FaultedWrites:   Latencies{Percentiles: total.Faulted.computePercentiles()},
		LongestWriteGap: findLongestGap(intervals),
		DegradedCount:   total.DegradedCount,
		TimeoutCount:    total.TimeoutCount,
	}
	width := min(windowIntervals, len(intervals))
	for offset := range len(intervals) - width + 1 {
		window, start := sumIntervals(intervals[offset:offset+width]), time.Duration(first+offset)*IntervalLength
		figures.Writes.observeWindow(start, window.combineLatencies())
		figures.SurvivingWrites.observeWindow(start, window.Surviving)
		figures.FaultedWrites.observeWindow(start, window.Faulted)
	}
	return figures
}

func (l *Latencies) observeWindow(start time.Duration, window Histogram) {
	if p99 := window.computePercentiles().P99; p99 > l.WorstWindowP99 {
		l.WorstWindowP99 = p99
		l.WorstWindowStart = start.Seconds()
	}
}

func findLongestGap(intervals []Interval) Millis {
	var longest, current Millis
	for i := range intervals {
		for bit := range intervalMillis {
			current++
			if intervals[i].ReceiptMask[bit/64]&(1<<(bit%64)) != 0 {
				current = 0
			}
			longest = max(longest, current)
		}
	}
	return longest
}

// computeRatio returns 0 if denominator is 0.
func computeRatio[T int64 | float64](numerator, denominator T) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
}
