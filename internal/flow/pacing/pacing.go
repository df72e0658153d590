// Package pacing chooses the time between the batches of a busy stream.
package pacing

import "time"

const (
	// MinRequestCount is the number of unanswered requests below which batches are not paced.
	MinRequestCount = 8
	// batchesPerRoundTrip makes a request wait an eighth of a round trip for its batch, on average.
	batchesPerRoundTrip = 4
	// MaxInterval bounds the part of an interval that follows from a measurement.
	MaxInterval      = 2 * time.Millisecond
	smoothingSamples = 16
)

// Pacer sends fewer, larger batches as the round trip grows. A round trip grows when the path is short of
// CPU for packets, so a fixed packet rate would keep it overloaded.
type Pacer struct {
	// MinInterval applies while the round trip is short.
	MinInterval time.Duration
	interval    time.Duration
}

// ObserveRoundTrip records how long one batch took to be answered.
func (p *Pacer) ObserveRoundTrip(roundTrip time.Duration) {
	p.interval += (min(roundTrip/batchesPerRoundTrip, MaxInterval) - p.interval) / smoothingSamples
}

// GetInterval returns the minimum time between two batches.
func (p *Pacer) GetInterval() time.Duration { return max(p.interval, p.MinInterval) }
