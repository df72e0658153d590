package bench

import (
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/base/transitions"
	"github.com/tervola/quorate/internal/codec/resp"
)

// Failures that the generator itself reports, in the form of error replies.
const (
	errorUnanswered = "UNANSWERED no reply arrived within the request timeout"
	errorUnsent     = "UNSENT the generator reached its limit of outstanding operations"
)

// recorder turns finished operations into Measurements. It is not safe for concurrent use.
type recorder struct {
	settings     *Settings
	measurements Measurements
	// recent holds the writes finished since the last takeRecent, those of the warmup included.
	recent Interval
	// gatewayFaults holds, for each gateway, the spans of the faults that name it.
	gatewayFaults [][]Span
}

func newRecorder(settings *Settings, gateways []Gateway) *recorder {
	r := &recorder{
		settings: settings, measurements: newMeasurements(settings.Duration), gatewayFaults: make([][]Span, len(gateways)),
	}
	for i, gateway := range gateways {
		for _, fault := range settings.Faults {
			if slices.Contains(fault.Nodes, gateway.Name) {
				r.gatewayFaults[i] = append(r.gatewayFaults[i], fault.Span)
			}
		}
	}
	return r
}

// findInterval returns nil for a time outside the measured part of the run.
func (r *recorder) findInterval(elapsed time.Duration) *Interval {
	if elapsed < 0 || elapsed >= r.settings.Duration {
		return nil
	}
	return &r.measurements.Intervals[elapsed/IntervalLength]
}

func (r *recorder) recordLatency(finished *request, now time.Duration, bin uint32) {
	if !finished.kind.isRead() {
		r.recent.Surviving.addCount(bin, 1)
	}
	isSingleWrite := !finished.kind.isRead() && finished.kind != kindAmendRead && finished.kind != kindAmendWrite
	if isSingleWrite && r.findInterval(finished.intendedTime) != nil {
		r.measurements.SingleWrites.addCount(bin, 1)
	}
	overlapsRequest := func(span Span) bool { return span.overlaps(finished.intendedTime-r.settings.RecoveryTime, now) }
	switch interval := r.findInterval(finished.intendedTime); {
	case interval == nil:
	case finished.kind == kindQuery:
		r.measurements.Queries.addCount(bin, 1)
	case finished.kind == kindGet:
		r.measurements.Reads.addCount(bin, 1)
	case slices.ContainsFunc(r.gatewayFaults[finished.gatewayIndex], overlapsRequest):
		interval.Faulted.addCount(bin, 1)
	default:
		interval.Surviving.addCount(bin, 1)
	}
}

// recordSuccess records a read's result, a correct CONFLICT or a receipt.
func (r *recorder) recordSuccess(finished *request, now time.Duration, reply resp.Value) {
	r.recordLatency(finished, now, findBin(now-finished.intendedTime))
	switch {
	case finished.kind.isRead():
	case reply.Type != resp.TypeError:
		r.recordReceipt(finished, now, reply)
	case finished.intendedTime >= 0:
		r.measurements.ConflictCount++
	}
}

func (r *recorder) recordReceipt(finished *request, now time.Duration, receipt resp.Value) {
	if interval := r.findInterval(now); interval != nil {
		bit := int(now.Milliseconds()) % intervalMillis
		interval.ReceiptMask[bit/64] |= 1 << (bit % 64)
	}
	degraded, reason := receipt.GetField("degraded").Integer, receipt.GetField("reason").Bytes
	countReceipt := func(interval *Interval) {
		interval.FirstStepCount += 1 - degraded
		interval.DegradedCount += degraded
		if string(reason) == "timeout" {
			interval.TimeoutCount++
		}
	}
	countReceipt(&r.recent)
	if interval := r.findInterval(finished.intendedTime); interval != nil {
		countReceipt(interval)
		half := finished.intendedTime % IntervalLength / halfIntervalLength
		interval.Halves[half].Add(transitions.Bucket{FirstStepCount: 1 - degraded, DegradedCount: degraded})
		r.measurements.addReceipts(receipt.GetField("rule").Bytes, reason, 1)
		if finished.withStages {
			r.measurements.Stages.addSample(finished, now, receipt.GetField("stages"))
		}
	}
}

// recordFailure records an infinite latency. message starts with the error's prefix.
func (r *recorder) recordFailure(finished *request, now time.Duration, message string) {
	r.recordLatency(finished, now, infiniteBin)
	if finished.intendedTime >= 0 {
		r.measurements.FailureDelay.addCount(findBin(now-finished.intendedTime), 1)
		prefix, _, _ := strings.Cut(message, " ")
		r.measurements.addErrors(ErrorCount{prefix, 1, message})
	}
}

func (r *recorder) takeRecent() *Interval {
	recent := r.recent
	r.recent = Interval{}
	return &recent
}
