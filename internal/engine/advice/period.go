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
	Rules      string `json:"rules"`
	Epoch      uint64 `json:"epoch"`
	WriteCount uint64 `json:"write_count"`
	// LastCounts counts the writes by the node that the first step waited for last, if any step was met before.
	LastCounts NodeCounts `json:"last_counts,omitempty"`
	// Outcomes has all writes under each candidate, and under the scope's own timeouts those that were made with it.
	Outcomes map[time.Duration]*Outcome `json:"outcomes"`
}

// Outcome describes writes under one timeout.
type Outcome struct {
	// Latency runs from the admission until a step in force is met.
	Latency histogram.Histogram `json:"latency"`
	// DegradedCounts counts the writes that are not strict, by the node that caused it.
	DegradedCounts NodeCounts `json:"degraded,omitempty"`
}

// NodeCounts holds a count for each node's name. The zero value is empty.
type NodeCounts map[string]uint64

func (c *NodeCounts) add(name string, count uint64) {
	if *c == nil {
		*c = NodeCounts{}
	}
	(*c)[name] += count
}

func (c *NodeCounts) merge(other NodeCounts) {
	for name, count := range other {
		c.add(name, count)
	}
}

func (p *Period) getOutcome(timeout time.Duration) *Outcome {
	if p.Outcomes == nil {
		p.Outcomes = map[time.Duration]*Outcome{}
	}
	if p.Outcomes[timeout] == nil {
		p.Outcomes[timeout] = new(Outcome)
	}
	return p.Outcomes[timeout]
}

// Merge adds the writes of other.
func (p *Period) Merge(other *Period) {
	p.WriteCount += other.WriteCount
	p.LastCounts.merge(other.LastCounts)
	for timeout, outcome := range other.Outcomes {
		if outcome != nil {
			merged := p.getOutcome(timeout)
			merged.Latency.Merge(outcome.Latency)
			merged.DegradedCounts.merge(outcome.DegradedCounts)
		}
	}
}
