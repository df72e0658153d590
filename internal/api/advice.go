package api

import "time"

// DefaultStrictShare is the target of an AdviceArgument without one.
const DefaultStrictShare = 0.999

// AdviceArgument asks which timeout the first step of a named scope needs.
type AdviceArgument struct {
	Name string `json:"name"`
	// StrictShare is the target: above 0, and at most 1. Nil means DefaultStrictShare.
	StrictShare *float64 `json:"strict_share,omitempty"`
	// Last limits the writes to those of the minutes that overlap this period. With 0, all that are kept count.
	Last Duration `json:"last,omitempty"`
}

// ScopeAdvice says what other timeouts would have given a scope's recorded writes. A write is strict if its receipt
// names the first step. Shares are from 0 to 1.
type ScopeAdvice struct {
	Scope string `json:"scope"`
	// Rule is the text of the first step's rule.
	Rule              string  `json:"rule"`
	TargetStrictShare float64 `json:"target_strict_share"`
	// TimeoutMillis is the lowest timeout of Curve that reaches the target, and StrictShare and P99Millis are its
	// results. They are nil if there is none.
	TimeoutMillis *float64 `json:"timeout_ms"`
	StrictShare   *float64 `json:"strict_share"`
	P99Millis     *float64 `json:"p99_ms"`
	// Current has the scope's present timeout.
	Current AdvicePoint `json:"current"`
	// WriteCount writes were made between From and To, under EpochCount leaders.
	WriteCount uint64    `json:"write_count"`
	From       time.Time `json:"from"`
	To         time.Time `json:"to"`
	EpochCount int       `json:"epoch_count"`
	// Curve is ascending in the timeout.
	Curve []AdvicePoint `json:"curve"`
	// Nodes is descending in DegradedShare.
	Nodes    []NodeCost `json:"nodes"`
	Warnings []string   `json:"warnings"`
}

// AdvicePoint holds the results of one timeout.
type AdvicePoint struct {
	TimeoutMillis float64 `json:"timeout_ms"`
	StrictShare   float64 `json:"strict_share"`
	// P99Millis is of the time from a write's admission on the leader until a step in force is met.
	P99Millis float64 `json:"p99_ms"`
}

// NodeCost describes the writes that waited for one node last, as shares of all writes.
type NodeCost struct {
	Name      string  `json:"name"`
	LastShare float64 `json:"last_share"`
	// DegradedShare counts those of them that are not strict under the scope's present timeout.
	DegradedShare float64 `json:"degraded_share"`
}

// ConvertToMillis returns duration in the unit of the fields whose names end in _ms, rounded down to a microsecond.
func ConvertToMillis(duration time.Duration) float64 { return float64(duration.Microseconds()) / 1000 }
