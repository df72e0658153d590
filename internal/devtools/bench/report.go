package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
)

// Report builds a text of labelled rows.
type Report struct{ strings.Builder }

// AddRow appends one row.
func (r *Report) AddRow(label, format string, arguments ...any) {
	fmt.Fprintf(&r.Builder, "%-24s %s\n", label, fmt.Sprintf(format, arguments...))
}

// FormatText returns FormatSummary followed by the figures of each burst and fault.
func (r *Result) FormatText() string {
	var text Report
	text.WriteString(r.FormatSummary())
	text.addSpans("burst", r.Summary.Bursts)
	text.addSpans("fault", r.Summary.Faults)
	return text.String()
}

// FormatSummary returns the figures of the whole run for a terminal.
func (r *Result) FormatSummary() string {
	var text Report
	settings, summary := &r.Settings, &r.Summary
	load := "open loop at " + formatRate(settings.Rate)
	if settings.PipelineDepth > 0 {
		load = fmt.Sprintf("closed loop with pipeline depth %d", settings.PipelineDepth)
	}
	if settings.PoolSize > 0 {
		load += fmt.Sprintf(" in pools of %d", settings.PoolSize)
	}
	text.AddRow("run", "%s, scope %s, %d connections, %s, %v, TLS %t", settings.Workload, settings.Scope,
		settings.ConnectionCount, load, settings.Duration, r.TLS)
	text.AddRow("throughput", "%s (%.0f commits/s, %d conflicts)", formatRate(summary.WritesPerSecond),
		summary.CommitsPerSecond, summary.ConflictCount)
	text.AddRow("success", "%.4f%% (%d reconnections, %d resends)", 100*summary.SuccessRate, summary.ReconnectCount,
		summary.ResendCount)
	for _, failures := range summary.Errors {
		text.AddRow("  errors", "%d like %.160q", failures.Count, failures.Example)
	}
	if summary.FailureDelay.Count > 0 {
		text.AddRow("  time to an error", "%s", formatPercentiles(summary.FailureDelay))
		text.AddRow("  successful writes", "%s", formatPercentiles(summary.SuccessfulWrites))
	}
	text.addFigures("", &summary.WriteFigures)
	if summary.Reads.Count > 0 && settings.Workload == WorkloadBooking {
		text.AddRow("  without amendments", "%s", formatPercentiles(summary.SingleWrites))
	}
	if summary.Reads.Count > 0 {
		text.AddRow("reads", "%s", formatPercentiles(summary.Reads))
	}
	if summary.Queries.Count > 0 {
		text.AddRow("queries", "%s", formatPercentiles(summary.Queries))
	}
	text.AddRow("first step", "%.3f%% of receipts outside faults", 100*summary.FirstStepShare)
	for _, receipts := range summary.Receipts {
		text.AddRow("  receipts", "%d %s (reason %s)", receipts.Count, receipts.Rule, receipts.Reason)
	}
	text.AddRow("transitions", "%d, at most %d in a minute; degraded for %g s",
		summary.Transitions.Count, summary.Transitions.PeakPerMinute, summary.Transitions.DegradedSeconds)
	if summary.SchedulingDelay.Count > 0 {
		text.AddRow("scheduling delay", "%s", formatPercentiles(summary.SchedulingDelay))
	}
	text.addStages(summary.Stages)
	for _, shard := range r.Shards {
		text.addShard(shard, r.ShardCount)
	}
	for _, check := range summary.Checks {
		text.addCheck(check)
	}
	return text.String()
}

func (r *Report) addSpans(label string, spans []SpanSummary) {
	for i := range spans {
		span := &spans[i]
		r.AddRow(label, "%s from %g s to %g s: %d degraded receipts, %d by timeout", span.Name, span.Start, span.End,
			span.DegradedCount, span.TimeoutCount)
		r.addFigures("  ", &span.WriteFigures)
		r.AddRow("  recovery", "%v", span.Recovery)
	}
}

func (r *Report) addFigures(indent string, figures *WriteFigures) {
	addLatencies := func(label string, latencies Latencies) {
		r.AddRow(indent+label, "%s; worst 1 s p99 %v at %.1f s", formatPercentiles(latencies.Percentiles),
			latencies.WorstWindowP99, latencies.WorstWindowStart)
	}
	addLatencies("writes", figures.Writes)
	if figures.FaultedWrites.Count > 0 {
		addLatencies("  surviving gateways", figures.SurvivingWrites)
		addLatencies("  faulted gateways", figures.FaultedWrites)
	}
	r.AddRow(indent+"longest write gap", "%.0f ms", float64(figures.LongestWriteGap))
}

func (r *Report) addShard(shard Shard, shardCount int) {
	r.AddRow("machine", "shard %d (count %d), %s, %d CPUs, %d generators, round trip %v", shard.Index, shardCount,
		shard.Platform, shard.CPUCount, shard.ProcessCount, shard.RoundTrip)
	usage := shard.Usage
	if usage == nil {
		return
	}
	r.AddRow("  CPU", "%.1f cores busy, %.2f in generators, steal %.1f%%, pressure %.0f%%",
		usage.BusyCores, usage.GeneratorCores, usage.StealPercent, usage.PressurePercent)
	var nodes []string
	for _, name := range slices.Sorted(maps.Keys(usage.Nodes)) {
		node := usage.Nodes[name]
		nodes = append(nodes, fmt.Sprintf("%s %.2f/%d", name, node.Cores, node.PeakResidentBytes>>20))
	}
	if len(nodes) > 0 {
		r.AddRow("  node cores/peak MiB", "%s", strings.Join(nodes, ", "))
	}
}

func (r *Report) addCheck(check Check) {
	if check.HasPassed() {
		r.AddRow("check", "%s passed (%d checked)", check.Name, check.CheckedCount)
		return
	}
	outcome := "FAILED"
	if check.ViolationCount == 0 {
		outcome = "INCOMPLETE"
	}
	r.AddRow("check", "%s %s (%d checked, %d violations)", check.Name, outcome, check.CheckedCount, check.ViolationCount)
	if check.Error != "" {
		r.AddRow("  incomplete", "%s", check.Error)
	}
	for _, example := range check.Examples {
		r.AddRow("  violation", "%s", example)
	}
}

func writeTableHeader(output io.Writer, names []string) {
	writeTableRow(output, names)
	writeTableRow(output, slices.Repeat([]string{"---"}, len(names)))
}

// writeTableRow writes one row of a Markdown table.
func writeTableRow(output io.Writer, cells []string) {
	fmt.Fprintf(output, "| %s |\n", strings.Join(cells, " | "))
}

func formatRate(rate float64) string { return fmt.Sprintf("%.0f writes/s", rate) }

func formatPercentiles(p Percentiles) string {
	return fmt.Sprintf("p50 %v, p99 %v, p99.9 %v, max %v", p.P50, p.P99, p.P999, p.Max)
}
