package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// report builds a text of labelled rows.
type report struct{ strings.Builder }

func (r *report) addRow(label, format string, arguments ...any) {
	fmt.Fprintf(&r.Builder, "%-24s %s\n", label, fmt.Sprintf(format, arguments...))
}

// FormatText returns the result's summary for a terminal.
func (r *Result) FormatText() string {
	var text report
	settings, summary := &r.Settings, &r.Summary
	load := "open loop at " + formatRate(settings.Rate)
	if settings.PipelineDepth > 0 {
		load = fmt.Sprintf("closed loop with pipeline depth %d", settings.PipelineDepth)
	}
	text.addRow("run", "%s, scope %s, %d connections, %s, %v, TLS %t", settings.Workload, settings.Scope, settings.ConnectionCount, load, settings.Duration, r.TLS)
	text.addRow("throughput", "%s (%.0f commits/s, %d conflicts)", formatRate(summary.WritesPerSecond), summary.CommitsPerSecond, summary.ConflictCount)
	text.addRow("success", "%.4f%% (%d reconnections, %d resends)", 100*summary.SuccessRate, summary.ReconnectCount, summary.ResendCount)
	for _, failures := range summary.Errors {
		text.addRow("  errors", "%d like %.160q", failures.Count, failures.Example)
	}
	text.addFigures("", &summary.WriteFigures)
	if summary.Reads.Count > 0 {
		text.addRow("reads", "%s", formatPercentiles(summary.Reads))
	}
	text.addRow("first step", "%.3f%% of receipts outside faults", 100*summary.FirstStepShare)
	for _, receipts := range summary.Receipts {
		text.addRow("  receipts", "%d %s (reason %s)", receipts.Count, receipts.Rule, receipts.Reason)
	}
	text.addSpans("burst", summary.Bursts)
	text.addSpans("fault", summary.Faults)
	if summary.SchedulingDelay.Count > 0 {
		text.addRow("scheduling delay", "%s", formatPercentiles(summary.SchedulingDelay))
	}
	for _, shard := range r.Shards {
		text.addShard(shard, r.ShardCount)
	}
	for _, check := range summary.Checks {
		text.addCheck(check)
	}
	return text.String()
}

func (r *report) addSpans(label string, spans []SpanSummary) {
	for i := range spans {
		span := &spans[i]
		r.addRow(label, "%s from %g s to %g s: %d degraded receipts, %d by timeout", span.Name, span.Start, span.End, span.DegradedCount, span.TimeoutCount)
		r.addFigures("  ", &span.WriteFigures)
	}
}

func (r *report) addFigures(indent string, figures *WriteFigures) {
	addLatencies := func(label string, latencies Latencies) {
		r.addRow(indent+label, "%s; worst 1 s p99 %v at %.1f s", formatPercentiles(latencies.Percentiles), latencies.WorstWindowP99, latencies.WorstWindowStart)
	}
	addLatencies("writes", figures.Writes)
	if figures.FaultedWrites.Count > 0 {
		addLatencies("  surviving gateways", figures.SurvivingWrites)
		addLatencies("  faulted gateways", figures.FaultedWrites)
	}
	r.addRow(indent+"longest write gap", "%.0f ms", float64(figures.LongestWriteGap))
}

func (r *report) addShard(shard Shard, shardCount int) {
	r.addRow("machine", "shard %d (count %d), %s, %d CPUs, %d generators, round trip %v", shard.Index, shardCount, shard.Platform, shard.CPUCount, shard.ProcessCount, shard.RoundTrip)
	usage := shard.Usage
	if usage == nil {
		return
	}
	r.addRow("  CPU", "%.1f cores busy, %.2f in generators, steal %.1f%%, pressure %.0f%%",
		usage.BusyCores, usage.GeneratorCores, usage.StealPercent, usage.PressurePercent)
	var nodes []string
	for _, name := range slices.Sorted(maps.Keys(usage.Nodes)) {
		nodes = append(nodes, fmt.Sprintf("%s %.2f/%d", name, usage.Nodes[name].Cores, usage.Nodes[name].ResidentBytes>>20))
	}
	if len(nodes) > 0 {
		r.addRow("  node cores/MiB", "%s", strings.Join(nodes, ", "))
	}
}

func (r *report) addCheck(check Check) {
	if check.HasPassed() {
		r.addRow("check", "%s passed (%d checked)", check.Name, check.CheckedCount)
		return
	}
	r.addRow("check", "%s FAILED (%d checked, %d violations)", check.Name, check.CheckedCount, check.ViolationCount)
	if check.Error != "" {
		r.addRow("  incomplete", "%s", check.Error)
	}
	for _, example := range check.Examples {
		r.addRow("  violation", "%s", example)
	}
}

func formatRate(rate float64) string { return fmt.Sprintf("%.0f writes/s", rate) }

func formatPercentiles(p Percentiles) string {
	return fmt.Sprintf("p50 %v, p99 %v, p99.9 %v, max %v", p.P50, p.P99, p.P999, p.Max)
}
