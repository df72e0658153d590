// Package advice computes the share of strict receipts, and the latency, that each timeout of a scope's first step
// would have given. An Estimator replays the leader's passes outside its loop, and follows each write until the first
// step is met, however it was acknowledged. See journal/scope-advice.md.
package advice

import (
	"time"

	"github.com/tervola/quorate/internal/base/histogram"
)

// MaxTimeout is the longest timeout that is evaluated. A write that takes longer counts as strict under none.
const MaxTimeout = 10 * time.Second

// Period summarizes the writes of one scope. Its JSON form is part of the history's format.
type Period struct {
	Scope string `json:"scope"`
	// Rules is scope.Scope.FormatRules. A change of the timeouts alone leaves a Period valid.
	Rules string `json:"rules"`
	Epoch uint64 `json:"epoch"`
	// RequiredTimeouts holds, for each write, the lowest timeout that makes it strict, under the name of the node that
	// the write waited for last. A write that is strict under every timeout has the empty name.
	RequiredTimeouts map[string]*histogram.Histogram `json:"required_timeouts"`
	// Latencies holds, under each timeout of the curve in milliseconds, the writes' times from the admission until a
	// step in force is met.
	Latencies map[int64]*histogram.Histogram `json:"latencies_by_timeout"`
}

func getOrCreate[Key comparable, Value any](values *map[Key]*Value, key Key) *Value {
	if *values == nil {
		*values = map[Key]*Value{}
	}
	if (*values)[key] == nil {
		(*values)[key] = new(Value)
	}
	return (*values)[key]
}

// Merge adds the writes of other.
func (p *Period) Merge(other *Period) {
	mergeHistograms(&p.RequiredTimeouts, other.RequiredTimeouts)
	mergeHistograms(&p.Latencies, other.Latencies)
}

func mergeHistograms[Key comparable](target *map[Key]*histogram.Histogram, source map[Key]*histogram.Histogram) {
	for key, counts := range source {
		if counts != nil {
			getOrCreate(target, key).Merge(*counts)
		}
	}
}

// GetWriteCount returns the number of writes.
func (p *Period) GetWriteCount() (count uint64) {
	for _, timeouts := range p.RequiredTimeouts {
		count += timeouts.GetCount()
	}
	return count
}
